package sim

import (
	"bytes"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// lostWritePatterns match the names of the tables, and of each file that a node overwrites or appends to.
var lostWritePatterns = []string{"*.sst", "*.segment", "control", "POSITIONS", "MANIFEST-*", "clock-leads", "cluster-time"}

// loseWrites restores the previous content of a random range, or of the whole, of up to maxFileCount files whose names match pattern.
func (n *simNode) loseWrites(random *rand.Rand, pattern string, maxFileCount int) (fileCount int) {
	device := n.getDisk()
	device.KeepOverwrittenSectors()
	files := slices.DeleteFunc(device.ListFiles(), func(file simdisk.FileSize) bool {
		isMatch, _ := path.Match(pattern, path.Base(file.Path))
		return !isMatch || file.Size == 0
	})
	for _, index := range random.Perm(len(files))[:min(len(files), maxFileCount)] {
		file := files[index]
		start := pickOne(random, 0, random.Int64N(file.Size)/disk.BlockSize*disk.BlockSize)
		end := pickOne(random, file.Size, start+disk.BlockSize)
		n.simulation.logEvent("lose the writes to bytes %d to %d of %s on %s: error %v", start, end, file.Path, n.host, device.LoseWrites(file.Path, start, end))
		fileCount++
	}
	return fileCount
}

func (i *injection) loseRandomWrites() {
	i.target.getDisk().KeepOverwrittenSectors()
	time.Sleep(i.duration)
	if i.monitor.reserveDamage(i.target) {
		i.target.crashProcess(i.drawCrashMode())
		i.target.loseWrites(i.random, pickOne(i.random, lostWritePatterns...), 1+i.random.IntN(2))
		i.target.startProcess()
	}
}

func TestLostWrites_OfOneDiskChangeNoAnswer(t *testing.T) {
	for patternIndex, pattern := range lostWritePatterns {
		t.Run(strings.Trim(pattern, "*.-"), func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 3, 3
			random := rand.New(rand.NewPCG(options.seed, uint64(patternIndex)))
			runSimulation(t, options, func(s *simulation) {
				for _, machine := range s.nodes {
					machine.getDisk().KeepOverwrittenSectors()
				}
				// The log has reused its segments by then.
				time.Sleep(5 * time.Second)
				for index, mode := range []simdisk.CrashMode{simdisk.ProcessCrash, simdisk.PowerLoss} {
					target := s.nodes[index]
					s.monitor.allowDamage(target)
					target.crashProcess(mode)
					require.Positive(s.t, target.loseWrites(random, pattern, 2))
					target.startProcess()
					time.Sleep(2 * time.Second)
					s.scrubUntilRepaired()
					s.waitUntilHealthy()
				}
			})
		})
	}
}

// readTables returns the stored content of the node's live and obsolete tables by path.
func (n *simNode) readTables() map[string][]byte {
	contents, copied := map[string][]byte{}, n.getDisk().Clone()
	for _, file := range copied.ListFiles() {
		if strings.HasSuffix(file.Path, ".sst") && !isStagedFile(file.Path) {
			content, err := disk.ReadBytes(copied.Mount(), file.Path)
			require.NoError(n.simulation.t, err)
			contents[file.Path] = content
		}
	}
	return contents
}

// A purge rewrites a shard with one record to a table of the same size, and the file system may give that the blocks of the earlier one.
func TestLostWrite_OverAFreedTableChangesNoAnswer(t *testing.T) {
	const interval = 10 * time.Second
	options := newOptions()
	options.nodeCount, options.replicaCount, options.shardCount, options.purgeInterval = 3, 3, 1, interval
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		target, key := s.nodes[0], s.getKey(testedShard, "balance")
		var paths []string
		var contents [][]byte
		for _, balance := range []string{"the earlier balance", "the current balance"} {
			s.applyRequest(newPut(key, balance))
			s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Erase, Key: s.getKey(testedShard, "other")}))
			time.Sleep(2*interval + copyTime)
			for path, content := range target.readTables() {
				if bytes.Contains(engine.RemoveSalt(path, bytes.Clone(content)), []byte(balance)) {
					paths, contents = append(paths, path), append(contents, content)
				}
			}
		}
		require.Len(s.t, contents, 2)
		require.Len(s.t, contents[1], len(contents[0]))
		s.monitor.allowDamage(target)
		target.crashProcess(simdisk.PowerLoss)
		require.NoError(s.t, disk.ReplaceFile(target.getDisk().Mount(), paths[1], contents[0]))
		target.startProcess()
		s.scrubUntilRepaired()
		require.Equal(s.t, "the current balance", s.readValue(key))
	})
}
