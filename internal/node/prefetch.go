package node

import (
	"github.com/dorellpay/onelog/internal/prefetch"
	"github.com/dorellpay/onelog/internal/shard"
)

// prefetchTasks precedes the evaluation of tasks, which other cores have decoded.
func (w *worker) prefetchTasks(tasks []*shard.Task) {
	prefetch.LoadBatch(tasks, 7, func(task *shard.Task, depth int) {
		if depth == 0 {
			prefetch.LoadValue(task)
		} else if hosted := w.shards[task.Shard]; hosted != nil {
			hosted.GetState().PrefetchTask(&task.Task, depth-1, &w.scratch.Evaluation)
		}
	})
}

// prefetchCommits precedes the processing of the replicas that have had input.
func (w *worker) prefetchCommits() {
	prefetch.LoadBatch(w.dirty, 3, func(hosted *hostedReplica, depth int) { hosted.PrefetchCommit(depth) })
}

// prefetchReplies precedes the calls of the sinks, whose memory belongs to other cores.
func (w *worker) prefetchReplies() {
	prefetch.LoadBatch(w.replies, 5, func(finished reply, depth int) {
		if loader, isLoader := finished.task.Sink.(prefetch.Loader); isLoader {
			loader.Prefetch(depth)
		}
		switch depth {
		case 0:
			prefetch.LoadValue(finished.response)
		case 1:
			prefetch.LoadSlice(finished.response.Results)
		case 2:
			for _, result := range finished.response.Results[:min(len(finished.response.Results), 2)] {
				prefetch.LoadValue(result)
			}
		}
	})
}
