//go:build linux

package main

import "slices"

// tableRowCount makes the table 64 MiB, so that an update misses the CPU's cache.
const tableRowCount = 1 << 20

// link is one connection, to a peer or a client.
type link struct {
	fd, peerIndex          int
	input, output, replies []byte
	// isQueued is true while the link is in replica.queuedLinks.
	isQueued bool
}

type pendingReply struct {
	client             *link
	requestID, counter uint64
}

type tableRow struct {
	counter uint64
	value   [56]byte
}

// replica is the state of one node, without I/O. It leads one stream and follows four.
type replica struct {
	nodeIndex, windowSize int
	peers                 [groupSize]*link
	// queuedLinks have output. The event loop removes them.
	queuedLinks []*link
	table       []tableRow

	// openBatch holds the applied records that are not yet in the stream.
	openBatch              []byte
	lastIndex, commitIndex uint64
	// batchEnds holds the last index of each uncommitted batch.
	batchEnds []uint64
	// durableIndexes holds each node's last durable index of this node's stream.
	durableIndexes [groupSize]uint64
	pendingReplies []pendingReply

	unsyncedRecords []byte
	// The last index of each stream in unsyncedRecords and in the current sync, or 0.
	unsyncedEnds, syncingEnds [groupSize]uint64
}

func newReplica(nodeIndex, windowSize int) *replica {
	r := &replica{nodeIndex: nodeIndex, windowSize: windowSize, table: make([]tableRow, tableRowCount)}
	clear(r.table) // takes the page faults before the measurement
	return r
}

func (r *replica) queueLink(destination *link) {
	if !destination.isQueued {
		destination.isQueued, r.queuedLinks = true, append(r.queuedLinks, destination)
	}
}

func (r *replica) sendFrame(destination *link, f frame) {
	destination.output = appendFrame(destination.output, f)
	r.queueLink(destination)
}

func (r *replica) applyRecord(record []byte) (counter uint64) {
	row := &r.table[byteOrder.Uint64(record[8:])%tableRowCount]
	row.counter++
	copy(row.value[:], record[16:])
	return row.counter
}

func (r *replica) handleFrame(source *link, f frame) {
	switch f.kind {
	case kindHello:
		source.peerIndex, r.peers[f.index] = int(f.index), source
	case kindRequests:
		for record := range slices.Chunk(f.payload, recordSize) {
			r.pendingReplies = append(r.pendingReplies, pendingReply{source, byteOrder.Uint64(record), r.applyRecord(record)})
		}
		r.openBatch = append(r.openBatch, f.payload...)
	case kindAppend:
		r.unsyncedRecords, r.unsyncedEnds[source.peerIndex] = append(r.unsyncedRecords, f.payload...), f.index
		for record := range slices.Chunk(f.payload, recordSize) {
			r.applyRecord(record)
		}
	case kindAcknowledgement:
		r.durableIndexes[source.peerIndex] = f.index
	}
}

// beginSync returns the records to write, which are valid until the next call of any method.
func (r *replica) beginSync() []byte {
	records := r.unsyncedRecords
	r.unsyncedRecords, r.syncingEnds, r.unsyncedEnds = records[:0], r.unsyncedEnds, [groupSize]uint64{}
	return records
}

func (r *replica) finishSync() {
	for nodeIndex, index := range r.syncingEnds {
		if index > 0 && nodeIndex == r.nodeIndex {
			r.durableIndexes[nodeIndex] = index
		} else if index > 0 {
			r.sendFrame(r.peers[nodeIndex], frame{kind: kindAcknowledgement, index: index})
		}
	}
}

// sendReplies answers the writes that have become durable on a quorum.
func (r *replica) sendReplies() {
	sortedIndexes := r.durableIndexes
	slices.Sort(sortedIndexes[:])
	commitIndex := sortedIndexes[groupSize-quorumSize]
	if commitIndex == r.commitIndex {
		return
	}
	replyCount := int(commitIndex - r.commitIndex)
	for _, reply := range r.pendingReplies[:replyCount] {
		reply.client.replies = byteOrder.AppendUint64(byteOrder.AppendUint64(reply.client.replies, reply.requestID), reply.counter)
		r.queueLink(reply.client)
	}
	r.pendingReplies, r.commitIndex = slices.Delete(r.pendingReplies, 0, replyCount), commitIndex
	r.batchEnds = slices.DeleteFunc(r.batchEnds, func(end uint64) bool { return end <= commitIndex })
	for _, client := range r.queuedLinks {
		if len(client.replies) > 0 {
			r.sendFrame(client, frame{kind: kindReplies, payload: client.replies})
			client.replies = client.replies[:0]
		}
	}
}

// sendBatch appends the open batch to the stream, if the window has room and all peers have connected.
func (r *replica) sendBatch() {
	if len(r.openBatch) == 0 || len(r.batchEnds) >= r.windowSize || slices.Contains(r.peers[r.nodeIndex+1:], nil) {
		return
	}
	r.lastIndex += uint64(len(r.openBatch) / recordSize)
	r.batchEnds = append(r.batchEnds, r.lastIndex)
	for nodeIndex, peer := range r.peers {
		if nodeIndex != r.nodeIndex {
			r.sendFrame(peer, frame{kindAppend, r.lastIndex, r.openBatch})
		}
	}
	r.unsyncedRecords, r.unsyncedEnds[r.nodeIndex] = append(r.unsyncedRecords, r.openBatch...), r.lastIndex
	r.openBatch = r.openBatch[:0]
}
