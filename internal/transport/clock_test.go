package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeerClock_IsLoweredOnlyByPromptSamples(t *testing.T) {
	var estimate peerClock
	estimate.addSample(1, true, 4000, false)
	require.False(t, estimate.hasPromptSample)
	for _, step := range []struct {
		offset, expected int64
		isPrompt         bool
	}{{5000, 5000, true}, {3000, 5000, false}, {3000, 5000, false}, {4990, 4990, true}} {
		estimate.addSample(1, true, step.offset, step.isPrompt)
		estimate.rotateWindow()
		require.Equal(t, step.expected, estimate.offset)
		require.True(t, estimate.hasPromptSample)
	}
	for range maxLateWindowCount {
		require.EqualValues(t, 4990, estimate.offset)
		estimate.addSample(1, true, 3000, false)
		estimate.rotateWindow()
	}
	require.EqualValues(t, 3000, estimate.offset, "the loop stays slow")
}
