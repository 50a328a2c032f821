package mesh

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// halfUtilization makes the pause frameCost per frame.
const halfUtilization = 0.5

// takeBodies returns the batches that have arrived since its last call.
func (n *testNode) takeBodies() (bodies []string) {
	for synctest.Wait(); len(n.bodies) > 0; {
		bodies = append(bodies, <-n.bodies)
	}
	return bodies
}

// requireDelay checks that no batch leaves n before delay, and then sends those that are due.
func (n *testNode) requireDelay(t *testing.T, delay time.Duration) {
	require.InDelta(t, delay, n.SendDueBatches(), float64(time.Microsecond))
	time.Sleep(delay + time.Microsecond)
	require.Greater(t, n.SendDueBatches(), time.Hour)
}

func queueLazyMessage(c *Connection, body string) {
	c.QueueMessages(&Messages{Encoded: []byte(body), Count: 1, Urgency: UrgencyLazy})
}

func runWithPair(t *testing.T, test func(t *testing.T, first, second *testNode, c *Connection)) {
	synctest.Test(t, func(t *testing.T) {
		first, second := newTestNode(t, 1), newTestNode(t, 2)
		test(t, first, second, first.connect(t, second))
	})
}

func TestPacer_IdleNodeDelaysNoMessage(t *testing.T) {
	runWithPair(t, func(t *testing.T, first, second *testNode, c *Connection) {
		sendBody(c, "prepare")
		sendBody(c, "vote")
		queueLazyMessage(c, "commit")
		first.SendDueBatches()
		require.Equal(t, []string{"prepare", "vote", "commit"}, second.takeBodies())
	})
}

func TestPacer_BusyNodeMergesTheMessagesOfAPauseAndSendsTheFirstAtOnce(t *testing.T) {
	for utilization, pause := range map[float64]time.Duration{halfUtilization: frameCost, 0.8: 4 * frameCost, 1: 9 * frameCost} {
		runWithPair(t, func(t *testing.T, first, second *testNode, c *Connection) {
			first.utilization = utilization
			for _, body := range []string{"a", "b", "c"} {
				sendBody(c, body)
			}
			require.Equal(t, []string{"a"}, second.takeBodies())
			first.requireDelay(t, pause)
			require.Equal(t, []string{"bc"}, second.takeBodies())
		})
	}
}

func TestPacer_PauseGrowsWithTheRoundUpToItsMaximum(t *testing.T) {
	for peerCount, pause := range map[uint32]time.Duration{4: 4 * 9 * frameCost, 50: maxPause} {
		runWithPair(t, func(t *testing.T, first, _ *testNode, c *Connection) {
			first.utilization = 1
			for index := range peerCount {
				first.connect(t, newTestNode(t, 3+index)).QueueMessages(&Messages{Encoded: []byte("a"), Count: 1, Urgency: UrgencyHigh})
			}
			first.SendDueBatches()
			sendBody(c, "b")
			first.requireDelay(t, pause)
		})
	}
}

func TestPacer_LazyMessageLeavesWithAnUrgentOneOrAfterItsDelay(t *testing.T) {
	runWithPair(t, func(t *testing.T, first, second *testNode, c *Connection) {
		first.utilization = halfUtilization
		sendBody(c, "a")
		queueLazyMessage(c, "b")
		time.Sleep(minLazyDelay / 2)
		first.SendDueBatches()
		sendBody(c, "c")
		queueLazyMessage(c, "d")
		first.requireDelay(t, minLazyDelay)
		require.Equal(t, []string{"a", "bc", "d"}, second.takeBodies())
	})
}

func TestPacer_MessageWithoutUrgencyWaitsForTheNextOneOrForMaxDelay(t *testing.T) {
	runWithPair(t, func(t *testing.T, first, second *testNode, c *Connection) {
		first.utilization = halfUtilization
		sendBody(c, "a")
		c.QueueMessages(&Messages{Encoded: []byte("b"), Count: 1})
		first.requireDelay(t, maxDelay)
		c.QueueMessages(&Messages{Encoded: []byte("c"), Count: 1})
		time.Sleep(maxDelay / 2)
		queueLazyMessage(c, "d")
		first.requireDelay(t, minLazyDelay)
		require.Equal(t, []string{"a", "b", "cd"}, second.takeBodies())
	})
}

func TestPacer_RecipientWithASlightlyLongerPauseMissesNoRound(t *testing.T) {
	runWithPair(t, func(t *testing.T, first, second *testNode, c *Connection) {
		other := first.connect(t, newTestNode(t, 3))
		first.utilization, second.utilization = 0.8, 0.82
		sendBody(second.FindConnection(1), "busy")
		time.Sleep(time.Second)
		sendBody(c, "a")
		sendBody(c, "b")
		sendBody(other, "c")
		first.requireDelay(t, 4*frameCost)
		require.Equal(t, []string{"a", "b"}, second.takeBodies())
	})
}

func TestPacer_FullBatchLeavesDuringThePause(t *testing.T) {
	runWithPair(t, func(t *testing.T, first, second *testNode, c *Connection) {
		first.utilization = 1
		for range 1 + fullMessageCount {
			sendBody(c, "a")
		}
		waitingBody, largestBody := strings.Repeat("b", fullSize-frameHeaderSize-1), strings.Repeat("c", MaxMessagesSize)
		sendBody(c, waitingBody)
		sendBody(c, largestBody)
		require.Equal(t, []string{"a", strings.Repeat("a", fullMessageCount), waitingBody + largestBody}, second.takeBodies())
	})
}

func TestPacer_IdleNodeKeepsThePauseOfABusyRecipientUntilThatIsIdle(t *testing.T) {
	runWithPair(t, func(t *testing.T, first, second *testNode, c *Connection) {
		second.utilization = halfUtilization
		sendBody(second.FindConnection(1), "busy")
		require.Equal(t, []string{"busy"}, first.takeBodies())
		time.Sleep(time.Second)
		for _, body := range []string{"a", "b", "c"} {
			sendBody(c, body)
		}
		first.requireDelay(t, frameCost)
		require.Equal(t, []string{"a", "bc"}, second.takeBodies())

		second.utilization = 0
		sendBody(second.FindConnection(1), "idle")
		synctest.Wait()
		sendBody(c, "d")
		require.Equal(t, []string{"d"}, second.takeBodies())
	})
}

// The previous release closes a connection at a kindPacedBatch.
func TestPacer_StatesNoPauseBeforeFormatVersion6(t *testing.T) {
	runWithPair(t, func(t *testing.T, first, second *testNode, c *Connection) {
		first.utilization, first.isFormat5 = 1, true
		sendBody(c, "a")
		require.Equal(t, []string{"a"}, second.takeBodies())
		require.Zero(t, second.FindConnection(1).getPeerPause())
	})
}
