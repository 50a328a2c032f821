//go:build linux

package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A reply before the third sync would make the baseline too low.
func TestReplica_RepliesOnlyAfterQuorumHasSynced(t *testing.T) {
	var replicas [groupSize]*replica
	for nodeIndex := range replicas {
		replicas[nodeIndex] = newReplica(nodeIndex, 1)
		for peerIndex := range groupSize {
			replicas[nodeIndex].peers[peerIndex] = &link{peerIndex: peerIndex}
		}
	}
	deliverFrames := func(senderIndex, receiverIndex int) {
		outgoing, receiver := replicas[senderIndex].peers[receiverIndex], replicas[receiverIndex]
		outgoing.output = consumeFrames(outgoing.output, func(f frame) { receiver.handleFrame(receiver.peers[senderIndex], f) })
	}
	leader, client := replicas[0], new(link)
	leader.handleFrame(client, frame{kind: kindRequests, payload: make([]byte, 2*recordSize)})
	leader.sendBatch()
	for nodeIndex := range replicas {
		deliverFrames(0, nodeIndex)
		require.Len(t, replicas[nodeIndex].beginSync(), 2*recordSize)
		deliverFrames(nodeIndex, 0)
	}
	for nodeIndex := range quorumSize {
		leader.sendReplies()
		require.Empty(t, client.output, "after %d syncs", nodeIndex)
		replicas[nodeIndex].finishSync()
		deliverFrames(nodeIndex, 0)
	}
	leader.sendReplies()
	require.Len(t, client.output, headerSize+2*replySize)
}
