//go:build external

package conformance_test

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	finalFlag    = 1 << 31
	preambleSize = 18
)

// action is what a proxy does with one attempt. The zero value forwards it and its response.
type action struct {
	// answer replaces the node's response. Unless isExecuted is set, the node does not get the attempt.
	answer     *onelogv1.Response
	isExecuted bool
	// losesReply closes the connection in place of the response. With isSilent, the connection stays open and carries nothing more.
	losesReply, isSilent bool
	// stallsRequests drops the attempt and all later bytes of the client, which keeps getting pushes until it closes the connection.
	stallsRequests bool
}

// proxyGroup has a proxy for each node. They rewrite the routing, so that a client reaches nodes only through them.
type proxyGroup struct {
	addresses map[string]string
	// connectionCount counts the connections that have a cluster ID, and lossCount those that an action has ended.
	connectionCount, lossCount            atomic.Int64
	maxBatchSize, shedCount, shedHotCount atomic.Int64
	pingCount                             atomic.Int64
	// refusalCount counts the transient errors of the nodes themselves.
	refusalCount atomic.Int64
	// editBatch, if set, changes each batch for the client.
	editBatch atomic.Pointer[func(*onelogv1.ResponseBatch)]

	// maxSentAtMs is the latest time of the client's batches.
	maxSentAtMs atomic.Uint64
	// copyFeed, if set, replaces the copying of a feed's bytes to the client. It also gets all other connections of gRPC and TLS.
	copyFeed atomic.Pointer[func(client io.Writer, node io.Reader)]

	mutex        sync.Mutex
	chooseAction func(*onelogv1.Request) action
}

// addProxies returns the same target behind new proxies.
func (to target) addProxies(t *testing.T) target { return to.addProxiesAt(t, "127.0.0.1") }

func (to target) addProxiesAt(t *testing.T, host string) target {
	to.proxies = &proxyGroup{addresses: map[string]string{}, chooseAction: func(*onelogv1.Request) action { return action{} }}
	listeners := map[string]net.Listener{}
	for _, address := range to.endpoints {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", host+":0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		listeners[address], to.proxies.addresses[address] = listener, listener.Addr().String()
	}
	for address, listener := range listeners {
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				go to.proxies.serveConnection(connection, address)
			}
		}()
	}
	return to
}

// getAddress returns the proxy of a node's address. g may be nil.
func (g *proxyGroup) getAddress(address string) string {
	if g != nil && g.addresses[address] != "" {
		return g.addresses[address]
	}
	return address
}

// setActions replaces the function that sees each attempt. Its calls do not overlap, and those of the previous one have ended.
func (g *proxyGroup) setActions(chooseAction func(*onelogv1.Request) action) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.chooseAction = chooseAction
}

func (g *proxyGroup) setBatchEditor(edit func(*onelogv1.ResponseBatch)) { g.editBatch.Store(&edit) }

func (g *proxyGroup) setFeedCopier(copyFeed func(client io.Writer, node io.Reader)) {
	g.copyFeed.Store(&copyFeed)
}

func (g *proxyGroup) clearActions() { g.setActions(func(*onelogv1.Request) action { return action{} }) }

// proxiedConnection is a client's connection, and the one to its node.
type proxiedConnection struct {
	*proxyGroup
	client, node net.Conn
	// actions has the action of each forwarded request ID.
	actions sync.Map
}

func (g *proxyGroup) serveConnection(client net.Conn, nodeAddress string) {
	defer client.Close()
	node, err := net.Dial("tcp", nodeAddress) //nolint:noctx // The address is on loopback.
	if err != nil {
		return
	}
	defer node.Close()
	reader := bufio.NewReader(client)
	preamble, err := reader.Peek(preambleSize)
	switch {
	case err != nil:
		return
	case string(preamble[:7]) != "\x89ONELOG": // TLS, gRPC or the feed
		go func() { _, _ = io.Copy(node, reader); node.Close() }()
		if copyFeed := g.copyFeed.Load(); copyFeed != nil {
			(*copyFeed)(client, node)
		} else {
			_, _ = io.Copy(client, node)
		}
		return
	case binary.LittleEndian.Uint64(preamble[8:]) != 0:
		g.connectionCount.Add(1)
	}
	_, _ = io.CopyN(node, reader, preambleSize)
	c := &proxiedConnection{proxyGroup: g, client: client, node: node}
	go func() { copyFrames(node, reader, c.editRequests); node.Close() }()
	copyFrames(client, bufio.NewReader(node), c.editResponses)
}

type encodable interface{ MarshalVT() ([]byte, error) }

type decodable[Message any] interface {
	*Message
	encodable
	UnmarshalVT([]byte) error
}

// copyFrames ends when either side fails, or edit returns false.
func copyFrames[Batch any, Pointer decodable[Batch]](destination io.Writer, source io.Reader, edit func(Pointer) bool) {
	for {
		var header uint32
		if binary.Read(source, binary.LittleEndian, &header) != nil {
			return
		}
		body, decoded := make([]byte, header&^finalFlag), Pointer(new(Batch))
		_, err := io.ReadFull(source, body)
		switch {
		case err == nil && header&finalFlag != 0:
			_, err = destination.Write(append(binary.LittleEndian.AppendUint32(nil, header), body...))
		case err == nil && decoded.UnmarshalVT(body) == nil && edit(decoded):
			err = writeBatch(destination, decoded)
		default:
			return
		}
		if err != nil {
			return
		}
	}
}

func writeBatch(destination io.Writer, message encodable) error {
	body, _ := message.MarshalVT()
	_, err := destination.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

func (c *proxiedConnection) editRequests(batch *onelogv1.RequestBatch) (continues bool) {
	var forwarded []*onelogv1.Request
	var answers onelogv1.ResponseBatch
	isStalled := false
	if len(batch.Requests) == 0 {
		c.pingCount.Add(1)
	}
	c.mutex.Lock()
	c.maxBatchSize.Store(max(c.maxBatchSize.Load(), int64(len(batch.Requests))))
	c.maxSentAtMs.Store(max(c.maxSentAtMs.Load(), batch.SentAtMs))
	for _, attempt := range batch.Requests {
		var chosen action
		if attempt.ProbeShardId == 0 {
			chosen = c.chooseAction(attempt)
		}
		if isStalled = isStalled || chosen.stallsRequests; chosen.answer == nil || chosen.isExecuted {
			c.actions.Store(attempt.Id, chosen)
			forwarded = append(forwarded, attempt)
		} else {
			answers.Responses = append(answers.Responses, chosen.getAnswer(attempt.Id))
		}
	}
	c.mutex.Unlock()
	if isStalled {
		c.pushUntilClosed()
		c.lossCount.Add(1)
		return false
	}
	c.shedCount.Add(int64(batch.ShedWriteCount))
	c.shedHotCount.Add(int64(batch.ShedHotCount))
	batch.Requests = forwarded
	return len(answers.Responses) == 0 || writeBatch(c.client, &answers) == nil
}

// pushUntilClosed sends a push that changes no leader every 20 ms.
func (c *proxiedConnection) pushUntilClosed() {
	push := &onelogv1.ResponseBatch{Leaders: []*onelogv1.Leadership{{NodeId: 1, ShardIds: []uint32{1}, Terms: []uint64{0}}}}
	for writeBatch(c.client, push) == nil {
		time.Sleep(20 * time.Millisecond)
	}
}

func (a action) getAnswer(id uint64) *onelogv1.Response {
	answer := a.answer.CloneVT()
	answer.Id = id
	return answer
}

func (c *proxiedConnection) editResponses(batch *onelogv1.ResponseBatch) (continues bool) {
	for index, response := range batch.Responses {
		if request.IsTransient(response) {
			c.refusalCount.Add(1)
		}
		stored, _ := c.actions.LoadAndDelete(response.Id)
		if chosen := stored.(action); chosen.losesReply {
			c.lossCount.Add(1)
			if chosen.isSilent {
				_, _ = io.Copy(io.Discard, c.node)
			}
			return false
		} else if chosen.answer != nil {
			batch.Responses[index] = chosen.getAnswer(response.Id)
		}
	}
	if routing := batch.Routing; routing != nil {
		routing.RegisteredAddress = c.getAddress(routing.RegisteredAddress)
		for _, node := range routing.Nodes {
			node.ClientAddress = c.getAddress(node.ClientAddress)
		}
	}
	if edit := c.editBatch.Load(); edit != nil {
		(*edit)(batch)
	}
	return true
}
