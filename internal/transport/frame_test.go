package transport

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildFrame(messages string) []byte {
	frame := append(make([]byte, frameHeaderSize), messages...)
	sealFrame(frame, frameHeader{flags: FlagReady, wallTime: 5, logOffset: 6})
	return frame
}

func TestReadFrame_RefusesEveryBitFlip(t *testing.T) {
	for bit := range 8 * len(buildFrame("messages")) {
		frame := buildFrame("messages")
		frame[bit/8] ^= 1 << (bit % 8)
		_, _, err := readFrame(bytes.NewReader(frame), new([frameHeaderSize]byte))
		require.Error(t, err, "bit %d", bit)
	}
}

func TestReadFrame_RefusesOversizedFrameBeforeItsBody(t *testing.T) {
	frame := buildFrame("")
	binary.LittleEndian.PutUint32(frame, maxQueueBytes+1)
	_, _, err := readFrame(bytes.NewReader(frame), new([frameHeaderSize]byte))
	require.ErrorContains(t, err, "frame of 50331649 bytes, the limit is 50331648")
}

func TestReadHello_RefusesNewerVersion(t *testing.T) {
	var buffer bytes.Buffer
	require.NoError(t, writeHello(&buffer, hello{}))
	buffer.Bytes()[8]++
	_, err := readHello(&buffer)
	require.ErrorContains(t, err, "peer protocol version 2, this release supports 1")
}

func FuzzReadFrame(f *testing.F) {
	f.Add(buildFrame("messages"))
	f.Fuzz(func(t *testing.T, data []byte) {
		header, messages, err := readFrame(bytes.NewReader(data), new([frameHeaderSize]byte))
		if err == nil {
			frame := append(make([]byte, frameHeaderSize), messages...)
			sealFrame(frame, header)
			require.Equal(t, data[:len(frame)], frame)
		}
	})
}

func FuzzReadHello(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHello(&seed, hello{clusterID: 1, fromNodeID: 2, toNodeID: 3}))
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := readHello(bytes.NewReader(data)); err == nil {
			var encoded bytes.Buffer
			require.NoError(t, writeHello(&encoded, decoded))
			require.Equal(t, data[:helloSize], encoded.Bytes())
		}
	})
}
