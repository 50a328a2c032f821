package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/eventloop"
	"github.com/dorellpay/onelog/internal/request"
)

func TestSelectLoop_KeepsManyClientsOffTheWorkers(t *testing.T) {
	newLoop := func() *eventloop.Loop {
		loop := eventloop.New()
		t.Cleanup(loop.Close)
		return loop
	}
	for workerCount, expectedWorkerSocketCount := range map[int]int{1: maxWorkerSocketCount, 2: 0} {
		s := &store{clientLoops: []*eventloop.Loop{newLoop(), newLoop()}}
		for range workerCount {
			s.workers = append(s.workers, &worker{loop: newLoop()})
		}
		for range expectedWorkerSocketCount + 10*len(s.clientLoops) {
			connection, _ := net.Pipe()
			_, err := s.selectLoop(request.ClassClient).Attach(connection)
			require.NoError(t, err)
		}
		require.Equal(t, expectedWorkerSocketCount, s.workers[0].loop.GetSocketCount())
		for _, loop := range s.clientLoops {
			require.Equal(t, 10, loop.GetSocketCount())
		}
	}
}
