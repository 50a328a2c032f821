package disk

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestComputeDirectAlignment_ExceedsABlockOnlyIfASectorCan(t *testing.T) {
	for name, current := range map[string]struct {
		status             unix.Statx_t
		pageSize, expected int
	}{
		"reported small sector":  {unix.Statx_t{Mask: unix.STATX_DIOALIGN, Dio_offset_align: 512, Blksize: 64 << 10}, 64 << 10, 512},
		"reported large sector":  {unix.Statx_t{Mask: unix.STATX_DIOALIGN, Dio_offset_align: 16 << 10, Dio_mem_align: 512}, 4096, 16 << 10},
		"unreported, small page": {unix.Statx_t{Blksize: 128 << 10}, 4096, 4096},
		"unreported, large page": {unix.Statx_t{Blksize: 16 << 10}, 64 << 10, 16 << 10},
	} {
		require.Equal(t, current.expected, computeDirectAlignment(&current.status, current.pageSize), name)
	}
}
