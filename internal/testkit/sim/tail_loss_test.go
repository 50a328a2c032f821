package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// eraseTrailer takes the parity from the log frame of a flip, which must have one block.
func eraseTrailer(t testing.TB, device *simdisk.Disk, flip flippedBit) {
	const trailerSize = 528
	file, err := device.Mount().OpenReadWrite(flip.path, "")
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, trailerSize), (flip.bitIndex/8/disk.BlockSize+1)*disk.BlockSize-trailerSize)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// damageLastFrames is flipBitsInLastFrames for frames that their parity cannot restore.
func (s *simulation) damageLastFrames(key []byte, mode simdisk.CrashMode, bitCount int, holders, damaged []*simNode) string {
	value, flips := s.flipBitsInLastFrames(key, mode, bitCount, holders, damaged)
	for _, machine := range damaged {
		eraseTrailer(s.t, machine.getDisk(), flips[machine])
	}
	return value
}

// flipBitsInLastFrames commits a put on holders alone, crashes them, and flips bitCount bits of its frame on the
// damaged ones. It repeats that until the frame is their last, and returns the value.
func (s *simulation) flipBitsInLastFrames(key []byte, mode simdisk.CrashMode, bitCount int, holders, damaged []*simNode) (string, map[*simNode]flippedBit) {
	s.stopWorkload()
	for attempt := range 40 {
		s.waitUntilHealthy()
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, slices.DeleteFunc(slices.Clone(s.nodes), func(n *simNode) bool { return slices.Contains(holders, n) })...)
		s.applyOnAny(newGet(key, linearizable), holders...)
		time.Sleep(time.Second + time.Duration(attempt)*37*time.Millisecond)
		value := fmt.Sprintf("the value of attempt %02d, in the last frame", attempt)
		s.applyOnAny(newPut(key, value), holders...)
		s.crashNodes(mode, holders...)
		isLast, flips := true, map[*simNode]flippedBit{}
		for _, machine := range damaged {
			flip := machine.flipBitInValue(isLogFile, value)[0]
			require.NoError(s.t, machine.getDisk().FlipBit(flip.path, flip.bitIndex+9))
			clone := machine.getDisk().Clone()
			eraseTrailer(s.t, clone, flip)
			report, err := logstore.Inspect(clone.Mount(), dataDirectory+"/log")
			isLast, flips[machine] = isLast && err == nil && strings.Contains(fmt.Sprint(report.Warnings), "final frame"), flip
		}
		for _, machine := range damaged {
			if flip := flips[machine]; !isLast {
				require.NoError(s.t, machine.getDisk().FlipBit(flip.path, flip.bitIndex))
			}
			if flip := flips[machine]; !isLast || bitCount == 1 {
				require.NoError(s.t, machine.getDisk().FlipBit(flip.path, flip.bitIndex+9))
			}
		}
		if isLast {
			return value, flips
		}
		s.startNodes()
	}
	require.FailNow(s.t, "the put was never in the last frame")
	return "", nil
}

func TestDamagedLastFrames_OfTwoHoldersLoseNoWrite(t *testing.T) {
	for _, mode := range []simdisk.CrashMode{simdisk.ProcessCrash, simdisk.PowerLoss} {
		t.Run(mode.String(), func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				key, outdated := s.getKey(testedShard, "key"), s.nodes[1:]
				value := s.damageLastFrames(key, mode, 2, s.nodes[:3], s.nodes[1:3])
				s.monitor.allowDamage(s.nodes[1])
				s.monitor.allowDamage(s.nodes[2])
				// The first start erases the frames, so the second has only the control files.
				for round := range 2 {
					if round > 0 {
						s.crashNodes(simdisk.PowerLoss, s.nodes[1:3]...)
					}
					for _, machine := range outdated {
						machine.startProcess()
					}
					time.Sleep(3 * time.Second)
					s.requireRefusal(key, outdated...)
				}
				require.Contains(s.t, findReplica(s.nodes[1].requireStatus(), testedShard).WaitReason, "nodes [3] do not count")
				s.startNodes()
				require.Equal(s.t, value, s.readValue(key))
			})
		})
	}
}

func TestDamagedLastFrame_OfOneHolderNeedsNoOperatorWithOneNodeMissing(t *testing.T) {
	runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
		key := s.getKey(testedShard, "key")
		value := s.damageLastFrames(key, simdisk.PowerLoss, 1, s.nodes[:3], s.nodes[2:3])
		s.monitor.allowDamage(s.nodes[2])
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		for _, machine := range s.nodes[1:] {
			machine.startProcess()
		}
		require.Equal(s.t, value, s.readValue(key))
	})
}

func TestDamagedLastFrame_OfTheOnlyReplicaNeedsAnOperator(t *testing.T) {
	// A marker reveals any damage, and the checksum reveals one bit.
	for mode, bitCount := range map[simdisk.CrashMode]int{simdisk.ProcessCrash: 2, simdisk.PowerLoss: 1} {
		t.Run(mode.String(), func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = 1, 1
			runScenario(t, options, func(s *simulation, machine *simNode, _ []*simNode) {
				key, earlierKey := s.getKey(testedShard, "key"), s.getKey(testedShard, "earlier")
				s.applyRequest(newPut(earlierKey, "earlier"))
				s.damageLastFrames(key, mode, bitCount, s.nodes, s.nodes)
				machine.startProcess()
				time.Sleep(3 * time.Second)
				s.requireRefusal(key, machine)
				require.Contains(s.t, findReplica(machine.requireStatus(), testedShard).WaitReason, "has lost synced frames")
				s.trustDisks(machine)
				require.Equal(s.t, "earlier", s.readValue(earlierKey))
				time.Sleep(time.Second)
				s.crashNodes(simdisk.PowerLoss, machine)
				machine.startProcess()
				require.Equal(s.t, "earlier", s.readValue(earlierKey))
			})
		})
	}
}

func TestRecover_ServesFromSurvivorsWithDamagedLastFrames(t *testing.T) {
	for _, survivorCount := range []int{1, 2} {
		t.Run(fmt.Sprint(survivorCount), func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, _ *simNode, _ []*simNode) {
				key, earlierKey := s.getKey(testedShard, "key"), s.getKey(testedShard, "earlier")
				survivors, lost := s.nodes[:survivorCount], s.nodes[survivorCount:]
				s.applyRequest(newPut(earlierKey, "earlier"))
				s.damageLastFrames(key, simdisk.ProcessCrash, 1, s.nodes[:3], survivors)
				s.loseMajority(lost...)
				for _, machine := range survivors {
					s.monitor.allowDamage(machine)
					machine.startProcess()
				}
				time.Sleep(5 * time.Second)
				require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
				require.Equal(s.t, "earlier", s.readValue(earlierKey))
				s.startNodes()
			})
		})
	}
}

func TestDamagedLastFrames_OfAllHoldersAreRestoredAfterAReboot(t *testing.T) {
	for _, nodeCount := range []int{1, 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			options := newOptions()
			options.nodeCount, options.replicaCount = nodeCount, nodeCount
			runScenario(t, options, func(s *simulation, _ *simNode, _ []*simNode) {
				key, holders := s.getKey(testedShard, "key"), s.nodes[:nodeCount/2+1]
				value, _ := s.flipBitsInLastFrames(key, simdisk.PowerLoss, 2, holders, holders)
				s.startNodes()
				require.Equal(s.t, value, s.readValue(key))
			})
		})
	}
}
