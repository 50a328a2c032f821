package server_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/budget"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/testkit/servertest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// These tests spell out the bytes of docs/reference/framed-protocol.md, as a client in another language would.
const (
	preamble   = "\x89ONELOG\x01" + "\x07\x00\x00\x00\x00\x00\x00\x00" + "\x00\x00"
	pingFrame  = "\x00\x00\x00\x00"
	finalFrame = "\x00\x00\x00\x80"
)

// rawClient is a connection to node 1.
type rawClient struct {
	net.Conn
	t *testing.T
}

func dialRaw(t *testing.T, c *servertest.Cluster, parts ...string) rawClient {
	connection, err := c.Network.Dial(t.Context(), servertest.GetAddress(1))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	client := rawClient{connection, t}
	client.sendParts(parts...)
	return client
}

func (c rawClient) sendParts(parts ...string) {
	for _, part := range parts {
		_, err := io.WriteString(c, part)
		require.NoError(c.t, err)
	}
}

// readFrame returns nil and the text of a final frame.
func (c rawClient) readFrame() (batch *onelogv1.ResponseBatch, failure string) {
	var header uint32
	require.NoError(c.t, binary.Read(c, binary.LittleEndian, &header))
	message := make([]byte, header<<1>>1)
	_, err := io.ReadFull(c, message)
	require.NoError(c.t, err)
	if header>>31 == 1 {
		return nil, string(message)
	}
	batch = new(onelogv1.ResponseBatch)
	require.NoError(c.t, batch.UnmarshalVT(message))
	return batch, ""
}

// readToFinalFrame returns the number of applied requests.
func (c rawClient) readToFinalFrame() (appliedCount int, failure string) {
	for {
		batch, failure := c.readFrame()
		if batch == nil {
			return appliedCount, failure
		}
		for _, response := range batch.Responses {
			if response.Outcome == request.Applied {
				appliedCount++
			}
		}
	}
}

func (c rawClient) requireAnswers(expectedCount int) {
	appliedCount, failure := c.readToFinalFrame()
	require.Empty(c.t, failure)
	require.Equal(c.t, expectedCount, appliedCount)
	_, err := c.Read(make([]byte, 1))
	require.ErrorIs(c.t, err, io.EOF)
}

func encodePuts(count, valueSize int) string {
	batch := newBatch(request.Put, count)
	for _, message := range batch.Requests {
		message.Operations[0].Value = bytes.Repeat([]byte{'v'}, valueSize)
	}
	return string(encodeFrame(batch))
}

func encodeHeader(size uint32) string { return string(binary.LittleEndian.AppendUint32(nil, size)) }

func delayAnswers(c *servertest.Cluster, delay time.Duration) {
	c.SetHandler(func(a servertest.Attempt) { time.AfterFunc(delay, a.Apply) })
}

func TestFramed_AcceptsInputThatIsSplitAtAnyByte(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		input := preamble + encodePuts(2, 10) + pingFrame + encodePuts(1, 0) + finalFrame
		for index := range len(input) {
			client := dialRaw(t, c, input[:index+1])
			time.Sleep(10 * time.Millisecond)
			if index+1 < len(input) {
				client.sendParts(input[index+1:])
			}
			client.requireAnswers(3)
		}
		// This message is large enough to be charged while it arrives.
		client := dialRaw(t, c)
		for single := range slices.Chunk([]byte(preamble+encodePuts(1, 5000)+finalFrame), 1) {
			time.Sleep(time.Millisecond)
			client.sendParts(string(single))
		}
		client.requireAnswers(1)
		writes := c.TakeWrites()
		require.Equal(t, bytes.Repeat([]byte{'v'}, 5000), writes[len(writes)-1].Request.Operations[0].Value)
		requireNoCharges(t, c)
	})
}

func TestFramed_RefusesAPreambleWithItsReason(t *testing.T) {
	for expected, input := range map[string]string{
		`version 2, but this release supports`:   preamble[:7] + "\x02" + preamble[8:],
		`protocol is "\x89PNG`:                   "\x89PNG" + preamble[4:],
		`belongs to cluster 7, expected "8"`:     preamble[:8] + "\x08" + preamble[9:],
		`caller has 513 bytes, the limit is 512`: preamble[:16] + "\x01\x02",
		`class is "c", expected one of`:          preamble[:16] + "\x05\x00a b c",
	} {
		runTest(t, func(t *testing.T, c *servertest.Cluster) {
			client := dialRaw(t, c, input, encodePuts(1, 0))
			_, failure := client.readToFinalFrame()
			require.Contains(t, failure, expected)
			// The client keeps its connection open, which must not delay the stop of the node for long.
			startTime := time.Now()
			c.Nodes[1].GRPC.Stop()
			require.LessOrEqual(t, time.Since(startTime), time.Second)
			require.Empty(t, c.TakeWrites())
		})
	}
}

func TestFramed_AnswersEarlierRequestsBeforeItReportsABadFrame(t *testing.T) {
	for name, test := range map[string]struct{ frame, expected string }{
		"oversized":       {encodeHeader(rpc.MaxMessageSize + 1), "67108865 bytes, the limit is 67108864"},
		"malformed":       {encodeHeader(2) + "\x0a\x05", "message of 2 bytes is malformed"},
		"large malformed": {encodeHeader(9000) + string(make([]byte, 9000)), "message of 9000 bytes is malformed"},
		"wrong wire type": {encodeHeader(4) + "\x0a\x02\x0a\x00", "decode message of 4 bytes"},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(t *testing.T, c *servertest.Cluster) {
				delayAnswers(c, time.Second)
				client := dialRaw(t, c, preamble, encodePuts(3, 0), test.frame, encodePuts(1, 0))
				appliedCount, failure := client.readToFinalFrame()
				require.Contains(t, failure, test.expected)
				require.Equal(t, 3, appliedCount)
				require.Len(t, c.TakeWrites(), 3)
				requireNoCharges(t, c)
			})
		})
	}
}

func TestFramed_DrainsUntilTheFinalFrameAndRefusesNewConnections(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		delayAnswers(c, time.Second)
		client, failed := dialRaw(t, c, preamble, encodePuts(2, 0)), dialRaw(t, c, preamble, encodeHeader(1<<30))
		failed.readToFinalFrame()
		time.Sleep(100 * time.Millisecond)
		drained := c.Nodes[1].Drain()
		batch, _ := client.readFrame()
		require.True(t, batch.Draining)
		_, failure := dialRaw(t, c, preamble).readToFinalFrame()
		require.Contains(t, failure, "stopping")

		// A batch may cross the announcement.
		client.sendParts(encodePuts(1, 0), finalFrame, encodePuts(1, 0))
		select {
		case <-drained:
			t.Fatal("the drain has ended with requests in progress")
		case <-time.After(500 * time.Millisecond):
		}
		client.requireAnswers(3)
		<-drained
		require.Len(t, c.TakeWrites(), 3)
		requireNoCharges(t, c)
	})
}

func TestFramed_ClosesClientsThatStallInsideAFrameOnlyWhileOthersWait(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		frame := encodePuts(6, request.MaxValueSize)
		paused := dialRaw(t, c, preamble, frame[:1000])
		time.Sleep(time.Minute)
		paused.sendParts(frame[1000:], finalFrame)
		paused.requireAnswers(6)

		var stalled []rawClient
		for range 10 {
			stalled = append(stalled, dialRaw(t, c, preamble, frame[:1000]))
		}
		time.Sleep(time.Second)
		client := dialRaw(t, c, preamble, frame+finalFrame)
		client.requireAnswers(6)
		for _, connection := range stalled {
			require.NoError(t, connection.Close())
		}
		requireNoCharges(t, c)
	})
}

func TestFramed_KeepsASlowReaderThatMakesProgressWhileOthersWait(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		const clientCount, requestCount = 24, 3
		serveLargeValues(c)
		received := make(chan int64, clientCount)
		for range clientCount {
			client := dialRaw(t, c, preamble, string(encodeFrame(newBatch(request.Get, requestCount))), finalFrame)
			go func() {
				for total := int64(0); ; time.Sleep(budget.StallTimeout * 3 / 4) {
					size, err := io.CopyN(io.Discard, client, budget.TransferUnit)
					if total += size; err != nil {
						received <- total
						return
					}
				}
			}()
		}
		for range clientCount {
			assert.Greater(t, <-received, int64(requestCount*request.MaxValueSize))
		}
		requireNoCharges(t, c)
	})
}

// More connections wait than the budget of gRPC calls would allow.
func TestFramed_MakesEveryConnectionWaitForMemoryAndSendsItPongs(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		const requestCount = 500
		delayAnswers(c, 150*time.Millisecond)
		var clients []rawClient
		frame := encodePuts(requestCount, 0)
		// All connect first, so that their frames arrive together.
		for range 590 {
			clients = append(clients, dialRaw(t, c, preamble))
		}
		for _, client := range clients {
			client.sendParts(frame, finalFrame)
		}
		time.Sleep(100 * time.Millisecond)
		require.Less(t, len(c.TakeWrites()), len(clients)*requestCount/8)
		// Some leave while they wait, or while the node has their requests.
		for _, client := range clients[:400] {
			require.NoError(t, client.Close())
		}
		pongCount := 0
		for _, client := range clients[400:] {
			batch, failure := client.readFrame()
			require.NotNil(t, batch, failure)
			if len(batch.Responses) == 0 {
				pongCount++
			}
			client.requireAnswers(requestCount - len(batch.Responses))
		}
		require.Positive(t, pongCount)
		requireNoCharges(t, c)
	})
}

func TestFramed_ReportsACloseWithoutFinalFrameAsAnError(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream, err := rpc.Dialer{Network: c.Network}.OpenFramedStream(ctx, servertest.GetAddress(1), 7)
		require.NoError(t, err)
		time.Sleep(time.Second)
		c.Nodes[1].Process.Kill()
		_, err = stream.Recv()
		require.Error(t, err)
		require.NotErrorIs(t, err, io.EOF)
	})
}

// FuzzFramedConnection sends any bytes after the preamble, in two parts.
func FuzzFramedConnection(f *testing.F) {
	f.Add([]byte(encodePuts(2, 10)+pingFrame+finalFrame), uint16(7))
	f.Add([]byte(encodePuts(1, 5000)+encodeHeader(1<<30)), uint16(4100))
	f.Add(encodeFrame(&onelogv1.RequestBatch{Requests: []*onelogv1.Request{{ProbeShardId: 1}, {Scan: &onelogv1.ScanRequest{Prefix: []byte("{a}")}}}}), uint16(2))
	f.Add([]byte(encodeHeader(1<<20)+"\x0a"), uint16(0))
	f.Fuzz(func(t *testing.T, input []byte, splitIndex uint16) {
		runTest(t, func(t *testing.T, c *servertest.Cluster) {
			index := min(int(splitIndex), len(input))
			client := dialRaw(t, c, preamble+string(input[:index]))
			time.Sleep(time.Second)
			// The node has closed the connection if the first part had a final frame.
			_, _ = client.Write(input[index:])
			time.Sleep(time.Second)
			require.NoError(t, client.Close())
			requireNoCharges(t, c)
			dialRaw(t, c, preamble, encodePuts(1, 0), finalFrame).requireAnswers(1)
			<-c.Nodes[1].Drain()
		})
	})
}

func TestFramed_ClosesClientsThatStallInsideAFrameForANewConnection(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		// These exceed the connections of the lowest memory budget, and take little of its memory.
		for range 700 {
			dialRaw(t, c, preamble, encodeHeader(5000), "partial")
		}
		client := dialRaw(t, c, preamble, encodePuts(1, 0), finalFrame)
		require.NoError(t, client.SetReadDeadline(time.Now().Add(5*budget.StallTimeout)))
		client.requireAnswers(1)
	})
}

func TestForwarder_ReplacesAClientWhileAllConnectionsAreBusy(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		c.SetHandler(func(a servertest.Attempt) {
			if string(a.Request.Operations[0].Key) == "forwarded" || !a.IsWrite() {
				servertest.NewLeaderHandler(1)(a)
			} else {
				time.AfterFunc(time.Minute, a.Apply)
			}
		})
		// These exceed the connections of the lowest memory budget, and the pending ones.
		for range 900 {
			dialRaw(t, c, preamble, encodePuts(1, 0))
		}
		time.Sleep(3 * time.Second)
		_, err := c.NewStub(2).Put(t.Context(), &onelogv1.PutRequest{Key: []byte("forwarded")})
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)
	})
}

func TestFramed_AdmitsAPendingConnectionOnceAnotherIsIdle(t *testing.T) {
	runTest(t, func(t *testing.T, c *servertest.Cluster) {
		delayAnswers(c, 3*time.Second)
		var clients []rawClient
		// The port admits 618 at the lowest memory budget.
		for range 640 {
			clients = append(clients, dialRaw(t, c, preamble, encodePuts(1, 0), finalFrame))
			time.Sleep(time.Millisecond)
		}
		require.Less(t, len(c.TakeWrites()), len(clients))
		for _, client := range clients {
			client.requireAnswers(1)
		}
	})
}
