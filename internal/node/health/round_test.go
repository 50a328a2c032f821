package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestComputeRoundInterval_NeedsABusyNodeAndASlowNetwork(t *testing.T) {
	require.Zero(t, computeRoundInterval(time.Second, 0), "a light load")
	require.Zero(t, computeRoundInterval(900*time.Microsecond, 1), "a fast network")
	require.Equal(t, 1500*time.Microsecond, computeRoundInterval(3*time.Millisecond, 0.5))
	require.Equal(t, maxRoundInterval, computeRoundInterval(time.Second, 1))
}
