package sim

import (
	"errors"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func (n *simNode) getDataPath(name string) string {
	identity := n.listFiles(func(path string) bool { return strings.HasSuffix(path, "/identity") })[0]
	return path.Join(path.Dir(identity.Path), name)
}

// runRecoveryWithoutLastWrite calls useFencedStores after a recovery, while the lost nodes run with new stores. The
// directory /lost on each of their disks has the fenced store, and those have the only copies of a write.
func runRecoveryWithoutLastWrite(t *testing.T, useFencedStores func(s *simulation, lost []*simNode, key []byte)) {
	runIdleCluster(t, newOptions().keepMarkers(), func(s *simulation) {
		survivors, lost, key := s.nodes[:2], s.nodes[2:], s.getKey(testedShard, "key")
		s.applyOnAny(newPut(key, "old"), s.nodes...)
		time.Sleep(time.Second)
		s.crashNodes(simdisk.ProcessCrash, survivors...)
		s.applyOnAny(newPut(key, "lost side"), lost...)
		s.crashNodes(simdisk.ProcessCrash, lost...)
		s.monitor.allowRecovery(lost...)
		for _, machine := range lost {
			require.NoError(s.t, machine.getDisk().Mount().Rename(dataDirectory, "/lost"))
		}
		s.startNodes()
		require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial)))
		s.requireLinearizableValue(key, "old", survivors...)
		s.waitUntilHealthy()
		s.monitor.allowRecovery(lost...)
		useFencedStores(s, lost, key)
	})
}

// exchangeStores exchanges the data directories of machines with their directories /lost, and leaves the nodes down.
func (s *simulation) exchangeStores(machines ...*simNode) {
	s.crashNodes(simdisk.ProcessCrash, machines...)
	for _, machine := range machines {
		fs := machine.getDisk().Mount()
		require.NoError(s.t, errors.Join(fs.Rename(dataDirectory, "/exchanged"), fs.Rename("/lost", dataDirectory), fs.Rename("/exchanged", "/lost")))
	}
}

// The fenced stores are a majority of every former membership.
func TestRecover_NeitherRunsNorReadsFencedStores(t *testing.T) {
	runRecoveryWithoutLastWrite(t, func(s *simulation, lost []*simNode, key []byte) {
		s.exchangeStores(lost...)
		stopReads := s.watchReads(key, "old", s.nodes...)
		s.startNodes()
		s.waitUntilFenced(rejoinLimit, lost...)
		stopReads()
		for _, machine := range lost {
			require.Contains(s.t, machine.requireStatus().Problem, "was declared lost by a recovery")
			stream, err := machine.getService().ReadShard(s.ctx, &nodev1.ShardRequest{ShardId: testedShard, Local: true})
			require.NoError(s.t, err)
			_, err = stream.Recv()
			require.ErrorContains(s.t, err, "the node has no open store")
		}
		s.exchangeStores(lost...)
		s.startNodes()
		s.requireLinearizableValue(key, "old", s.nodes...)
	})
}

func TestRecover_ErasesNoFencedStoreThatReturns(t *testing.T) {
	runRecoveryWithoutLastWrite(t, func(s *simulation, lost []*simNode, _ []byte) {
		s.exchangeStores(lost[0])
		s.startNodes()
		s.requireStoresAreKept(lost[0])
		require.ErrorContains(s.t, s.requireAdminClient(s.adminDialer.Dial).AcceptReplacement(s.newAdminContext(), lost[0].id), "the store is kept")
		_, err := lost[0].getService().EraseStore(s.ctx, &nodev1.EraseStoreRequest{StoreId: lost[0].requireStatus().Node.StoreId})
		require.ErrorContains(s.t, err, "only an operator may erase it")
		lost[0].restartEmpty()
	})
}

// These stores never learn of the fence.
func TestRecover_ErasesNoStoreThatItFoundDamaged(t *testing.T) {
	for _, name := range []string{"log/control", "topology", "identity"} {
		t.Run(path.Base(name), func(t *testing.T) {
			runIdleCluster(t, newOptions().keepMarkers(), func(s *simulation) {
				damaged := s.nodes[2]
				s.crashNodes(simdisk.ProcessCrash, s.nodes[2:]...)
				fs, filePath := damaged.getDisk().Mount(), damaged.getDataPath(name)
				require.NoError(s.t, errors.Join(disk.ReplaceFile(fs, filePath, nil), fs.RemoveAll(filePath+disk.CopySuffix)))
				s.monitor.allowDamage(damaged)
				s.loseMajority(s.nodes[3:]...)
				s.startNodes()
				require.NoError(s.t, s.recoverShards(s.requireAdminClient(s.adminDialer.Dial)))
				s.requireStoresAreKept(damaged)
				damaged.restartEmpty()
			})
		})
	}
}

// The volumes of a lost store return in the data directory of the store that has replaced it.
func TestRebuild_KeepsTheSubdirectoriesOfALostStore(t *testing.T) {
	runRecoveryWithoutLastWrite(t, func(s *simulation, lost []*simNode, _ []byte) {
		machine, subdirectories := lost[0], []string{"/" + datadir.LogName, "/" + datadir.TablesName}
		storeID := machine.requireStatus().Node.StoreId
		s.monitor.allowDamage(machine)
		machine.crashProcess(simdisk.ProcessCrash)
		fs := machine.getDisk().Mount()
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
