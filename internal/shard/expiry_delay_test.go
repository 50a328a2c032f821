package shard

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/consensus"
	"github.com/dorellpay/onelog/internal/kv"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestAppendExpiryDelay_CoversFurtherDelaysWithTheLastOne(t *testing.T) {
	var delays []*nodev1.ExpiryDelay
	for index, delayMs := range []int64{clock.MaxDeviationMs + 1, 0, -1, 1, 2, 30, 4} {
		delays = appendExpiryDelay(delays, delayMs, uint64(index))
	}
	require.Equal(t, []*nodev1.ExpiryDelay{
		{DelayMs: clock.MaxDeviationMs}, {DelayMs: 1, EndTimeMs: 3}, {DelayMs: 2, EndTimeMs: 4}, {DelayMs: 30, EndTimeMs: 6},
	}, delays)
}

// delayFixture changes the voters of a shard that node 1 leads, and whose TTLs do not end. Node IDs are replica IDs.
type delayFixture struct {
	*testing.T
	membership *nodev1.Membership
	// offsets has the clock of node index+1.
	offsets       []int64
	provisionalID uint32
}

func newDelayFixture(t *testing.T, offsets ...int64) *delayFixture {
	f := &delayFixture{T: t, membership: &nodev1.Membership{}}
	for _, offset := range offsets {
		f.membership = f.addVoter(offset)
	}
	return f
}

func (f *delayFixture) addVoter(offset int64) (next *nodev1.Membership) {
	f.offsets, next = append(f.offsets, offset), f.membership.CloneVT()
	next.Members = append(next.Members, &nodev1.Member{ReplicaId: uint64(len(f.offsets)), NodeId: uint32(len(f.offsets))})
	return next
}

// newLeader returns a leader that has no reading of stoppedID.
func (f *delayFixture) newLeader(stoppedID uint32) (stateMachine, *testHost) {
	samples, cluster := clock.Samples{Wall: f.offsets[0]}, clock.NewCluster()
	for index, offset := range f.offsets[1:] {
		if nodeID := uint32(index + 2); nodeID != stoppedID {
			samples.Readings = append(samples.Readings, clock.Reading{NodeID: nodeID, MinOffset: offset, MaxOffset: offset, IsProvisional: nodeID == f.provisionalID})
		}
	}
	cluster.AcceptWallClock(samples.Wall)
	cluster.UpdateOffsets(samples)
	host := &testHost{group: &testGroup{}, nodeID: 1, clusterTime: testClusterTime, clockReadings: cluster.GetReadings()}
	host.group.hosts = slices.Repeat([]*testHost{host}, len(f.offsets)+1)
	leader, err := New(consensus.Config{
		Logger: slog.New(slog.DiscardHandler), NodeID: 1, Shard: 1,
		Applied: &nodev1.AppliedState{Membership: f.membership, ReplicaId: 1, LastExpiryMs: 2 * testClusterTime},
	}, host, new(Scratch))
	require.NoError(f, err)
	leader.leader = &leadership{evaluator: kv.NewEvaluator(leader.state, &serviceClock{Host: host})}
	return stateMachine{leader}, host
}

// getBounds returns the bounds while all voters run, relative to the clock of node 1.
func (f *delayFixture) getBounds() clock.Bounds {
	leader, _ := f.newLeader(0)
	return *leader.getClockBounds()
}

func (f *delayFixture) changeMembership(next *nodev1.Membership, stoppedID uint32) {
	leader, _ := f.newLeader(stoppedID)
	require.NoError(f, leader.PrepareMembership(next))
	f.membership = next
}

func (f *delayFixture) removeVoter(index int) (next *nodev1.Membership) {
	next = f.membership.CloneVT()
	next.Members = slices.Delete(next.Members, index, index+1)
	return next
}

func TestExpiryDelay_CoversEveryTTLAndStaysWithinTheDifferenceOfTheClocks(t *testing.T) {
	const maxOffset = 1000
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawOffset := func() int64 { return random.Int64N(3) * maxOffset / 2 }
		f := newDelayFixture(t, drawOffset(), drawOffset(), drawOffset(), drawOffset(), drawOffset())
		minStart := f.getBounds().TTLStart
		for range 20 {
			count := len(f.membership.Members)
			stoppedID := f.membership.Members[random.IntN(count)].NodeId
			if count == 3 || count < 6 && random.IntN(4) > 0 {
				f.changeMembership(f.addVoter(drawOffset()), stoppedID)
			} else {
				f.changeMembership(f.removeVoter(1+random.IntN(count-1)), stoppedID)
			}
			bounds := f.getBounds()
			require.Less(t, bounds.Expiry, minStart, "seed %d", seed)
			require.LessOrEqual(t, bounds.TTLStart-1-bounds.Expiry, int64(2*maxOffset), "seed %d", seed)
			for _, delay := range f.membership.ExpiryDelays {
				require.LessOrEqual(t, delay.DelayMs, uint32(maxOffset), "seed %d", seed)
			}
			minStart = min(minStart, bounds.TTLStart)
		}
	}
}

func TestExpiryDelay_IsNotLoweredByTheStepOfAMinority(t *testing.T) {
	f := newDelayFixture(t, 0, 0, 0, 4000, 4000)
	f.changeMembership(f.addVoter(4000), 0)
	f.changeMembership(f.removeVoter(1), 0)
	f.offsets[4] = 8000
	f.changeMembership(f.addVoter(4000), 0)
	f.changeMembership(f.removeVoter(1), 0)
	require.Zero(t, f.getBounds().Expiry)
}

func TestPrepareMembership_WithoutClusterTimeAllowsOnlyChangesThatAdvanceNoTime(t *testing.T) {
	f := newDelayFixture(t, 0, 0, 8000)
	f.membership.ExpiryDelays = []*nodev1.ExpiryDelay{{DelayMs: 1000, EndTimeMs: 2 * testClusterTime}}
	prepareMembership := func(next *nodev1.Membership) error {
		leader, host := f.newLeader(0)
		host.clusterTime, host.clockReadings = 0, nil
		return leader.PrepareMembership(next)
	}
	even := f.addVoter(8000)
	require.NoError(t, prepareMembership(even))
	f.membership = even
	require.EqualValues(t, -1000, f.getBounds().Expiry)
	require.ErrorContains(t, prepareMembership(f.removeVoter(1)), "no cluster time")
	f.changeMembership(f.removeVoter(1), 0)
	require.EqualValues(t, -1000, f.getBounds().Expiry)
}

func TestPrepareMembership_AwaitsOnlyAProvisionalReadingThatCausesADelay(t *testing.T) {
	for name, test := range map[string]struct {
		offsets   []int64
		isRefused bool
	}{
		"the provisional reading is late": {[]int64{0, -1000}, true},
		"the delay is short":              {[]int64{0, -maxProvisionalDelayMs}, false},
		"another clock is late":           {[]int64{-1000, 0}, false},
		"a majority does not need it":     {[]int64{0, -1000, 0, 0}, false},
	} {
		f := newDelayFixture(t, test.offsets...)
		f.provisionalID = 2
		next := f.addVoter(0)
		leader, _ := f.newLeader(0)
		require.Equal(t, test.isRefused, leader.PrepareMembership(next) != nil, name)
	}
}
