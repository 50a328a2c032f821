// Package protocol is the client protocol and the placement of the Dragonboat store.
//
// All integers are little-endian.
//
//	request:  id(4) shard(2) command
//	command:  kind(1) keySize(2) valueSize(4) argument(8) key value
//	response: id(4) result
//	result:   status(1) valueSize(4) version(8) counter(8) value
//
// A Raft entry is a sequence of commands, and its result a sequence of results.
package protocol

import (
	"encoding/binary"
	"fmt"
)

// Kind is the type of a command.
type Kind byte

// The kinds, with the meaning of Command.Argument.
const (
	Get           Kind = iota
	Put                // unused
	PutIfAbsent        // expiry in Unix milliseconds, or 0
	CompareAndSet      // expected version
	Increment          // delta; a negative one must leave at least 0
)

// Status is the outcome of a command.
type Status byte

// The statuses.
const (
	Applied Status = iota
	ConditionFailed
	Refused
	Unknown
)

// Header sizes in bytes.
const (
	RequestHeaderSize  = 6
	ResponseHeaderSize = 4
	commandHeaderSize  = 15
	resultHeaderSize   = 21
)

// ReplicaCount is the size of each group of nodes.
const ReplicaCount = 5

// Command is one operation on one key.
type Command struct {
	Kind       Kind
	Argument   uint64
	Key, Value []byte
}

// AppendCommand appends the encoding of c.
func AppendCommand(data []byte, c Command) []byte {
	data = binary.LittleEndian.AppendUint16(append(data, byte(c.Kind)), uint16(len(c.Key)))
	data = binary.LittleEndian.AppendUint32(data, uint32(len(c.Value)))
	data = binary.LittleEndian.AppendUint64(data, c.Argument)
	return append(append(data, c.Key...), c.Value...)
}

// ParseCommand returns the first command, which aliases data, and its encoded
// size. The size is 0 if the command is incomplete.
func ParseCommand(data []byte) (Command, int) {
	if len(data) < commandHeaderSize {
		return Command{}, 0
	}
	keyEnd := commandHeaderSize + int(binary.LittleEndian.Uint16(data[1:]))
	size := keyEnd + int(binary.LittleEndian.Uint32(data[3:]))
	if len(data) < size {
		return Command{}, 0
	}
	return Command{Kind(data[0]), binary.LittleEndian.Uint64(data[7:]), data[commandHeaderSize:keyEnd], data[keyEnd:size]}, size
}

// Result is the answer to a command.
type Result struct {
	Status  Status
	Version uint64
	Counter int64
	Value   []byte
}

// AppendResult appends the encoding of r.
func AppendResult(data []byte, r Result) []byte {
	data = binary.LittleEndian.AppendUint32(append(data, byte(r.Status)), uint32(len(r.Value)))
	data = binary.LittleEndian.AppendUint64(data, r.Version)
	return append(binary.LittleEndian.AppendUint64(data, uint64(r.Counter)), r.Value...)
}

// ParseResult is like ParseCommand.
func ParseResult(data []byte) (Result, int) {
	if len(data) < resultHeaderSize {
		return Result{}, 0
	}
	size := resultHeaderSize + int(binary.LittleEndian.Uint32(data[1:]))
	if len(data) < size {
		return Result{}, 0
	}
	return Result{Status(data[0]), binary.LittleEndian.Uint64(data[5:]), int64(binary.LittleEndian.Uint64(data[13:])), data[resultHeaderSize:size]}, size
}

// GetReplicaNodes returns the node indexes of a shard, preferred leader first.
// Nodes form disjoint groups, the placement in which messages batch best.
func GetReplicaNodes(shardIndex, nodeCount int) (nodes [ReplicaCount]int) {
	leader := shardIndex % nodeCount
	for index := range nodes {
		nodes[index] = leader/ReplicaCount*ReplicaCount + (leader+index)%ReplicaCount
	}
	return nodes
}

// GetClientAddress returns the address at which a node serves clients.
func GetClientAddress(basePort, nodeIndex int) string {
	return fmt.Sprintf("127.0.0.1:%d", basePort+2*nodeIndex)
}

// GetRaftAddress returns the address at which a node serves its peers.
func GetRaftAddress(basePort, nodeIndex int) string { return GetClientAddress(basePort+1, nodeIndex) }
