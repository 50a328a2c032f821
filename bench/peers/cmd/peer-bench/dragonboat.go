package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/dorellpay/onelog/bench/peers/internal/protocol"
	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// One Raft connection per node pair maximizes message batching. The default
	// InMemEntrySliceSize of 512 allocates about 40 KB per applied batch.
	softSettings = `{"StreamConnections": 1, "InMemEntrySliceSize": 16, "MinEntrySliceFreeSize": 4, "PendingProposalShards": 1,
		"ReceiveQueueLength": 512, "IncomingProposalQueueLength": 512, "IncomingReadIndexQueueLength": 512}`
	// Huge pages and no trimming for the memtables and the block cache, which Pebble gets from malloc.
	mallocSettings = "GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.trim_threshold=4000000000:glibc.malloc.top_pad=67108864"
)

func startDragonboat(ctx context.Context, cluster *servers, o options) (bench.Target, error) {
	if o.nodeCount%protocol.ReplicaCount != 0 {
		return bench.Target{}, fmt.Errorf("--nodes is %d, expected a multiple of %d", o.nodeCount, protocol.ReplicaCount)
	}
	cpuCount, sizing := 8, []string(nil)
	if o.nodeCount > 2*protocol.ReplicaCount {
		cpuCount, sizing = 2, []string{"-logs=1", "-apply-workers=1", "-heap-bytes=600000000", "-memtable-bytes=16777216"}
	}
	environment := []string{mallocSettings, fmt.Sprint("GOMAXPROCS=", cmp.Or(o.cpuCount, cpuCount))}
	for index := range o.nodeCount {
		arguments := slices.Concat([]string{
			fmt.Sprint("-node=", index), fmt.Sprint("-nodes=", o.nodeCount), fmt.Sprint("-shards=", o.shardCount), fmt.Sprint("-base-port=", o.basePort),
		}, sizing, o.serverArguments)
		if err := cluster.startServer("dragonboat-node", arguments, environment, map[string]string{"dragonboat-soft-settings.json": softSettings}); err != nil {
			return bench.Target{}, err
		}
	}
	driver := &dragonboatDriver{shardCount: uint32(o.shardCount)}
	for index := range o.nodeCount {
		// A node listens once each of its shards has its preferred leader.
		err := retryUntilStarted(ctx, func() error {
			connection, err := net.Dial("tcp", protocol.GetClientAddress(o.basePort, index))
			if err == nil {
				driver.nodes = append(driver.nodes, newDragonboatNode(connection))
			}
			return err
		})
		if err != nil {
			return bench.Target{}, err
		}
	}
	return bench.Target{Drivers: []bench.Driver{driver}, Setup: driver, ShardCount: driver.shardCount}, nil
}

// dragonboatDriver sends each request once, to the shard's preferred leader. The
// server enforces the timeout.
type dragonboatDriver struct {
	shardCount uint32
	nodes      []*dragonboatNode
}

func (d *dragonboatDriver) Submit(_ context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	command := convertOperation(message.Operations[0])
	shardIndex := keyspace.GetShard(keyspace.GetSlot(command.Key), d.shardCount) - 1
	node := d.nodes[int(shardIndex)%len(d.nodes)]
	id, err := node.addCallback(done)
	if err != nil {
		done(bench.NewFailure(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, err))
		return
	}
	node.output.AppendMessages(func(batch []byte) []byte {
		batch = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(batch, id), uint16(shardIndex))
		return protocol.AppendCommand(batch, command)
	})
}

func convertOperation(operation *onelogv1.Operation) protocol.Command {
	command := protocol.Command{Kind: protocol.Put, Key: operation.Key, Value: operation.Value}
	switch {
	case operation.Type == request.Get:
		command.Kind = protocol.Get
	case operation.Type == request.Increment:
		command.Kind, command.Argument = protocol.Increment, uint64(operation.Delta)
	case operation.Condition == onelogv1.Condition_CONDITION_VERSION:
		command.Kind, command.Argument = protocol.CompareAndSet, operation.ExpectedVersion
	case operation.Condition == onelogv1.Condition_CONDITION_ABSENT:
		command.Kind, command.Argument = protocol.PutIfAbsent, uint64(time.Now().UnixMilli())+operation.TtlMs
	}
	return command
}

type dragonboatNode struct {
	output *protocol.Writer

	mutex     sync.Mutex
	callbacks []func(*onelogv1.Response) // by request ID
	freeIDs   []uint32
	err       error
}

func newDragonboatNode(connection net.Conn) *dragonboatNode {
	node := &dragonboatNode{output: protocol.NewWriter(connection)}
	go func() { node.failRequests(protocol.ReadMessages(connection, node.deliverResponses)) }()
	return node
}

func (n *dragonboatNode) addCallback(done func(*onelogv1.Response)) (uint32, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.err != nil {
		return 0, n.err
	}
	if len(n.freeIDs) == 0 {
		n.freeIDs, n.callbacks = append(n.freeIDs, uint32(len(n.callbacks))), append(n.callbacks, nil)
	}
	id := n.freeIDs[len(n.freeIDs)-1]
	n.freeIDs, n.callbacks[id] = n.freeIDs[:len(n.freeIDs)-1], done
	return id, nil
}

func (n *dragonboatNode) deliverResponses(input []byte) []byte {
	for len(input) > protocol.ResponseHeaderSize {
		result, size := protocol.ParseResult(input[protocol.ResponseHeaderSize:])
		if size == 0 {
			break
		}
		id := binary.LittleEndian.Uint32(input)
		input = input[protocol.ResponseHeaderSize+size:]
		n.mutex.Lock()
		done := n.callbacks[id]
		n.callbacks[id], n.freeIDs = nil, append(n.freeIDs, id)
		n.mutex.Unlock()
		done(convertResult(result))
	}
	return input
}

func (n *dragonboatNode) failRequests(err error) {
	n.mutex.Lock()
	callbacks := n.callbacks
	n.callbacks, n.err = nil, err
	n.mutex.Unlock()
	for _, done := range callbacks {
		if done != nil {
			done(bench.NewFailure(request.Unknown, onelogv1.ErrorCode_ERROR_CODE_UNAVAILABLE, err))
		}
	}
}

func convertResult(result protocol.Result) *onelogv1.Response {
	switch result.Status {
	case protocol.Refused:
		return bench.NewFailure(request.NotApplied, onelogv1.ErrorCode_ERROR_CODE_OVERLOADED, errors.New("request was dropped"))
	case protocol.Unknown:
		return bench.NewFailure(request.Unknown, onelogv1.ErrorCode_ERROR_CODE_TIMEOUT, errors.New("request timed out"))
	default:
		return newResponse(result.Status == protocol.Applied, result.Version, result.Counter, bytes.Clone(result.Value))
	}
}

// newResponse returns a definite response with one result, in one allocation.
func newResponse(isApplied bool, version uint64, counter int64, value []byte) *onelogv1.Response {
	parts := new(struct {
		response onelogv1.Response
		result   onelogv1.Result
		results  [1]*onelogv1.Result
	})
	parts.result.Version, parts.result.Counter, parts.result.Value = version, counter, value
	parts.results[0], parts.response.Results, parts.response.Outcome = &parts.result, parts.results[:], request.ConditionFailed
	if isApplied {
		parts.response.Outcome = request.Applied
	}
	return &parts.response
}
