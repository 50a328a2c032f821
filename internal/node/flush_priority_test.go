package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/memtable"
)

func TestHasSmallRecords_SeparatesBalancesFromStoredResponses(t *testing.T) {
	require.False(t, hasSmallRecords(nil))
	for valueSize, expected := range map[int]bool{200: true, 2000: false} {
		table := memtable.New()
		for index := range 1000 {
			table.Put([]byte{byte(index), byte(index >> 8)}, make([]byte, valueSize))
		}
		require.Equal(t, expected, hasSmallRecords(table), "value size %d", valueSize)
	}
}
