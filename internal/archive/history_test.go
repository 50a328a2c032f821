package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestComputeExpiryDelays_OfRepeatedRecoveriesEndWithTheLastTTL(t *testing.T) {
	recovery, source := NewHistory{LastExpiryMs: 5000}, &nodev1.AppliedState{Membership: &nodev1.Membership{}}
	for source.ShardTimeMs = 1000; source.ShardTimeMs < 5000; source.ShardTimeMs += 1000 {
		source.Membership.ExpiryDelays = recovery.computeExpiryDelays(source)
		require.Equal(t, []*nodev1.ExpiryDelay{{DelayMs: clock.MaxDeviationMs, EndTimeMs: 5000}}, source.Membership.ExpiryDelays)
	}
	require.Empty(t, recovery.computeExpiryDelays(source))
}

func TestComputeExpiryDelays_OfARestoreAreOnlyThoseOfItsSource(t *testing.T) {
	source := &nodev1.AppliedState{ShardTimeMs: 1000, LastExpiryMs: 9000, Membership: &nodev1.Membership{}}
	require.Empty(t, NewHistory{}.computeExpiryDelays(source))
	source.Membership.ExpiryDelays = []*nodev1.ExpiryDelay{{DelayMs: 900, EndTimeMs: 1000}, {DelayMs: 700, EndTimeMs: 2000}, {DelayMs: 300, EndTimeMs: 3000}}
	require.Equal(t, []*nodev1.ExpiryDelay{{DelayMs: 700, EndTimeMs: 3000}}, NewHistory{}.computeExpiryDelays(source))
}
