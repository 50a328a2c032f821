package sim

import (
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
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
