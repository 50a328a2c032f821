package snapshot

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestSetPageRecord_KeepsEveryChangeUpToTheEndOfALimitedPage(t *testing.T) {
	const position, maxSize = 20, 200
	random, page, model := rand.New(rand.NewPCG(1, 1)), &nodev1.RepairPage{IsLast: true}, map[byte]int{}
	for range 1000 {
		key, size := byte(random.IntN(100)), random.IntN(30)
		model[key] = size
		SetPageRecord(page, []byte{position}, []byte{key}, make([]byte, size))
		LimitPageSize(page, maxSize)
		actual, expected, lastKey := map[byte]int{}, maps.Clone(model), byte(position)
		for _, entry := range page.Entries {
			require.Greater(t, entry.Key[0], lastKey)
			lastKey, actual[entry.Key[0]] = entry.Key[0], len(entry.Record)
		}
		maps.DeleteFunc(expected, func(key byte, _ int) bool { return key <= position || key > lastKey && !page.IsLast })
		require.Equal(t, expected, actual)
		require.Less(t, page.SizeVT(), 2*maxSize)
	}
}
