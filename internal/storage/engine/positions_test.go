package engine

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestPositions_DescribeOnlyCompleteTablesOfTheirReplica(t *testing.T) {
	const replicaID, flushedIndex = 7, 100
	span := testSpans[0]
	for name, test := range map[string]struct {
		installed           *nodev1.AppliedState
		isSalvaged, isKnown bool
		losesWrite          bool
		// failsLateWrites fails the writes of the positions once the installation has changed the tables.
		failsLateWrites  bool
		skippedBootCount uint64
	}{
		"unchanged":       {isKnown: true},
		"repaired":        {installed: &nodev1.AppliedState{ReplicaId: replicaID, Index: flushedIndex}, isKnown: true},
		"replaced":        {installed: &nodev1.AppliedState{ReplicaId: replicaID + 1, Index: flushedIndex}},
		"erased":          {installed: &nodev1.AppliedState{ReplicaId: replicaID, Erased: true}},
		"interrupted":     {installed: &nodev1.AppliedState{ReplicaId: replicaID, Erased: true}, failsLateWrites: true},
		"salvaged":        {isSalvaged: true},
		"lost_write":      {isSalvaged: true, losesWrite: true},
		"earlier_release": {skippedBootCount: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, tables := openLayeredEngine(t, rand.New(rand.NewPCG(1, 1)))
			require.NoError(t, d.device.FlipBit(tables[1].Path, 8*tables[1].Size/2))
			d.reopen()
			d.device.KeepOverwrittenSectors()
			d.LoadPositions(1)
			require.NoError(t, d.Flush(t.Context(), []FlushRequest{{Span: span, State: &nodev1.AppliedState{ReplicaId: replicaID, Index: flushedIndex}}}))
			require.NoError(t, d.StorePositions())
			synctest.Wait()
			var hasChangedTables atomic.Bool
			d.device.SetHook(func(operation simdisk.Operation) error {
				if strings.Contains(operation.Path, "MANIFEST") {
					hasChangedTables.Store(true)
				} else if test.failsLateWrites && hasChangedTables.Load() && operation.Path == getPositionsPath(&d.options) {
					return syscall.ENOSPC
				}
				return nil
			})
			if test.installed != nil {
				require.NoError(t, d.NewInstaller(span).Commit(t.Context(), test.installed))
			} else if test.isSalvaged {
				d.salvageFirstShard()
			}
			if test.losesWrite {
				require.NoError(t, d.device.LoseWrites(getPositionsPath(&d.options), 0, math.MaxInt64))
			}

			// This engine reads no state key.
			options, lastID := makeOptions(d.device.Clone(), &callbackLog{}), 1+test.skippedBootCount
			// The start with ID 10 ends before the log records it, and the one with ID 11 after that.
			require.NoError(t, errors.Join(RenewPositions(options, lastID, 10), RenewPositions(options, lastID, 11), RenewPositions(options, 11, 12)))
			restarted, err := Open(options)
			require.NoError(t, err)
			defer restarted.Close()
			restarted.LoadPositions(12)
			if index, err := restarted.FindMinFlushedIndex(span, replicaID); test.isKnown {
				require.NoError(t, err, name)
				require.EqualValues(t, flushedIndex, index, name)
			} else {
				require.ErrorIs(t, err, ErrDamaged, name)
			}
		})
	}
}
