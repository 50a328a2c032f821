package rpc

import (
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func encodeFrame(message []byte, flags uint32) []byte {
	return SealFrame(append(make([]byte, FrameHeaderSize), message...), flags)
}

// decodeChunks returns the node IDs of the batches in input, and the error that ends it.
func decodeChunks(input []byte, chunkSize int) (nodeIDs []uint32, err error) {
	var decoder FrameDecoder
	var unconsumed []byte
	for chunk := range slices.Chunk(input, chunkSize) {
		unconsumed = append(unconsumed, chunk...)
		for isComplete := true; isComplete; {
			var size int
			batch := new(onelogv1.ResponseBatch)
			size, isComplete, err = decoder.DecodeBatch(unconsumed, batch)
			if err != nil {
				return nodeIDs, decoder.ConvertError(err)
			}
			if unconsumed = unconsumed[size:]; isComplete {
				nodeIDs = append(nodeIDs, batch.NodeId)
			}
		}
	}
	return nodeIDs, decoder.ConvertError(io.EOF)
}

func TestFrameDecoder_GivesTheSameResultForEveryChunkSize(t *testing.T) {
	message, err := (&onelogv1.ResponseBatch{NodeId: 300}).MarshalVT()
	require.NoError(t, err)
	batches := slices.Concat(encodeFrame(message, 0), encodeFrame(nil, 0), encodeFrame(message, 0))
	for expectedError, end := range map[string][]byte{
		"^EOF$":            encodeFrame(nil, FinalFrameFlag),
		"^node is full$":   encodeFrame([]byte("node is full"), FinalFrameFlag),
		"^unexpected EOF$": encodeFrame(message, 0)[:FrameHeaderSize+1],
		"the limit is":     binary.LittleEndian.AppendUint32(nil, MaxMessageSize+1),
	} {
		input := slices.Concat(batches, end)
		for chunkSize := 1; chunkSize <= len(input); chunkSize++ {
			nodeIDs, err := decodeChunks(input, chunkSize)
			require.Equal(t, []uint32{300, 0, 300}, nodeIDs)
			require.Regexp(t, expectedError, err.Error())
		}
	}
}
