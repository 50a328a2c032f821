package request

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseDuration_AcceptsDays(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"30s": 30 * time.Second, "7d": 168 * time.Hour, "1.5d": 36 * time.Hour, "1d12h30m": 36*time.Hour + 30*time.Minute,
		"-1d1h": -25 * time.Hour, "106751d": 106751 * 24 * time.Hour,
	} {
		actual, err := ParseDuration(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"", "d", "7", "7dd", "1d1", "1d-1h", "1h1d", "1.2.3d", ".d", "7 d", "106752d", "106751d24h"} {
		_, err := ParseDuration(text)
		require.Error(t, err, text)
	}
}
