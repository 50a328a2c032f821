package manual_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/keyspace"
)

func TestProtocolPage_HasCorrectSlotVectors(t *testing.T) {
	page := readFile(t, repository, "docs/reference/framed-protocol.md")
	rows := regexp.MustCompile("(?m)^\\| `([^`]+)` \\| `[^`]+` \\| `.*$").FindAllStringSubmatch(page, -1)
	require.Len(t, rows, 9)
	for _, row := range rows {
		key := []byte(row[1])
		partitionKey, slot := keyspace.GetPartitionKey(key), keyspace.GetSlot(key)
		hash, shard := xxhash.Sum64(partitionKey), keyspace.GetShard(slot, 1500)
		require.Equal(t, fmt.Sprintf("| `%s` | `%s` | `%016x` | %d | %d |", key, partitionKey, hash, slot, shard), row[0])
		// These are the page's formulas.
		require.EqualValues(t, hash%65535, slot)
		require.EqualValues(t, hash%65535*1500/65535+1, shard)
	}
}
