package logstore

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

func TestTailLoss_IsReportedUntilItIsCleared(t *testing.T) {
	const payloadBit = 8 * 100
	for name, c := range map[string]struct {
		bits []int64
		// position selects the SyncedPosition: none, or the one before or after the frame.
		position int
		expected TailLoss
	}{
		"one payload bit":          {bits: []int64{payloadBit}, expected: TailLossCertain},
		"one bit of the salt":      {bits: []int64{3}, expected: TailLossCertain},
		"one bit of the size":      {bits: []int64{8*16 + 1}, expected: TailLossCertain},
		"two payload bits":         {bits: []int64{payloadBit, payloadBit + 9}, expected: TailLossPossible},
		"two bits of the salt":     {bits: []int64{3, 4}, expected: TailLossPossible},
		"two header bits":          {bits: []int64{8 * 8, 8 * 20}, expected: TailLossPossible},
		"a frame that was synced":  {bits: []int64{3, 4}, position: 2, expected: TailLossCertain},
		"a frame before its reply": {bits: []int64{payloadBit}, position: 1, expected: TailLossNone},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHarness(t, func(t *testing.T, h *harness) {
				path, offset := h.getTail()
				positions := []Position{{}, h.store.GetPosition()}
				h.append(1, 0, 200)
				h.commit()
				h.options.SyncedPosition = append(positions, h.store.GetPosition())[c.position]
				h.crash(simdisk.PowerLoss)
				h.eraseTrailer(path, offset+disk.BlockSize)
				for _, bit := range c.bits {
					require.NoError(t, h.disk.FlipBit(path, 8*offset+bit))
				}
				h.history = []modelState{{}}
				for range 2 {
					h.open()
					require.Equal(t, c.expected, h.store.GetTailLoss())
					h.crash(simdisk.PowerLoss)
				}
				if _, err := Inspect(h.disk.Mount(), testDirectory); c.expected == TailLossCertain {
					require.ErrorIs(t, err, disk.ErrCorrupt)
				} else {
					require.NoError(t, err)
				}
				h.open()
				h.store.ClearTailLoss()
				synctest.Wait()
				h.restart(simdisk.PowerLoss)
				require.Equal(t, TailLossNone, h.store.GetTailLoss())
			})
		})
	}
}
