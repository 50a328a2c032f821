package node

import (
	"github.com/dorellpay/onelog/internal/fifo"
	"github.com/dorellpay/onelog/internal/kv"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/shard"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// hotQueueDivisor is the ratio of a long hotQueue to the transactions that one cycle starts.
const hotQueueDivisor = 32

// minHotStartCounts is indexed by shard.HotState. Without credits the queue must not split the batches of a load that the node can serve.
var minHotStartCounts = [...]int{shard.HotWithoutCredits: 64, shard.HotWithCredits: 12}

// hotQueue holds a worker's transactions across shards that have a key in the hot slot, before they begin. Each step of
// a begun one lengthens a cycle of some worker, which all other keys wait for, and is wasted if its caller leaves.
// Here it delays only its like, and can be refused at no cost. See journal/hot-queue.md.
//
// Invariants:
//   - No other task enters the queue or waits for it.
//   - Each cycle starts or refuses a task of a queue that is not empty, in the order of arrival.
//   - A task here has not been evaluated, so its refusal is definite. It counts in worker.admitted, which bounds the queue.
type hotQueue struct{ tasks fifo.Queue[*shard.Task] }

// selectTasks overwrites arrived with the tasks that start in the cycle at the elapsed time now. It refuses those
// that it has kept for over half of their timeout, which would start just in time to be aborted.
func (q *hotQueue) selectTasks(arrived []*shard.Task, now int64, isLastCycle bool, reply func(*shard.Task, *onelogv1.Response)) []*shard.Task {
	selected, keptCount := arrived[:0], q.tasks.GetCount()
	for _, task := range arrived {
		if task.HotState != shard.NotHot && task.Transaction != nil {
			q.tasks.Push(task)
		} else {
			selected = append(selected, task)
		}
	}
	clear(arrived[len(selected):])
	if q.tasks.GetCount() == 0 {
		return selected
	}
	limit := len(selected) + max(minHotStartCounts[q.tasks.Peek().HotState], q.tasks.GetCount()/hotQueueDivisor)
	for ; q.tasks.GetCount() > 0 && (len(selected) < limit || isLastCycle); keptCount-- {
		if task := q.tasks.Pop(); keptCount > 0 && task.TimeoutMs != 0 && now-task.ArrivedAt > int64(task.TimeoutMs/2) {
			reply(task, kv.NewTransientRefusal(request.ReasonShardBacklog, "transactions with a key of the hot slot arrive faster than the node finishes them"))
		} else {
			selected = append(selected, task)
		}
	}
	return selected
}
