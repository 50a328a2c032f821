package rpc

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func readHeapSize() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestEstimateDecodedSize_MatchesTheHeapWithinAFactor(t *testing.T) {
	const elementCount = 100_000
	for name, message := range map[string]proto.Message{
		"nested":  &nodev1.SnapshotChunk{State: &nodev1.AppliedState{Intents: slices.Repeat([]*nodev1.Intent{{Writes: []*nodev1.Intent_Write{{}}}}, elementCount)}},
		"bytes":   &nodev1.AppliedState{Erasures: make([][]byte, elementCount)},
		"scalars": &nodev1.CutRequest{ShardIds: make([]uint32, 10*elementCount)},
	} {
		encoded, err := proto.Marshal(message)
		require.NoError(t, err)
		estimate, err := EstimateDecodedSize(encoded, message.ProtoReflect().Descriptor())
		require.NoError(t, err)
		decoded, heapSize := message.ProtoReflect().New().Interface(), readHeapSize()
		require.NoError(t, Decode(encoded, decoded))
		ratio := float64(readHeapSize()-heapSize) / float64(estimate)
		require.InDelta(t, 0.8, ratio, 0.5, name)
		runtime.KeepAlive(decoded)
		_, err = EstimateDecodedSize(encoded[:len(encoded)-1], message.ProtoReflect().Descriptor())
		require.Error(t, err)
	}
}
