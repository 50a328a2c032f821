package sim

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// runRecoveryWithoutLastWrite calls returnLostNodes after a recovery, while the lost nodes are down with the only copies of a write.
func runRecoveryWithoutLastWrite(t *testing.T, returnLostNodes func(s *simulation, lost []*simNode, key []byte)) {
	runIdleCluster(t, newOptions().keepMarkers(), func(s *simulation) {
		survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
		s.applyOnAny(newPut(key, "old"), s.nodes...)
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, survivors...)
		s.applyOnAny(newPut(key, "lost side"), lost...)
		s.crashNodes(simdisk.ProcessCrash, lost...)
		for _, machine := range survivors {
			machine.startProcess()
		}
		s.monitor.allowRecovery(lost...)
		require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial), lost...))
		s.requireLinearizableValue(key, "old", survivors...)
		returnLostNodes(s, lost, key)
	})
}

func (n *simNode) getDataPath(name string) string {
	identity := n.listFiles(func(path string) bool { return strings.HasSuffix(path, "/identity") })[0]
	return path.Join(path.Dir(identity.Path), name)
}

// The volumes of a lost store return in the data directory of the store that has replaced it.
func TestRebuild_KeepsTheSubdirectoriesOfALostStore(t *testing.T) {
	runRecoveryWithoutLastWrite(t, func(s *simulation, lost []*simNode, _ []byte) {
		machine, subdirectories := lost[0], []string{"/" + node.LogName, "/" + node.TablesName}
		fs := machine.getDisk().Mount()
		require.NoError(s.t, fs.Rename(dataDirectory, "/lost"))
		machine.startProcess()
		for _, other := range lost[1:] {
			other.restartEmpty()
		}
		s.waitUntilHealthy()

		storeID := machine.requireStatus().Node.StoreId
		s.monitor.allowDamage(machine)
		machine.crashProcess(simdisk.ProcessCrash)
		fs = machine.getDisk().Mount()
		for _, name := range subdirectories {
			require.NoError(s.t, fs.Rename(dataDirectory+name, name))
			require.NoError(s.t, fs.Rename("/lost"+name, dataDirectory+name))
		}
		listNames := func(name string) []string {
			names, err := machine.getDisk().Mount().List(dataDirectory + name)
			require.NoError(s.t, err)
			return names
		}
		logNames, tableNames := listNames(subdirectories[0]), listNames(subdirectories[1])
		machine.startProcess()
		time.Sleep(unmountedDuration)
		require.ElementsMatch(s.t, logNames, listNames(subdirectories[0]))
		require.ElementsMatch(s.t, tableNames, listNames(subdirectories[1]))
		machine.restartEmpty()
		machine.waitUntilRebuilt(storeID)
	})
}

func TestRecover_KeepsLostStoresThatReturnUnreadable(t *testing.T) {
	for _, name := range []string{"log/control", "topology", "identity"} {
		t.Run(path.Base(name), func(t *testing.T) {
			runRecoveryWithoutLastWrite(t, func(s *simulation, lost []*simNode, key []byte) {
				contents := make([][]byte, len(lost))
				exchangeContents := func() {
					for index, machine := range lost {
						fs := machine.getDisk().Mount()
						previous, err := disk.ReadBytes(fs, machine.getDataPath(name))
						require.NoError(s.t, err)
						require.NoError(s.t, disk.ReplaceFile(fs, machine.getDataPath(name), contents[index]))
						require.NoError(s.t, fs.RemoveAll(machine.getDataPath("damaged")))
						contents[index] = previous
					}
				}
				exchangeContents()
				s.startNodes()
				s.requireStoresAreKept(lost...)
				s.crashNodes(simdisk.ProcessCrash, lost...)
				exchangeContents()
				s.startNodes()
				s.requireStoresAreKept(lost...)
				requireLostSideAfterRecovery(s, key)
			})
		})
	}
}

func TestRecover_CopiesStoresThatAnEarlierReleaseHasStopped(t *testing.T) {
	runRecoveryWithoutLastWrite(t, func(s *simulation, lost []*simNode, key []byte) {
		for _, machine := range lost {
			// Format versions 2 and 3 write this file, and leave the topology unchanged.
			problem := "store 0000000000000001 of node 1 was declared lost by a recovery: corrupt data"
			require.NoError(s.t, disk.WriteFile(machine.getDisk().Mount(), machine.getDataPath("damaged"), 1, []byte(problem)))
		}
		s.startNodes()
		s.requireStoresAreKept(lost...)
		requireLostSideAfterRecovery(s, key)
	})
}
