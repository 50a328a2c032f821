package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildFrame(messages string) []byte {
	frame := append(make([]byte, FrameHeaderSize), messages...)
	sealFrame(frame, frameHeader{flags: FlagReady, time: 5, logOffset: 6})
	return frame
}

func TestDecodeFrame_RefusesEveryBitFlip(t *testing.T) {
	input := make([]byte, FrameHeaderSize+maxQueueBytes)
	for bit := range 8 * len(buildFrame("messages")) {
		frame := input[:copy(input, buildFrame("messages"))]
		frame[bit/8] ^= 1 << (bit % 8)
		// A longer length is detected once that many bytes have arrived.
		_, _, _, err := decodeFrame(input)
		require.Error(t, err, "bit %d", bit)
	}
}

func TestDecodeFrame_RefusesOversizedFrameBeforeItsBody(t *testing.T) {
	frame := buildFrame("")
	binary.LittleEndian.PutUint32(frame, maxQueueBytes+1)
	_, _, _, err := decodeFrame(frame)
	require.ErrorContains(t, err, "frame of 50331649 bytes, the limit is 50331648")
}

func TestReadHello_RefusesNewerVersion(t *testing.T) {
	var buffer bytes.Buffer
	require.NoError(t, writeHello(&buffer, hello{version: protocolVersion + 1}))
	_, err := readHello(&buffer)
	require.ErrorContains(t, err, "peer protocol version 4, this release supports 2 and 3")
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(buildFrame("messages"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if header, messages, size, _ := decodeFrame(data); size > 0 {
			frame := append(make([]byte, FrameHeaderSize), messages...)
			sealFrame(frame, header)
			require.Equal(t, data[:len(frame)], frame)
		}
	})
}

func FuzzReadHello(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHello(&seed, hello{version: protocolVersion, clusterID: 1, fromNodeID: 2, toNodeID: 3}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := readHello(bytes.NewReader(data)); err == nil {
			var encoded bytes.Buffer
			require.NoError(t, writeHello(&encoded, decoded))
			require.Equal(t, data[:helloSize], encoded.Bytes())
		}
	})
}
