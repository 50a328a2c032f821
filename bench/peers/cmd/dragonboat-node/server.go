package main

import (
	"encoding/binary"
	"errors"
	"log"
	"net"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/client"

	"github.com/dorellpay/onelog/bench/peers/internal/protocol"
)

const (
	requestTimeout  = 20 * time.Second
	maxPendingCount = 4096
)

// group is the writes, or the reads, that one socket read brought for one shard.
// The writes share one Raft entry, and the reads one ReadIndex.
type group struct {
	output   *protocol.Writer
	ids      []uint32
	commands []byte
	// state is nil if Dragonboat refused the group.
	state *dragonboat.RequestState
}

type shard struct {
	user          dragonboat.INodeUser
	session       *client.Session
	machine       *stateMachine
	writes, reads chan group
}

func newShard(user dragonboat.INodeUser, session *client.Session, machine *stateMachine) *shard {
	s := &shard{user, session, machine, make(chan group, maxPendingCount), make(chan group, maxPendingCount)}
	go answerGroups(s.writes, func(_ group, result dragonboat.RequestResult) []byte { return result.GetResult().Data })
	go answerGroups(s.reads, func(g group, _ dragonboat.RequestResult) []byte { return machine.readKeys(g.commands) })
	return s
}

// answerGroups waits for each group in order and queues its responses.
func answerGroups(groups <-chan group, getResults func(group, dragonboat.RequestResult) []byte) {
	for g := range groups {
		var results []byte
		failure := protocol.Result{Status: protocol.Refused}
		if g.state != nil {
			if result := <-g.state.ResultC(); result.Completed() {
				results = getResults(g, result)
			} else if !result.Dropped() {
				failure.Status = protocol.Unknown
			}
			g.state.Release()
		}
		g.output.AppendMessages(func(batch []byte) []byte {
			for _, id := range g.ids {
				batch = binary.LittleEndian.AppendUint32(batch, id)
				if _, size := protocol.ParseResult(results); size > 0 {
					batch, results = append(batch, results[:size]...), results[size:]
				} else {
					batch = protocol.AppendResult(batch, failure)
				}
			}
			return batch
		})
	}
}

// submitGroup returns a buffer that the caller may reuse for commands.
func (s *shard) submitGroup(g group, isRead bool) []byte {
	for {
		var err error
		if isRead {
			g.state, err = s.user.ReadIndex(requestTimeout)
		} else {
			g.state, err = s.user.Propose(s.session, g.commands, requestTimeout)
		}
		if !errors.Is(err, dragonboat.ErrSystemBusy) {
			break
		}
		time.Sleep(time.Millisecond)
	}
	if isRead {
		s.reads <- g
		return nil
	}
	s.writes <- g
	return g.commands[:0] // Propose has copied them
}

func serveConnection(connection net.Conn, shards []*shard) {
	defer connection.Close()
	output := protocol.NewWriter(connection)
	// A shard's writes are at twice its index, and its reads follow them.
	groups := make([]group, 2*len(shards))
	var activeIndexes []int
	log.Print(protocol.ReadMessages(connection, func(input []byte) []byte {
		for len(input) > protocol.RequestHeaderSize {
			body := input[protocol.RequestHeaderSize:]
			command, size := protocol.ParseCommand(body)
			if size == 0 {
				break
			}
			index := 2 * int(binary.LittleEndian.Uint16(input[4:]))
			if command.Kind == protocol.Get {
				index++
			}
			g := &groups[index]
			if g.ids == nil {
				activeIndexes = append(activeIndexes, index)
			}
			g.output, g.ids, g.commands = output, append(g.ids, binary.LittleEndian.Uint32(input)), append(g.commands, body[:size]...)
			input = body[size:]
		}
		for _, index := range activeIndexes {
			groups[index] = group{commands: shards[index/2].submitGroup(groups[index], index%2 == 1)}
		}
		activeIndexes = activeIndexes[:0]
		return input
	}))
}
