package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
)

// flipBits restarts each node in turn with a flipped bit in a table, each in another shard while
// there is one. It then has every replica read, and waits until all are readable and equal.
func (i *injector) flipBits(ctx context.Context, fault Fault) error {
	shardCount := uint32(len(i.admin.GetTopology().Shards) - 1)
	flippedPaths := map[uint32]string{}
	for _, nodeID := range fault.NodeIDs {
		if err := i.cluster.Kill(nodeID); err != nil {
			return err
		}
		directory := filepath.Join(i.getDataDirectory(nodeID), datadir.TablesName)
		if err := errors.Join(flipBitInTable(directory, shardCount, flippedPaths), i.rejoinNodes(ctx, Fault{NodeIDs: []uint32{nodeID}})); err != nil {
			return err
		}
	}
	return i.waitUntil(ctx, checkTableRepair, i.recoveryTimeout, func(ctx context.Context) error {
		verifications, err := i.admin.VerifyShards(ctx, slices.Sorted(maps.Keys(flippedPaths)), func(int, int) {})
		for _, verification := range verifications {
			if verification.Verdict == cluster.VerdictDivergent {
				i.results.recordResult(checkEquality, fmt.Errorf("replicas differ: %+v", verification))
			}
			if verification.Verdict != cluster.VerdictConsistent {
				err = fmt.Errorf("%s is not repaired: %+v", flippedPaths[verification.ShardID], verification)
			}
		}
		return err
	})
}

// flipBitInTable damages the first block of the largest table whose shard is not yet in flippedPaths, and adds it.
func flipBitInTable(directory string, shardCount uint32, flippedPaths map[uint32]string) error {
	report, err := engine.Inspect(disk.NewOS(), directory)
	if err != nil {
		return err
	}
	getShard := func(slot uint16) uint32 {
		if slot == keyspace.MetadataSlot {
			return keyspace.MetadataShard
		}
		return keyspace.GetShard(slot, shardCount)
	}
	tables := slices.DeleteFunc(report.Tables, func(table engine.TableReport) bool {
		return flippedPaths[getShard(table.FirstSlot)] != "" || getShard(table.FirstSlot) != getShard(table.LastSlot)
	})
	if len(tables) == 0 {
		return nil
	}
	table := slices.MaxFunc(tables, func(a, b engine.TableReport) int { return int(a.SizeBytes) - int(b.SizeBytes) })
	path := filepath.Join(directory, table.File)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[0] ^= 1
	flippedPaths[getShard(table.FirstSlot)] = path
	return os.WriteFile(path, data, 0o600)
}
