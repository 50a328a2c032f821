package sim

import (
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestTrustDisks_BeginsAHistoryAsARecoveryDoes(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		key, holdKey := s.getKey(testedShard, "key"), s.getKey(testedShard, "hold")
		hold := newPut(holdKey, "held")
		hold.Operations[0].TtlMs = 40_000
		require.Nil(s.t, request.SetOnExpiry(hold.Operations[0], []*onelogv1.Operation{{Type: request.Put, Key: holdKey, Value: []byte("refunded")}}))
		s.applyRequest(hold)
		time.Sleep(time.Second)
		oldDisks := []*simdisk.Disk{s.nodes[0].getDisk().Clone(), s.nodes[1].getDisk().Clone()}
		// The third node stores the positions of a boot that the old disks lack.
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.startNodes()
		s.applyRequest(newPut(holdKey, "captured"))
		time.Sleep(time.Second)
		lostVersion := s.applyRequest(newPut(key, "lost")).Results[0].Version

		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.monitor.allowRecovery(s.nodes...)
		for index, oldDisk := range oldDisks {
			s.nodes[index].replaceDisk(oldDisk)
			s.nodes[index].startProcess()
		}
		time.Sleep(3 * time.Second)
		require.NoError(s.t, s.trustDisksUntilLed(append(s.listDataShards(), keyspace.MetadataShard)...))
		require.Greater(s.t, s.applyRequest(newPut(key, "new")).Results[0].Version, lostVersion)
		// The missing node has seen later positions of the trusted stores, which have the only copies of the new write.
		s.nodes[2].startProcess()
		time.Sleep(10 * time.Second)
		for _, machine := range s.nodes[:2] {
			require.Equal(s.t, nodev1.NodeStatus_STATE_ACTIVE, machine.requireStatus().State)
		}
		s.nodes[2].loseDisk()
		s.nodes[2].startProcess()
		s.waitUntilHealthy()
		require.Equal(s.t, "new", s.readValue(key))
		historyNumber := s.getHistoryNumber(testedShard)
		require.NotZero(s.t, historyNumber)

		// A replay of the log has the same result.
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.startNodes()
		time.Sleep(time.Minute)
		require.Equal(s.t, "held", s.readValue(holdKey))
		require.Equal(s.t, historyNumber, s.getHistoryNumber(testedShard))
		s.applyRequest(newRequest(&onelogv1.Operation{Type: request.Resume, Key: holdKey}))
		require.Equal(s.t, "refunded", s.readValue(holdKey))
	})
}

// Before format version 6, the replica with the lost entries has the history number of the others.
func TestWriteSnapshot_RefusesAReplicaWithAnotherTermAtThePosition(t *testing.T) {
	options := newOptions()
	directory := options.shareArchive()
	runIdleCluster(t, options, func(s *simulation) {
		run := s.startArchive(directory, backup.ArchiveOptions{})
		point, cut, err := directory.FindCut(s.ctx, run.waitForPoint(maxPointAge))
		require.NoError(s.t, err)
		run.stop()
		client := nodev1.NewArchiveClient(s.requireAdminClient(s.adminDialer.Dial).GetConnection(s.nodes[0].getClientAddress()))
		writeSnapshot := func(position *nodev1.CutPosition) error {
			stream, err := client.WriteSnapshot(s.ctx, &nodev1.WriteSnapshotRequest{
				Location: directory.Path, ArchiveId: point.ArchiveID, FirstSegment: point.LastSegment + 1, Position: position,
			})
			for err == nil {
				_, err = stream.Recv()
			}
			return err
		}
		position := cut.Positions[testedShard]
		require.ErrorIs(s.t, writeSnapshot(position), io.EOF)
		position.Term += 1 << 20
		require.ErrorContains(s.t, writeSnapshot(position), "lacks the entry")
	})
}

// The trust loses nothing, and only the node that it has missed sees the positions that the old disk lacks.
func TestTrustDisks_ExcusesNoLaterRollback(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		trusted, other, key := s.nodes[0], s.nodes[1], s.getKey(testedShard, "key")
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.monitor.allowRecovery(s.nodes...)
		trusted.startProcess()
		other.startProcess()
		time.Sleep(3 * time.Second)
		require.NoError(s.t, s.trustDisksUntilLed(append(s.listDataShards(), keyspace.MetadataShard)...))
		s.startNodes()
		s.waitUntilHealthy()
		time.Sleep(time.Second)

		storeID := trusted.requireStatus().Node.StoreId
		s.crashNodes(simdisk.ProcessCrash, trusted, other)
		oldDisk := trusted.getDisk().Clone()
		trusted.startProcess()
		s.applyRequest(newPut(key, "later"))
		time.Sleep(time.Second)
		s.crashNodes(simdisk.PowerLoss, trusted)
		trusted.replaceDisk(oldDisk)
		trusted.startProcess()
		time.Sleep(5 * time.Second)
		require.Equal(s.t, nodev1.NodeStatus_STATE_DAMAGED, trusted.requireStatus().State)
		other.startProcess()
		s.waitUntilHealthy()
		require.NotEqual(s.t, storeID, trusted.requireStatus().Node.StoreId)
		require.Equal(s.t, "later", s.readValue(key))
	})
}

// The missing node first presents its sightings of the later stores, which prove nothing about the trusted ones.
func TestTrustDisks_KeepsFormerStoresWhenTheMissingNodeReturns(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		trusted, missing, key := s.nodes[:2], s.nodes[2], s.getKey(testedShard, "key")
		oldDisks := []*simdisk.Disk{trusted[0].getDisk().Clone(), trusted[1].getDisk().Clone()}
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.startNodes()
		s.applyRequest(newPut(key, "lost"))
		time.Sleep(time.Second)
		s.monitor.allowRecovery(s.nodes...)
		for _, machine := range trusted {
			machine.loseDisk()
			machine.startProcess()
			s.waitUntilHealthy()
		}

		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		s.monitor.allowRecovery(s.nodes...)
		for index, machine := range trusted {
			machine.replaceDisk(oldDisks[index])
			machine.startProcess()
		}
		time.Sleep(3 * time.Second)
		require.NoError(s.t, s.trustDisksUntilLed(append(s.listDataShards(), keyspace.MetadataShard)...))
		s.applyRequest(newPut(key, "new"))
		// The connection of its first attempt lasts for a round trip, unless a trusted node dials before it.
		s.fabric.SetLatency(10*time.Millisecond, 12*time.Millisecond)
		for range 6 {
			s.crashNodes(simdisk.ProcessCrash, missing)
			time.Sleep(1300 * time.Millisecond)
			missing.startProcess()
			time.Sleep(3 * time.Second)
		}
		for _, machine := range trusted {
			require.Equal(s.t, nodev1.NodeStatus_STATE_ACTIVE, machine.requireStatus().State)
		}
		// Its newer topology has revoked their replicas, which serve nevertheless.
		s.replaceMachines(missing)
		s.waitUntilHealthy()
		require.Equal(s.t, "new", s.readValue(key))
	})
}

// A witness returns with the disk that its trusted copy had replaced. That has the same store ID, and has seen the lost positions.
func TestTrustDisks_TakesNoProofFromTheAbandonedDiskOfAWitness(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runIdleCluster(t, options, func(s *simulation) {
		s.createWorkload()
		trusted, witness, key := s.nodes[0], s.nodes[1], s.getKey(testedShard, "key")
		oldDisks := []*simdisk.Disk{trusted.getDisk().Clone(), witness.getDisk().Clone()}
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.startNodes()
		s.applyRequest(newPut(key, "lost"))
		time.Sleep(2 * time.Second)
		s.crashNodes(simdisk.PowerLoss, s.nodes...)
		abandonedDisk := witness.getDisk().Clone()
		s.monitor.allowRecovery(s.nodes...)
		for index, oldDisk := range oldDisks {
			s.nodes[index].replaceDisk(oldDisk)
			s.nodes[index].startProcess()
		}
		time.Sleep(3 * time.Second)
		require.NoError(s.t, s.trustDisksUntilLed(append(s.listDataShards(), keyspace.MetadataShard)...))
		s.applyRequest(newPut(key, "new"))

		s.crashNodes(simdisk.PowerLoss, witness)
		s.monitor.allowRecovery(witness)
		witness.replaceDisk(abandonedDisk)
		witness.startProcess()
		time.Sleep(5 * time.Second)
		require.Equal(s.t, nodev1.NodeStatus_STATE_ACTIVE, trusted.requireStatus().State)
		require.Equal(s.t, nodev1.NodeStatus_STATE_DAMAGED, witness.requireStatus().State)
		s.replaceMachines(s.nodes[1:]...)
		_, err := s.recoverWithOptions(recovery.SourceOptions{})
		require.NoError(s.t, err)
		s.waitUntilHealthy()
		require.Equal(s.t, "new", s.readValue(key))
	})
}

// A trusted plan can be older than the topology of a returning node, which has a higher version and the previous format version.
func TestSetTopology_NeverLowersTheFormatVersion(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runIdleCluster(t, options, func(s *simulation) {
		loadTopology := func() *nodev1.Topology {
			topology, err := s.nodes[0].getService().GetTopology(s.ctx, &nodev1.Empty{})
			require.NoError(s.t, err)
			return topology
		}
		newer := loadTopology().CloneVT()
		require.Equal(s.t, format.CurrentVersion, newer.FormatVersion)
		newer.Version++
		newer.FormatVersion, newer.ReservedFormatVersion = format.PreviousVersion, format.PreviousVersion
		_, err := s.nodes[0].getService().SetTopology(s.ctx, newer)
		require.NoError(s.t, err)
		s.crashNodes(simdisk.ProcessCrash, s.nodes...)
		s.startNodes()
		s.waitUntilHealthy()
		require.GreaterOrEqual(s.t, loadTopology().Version, newer.Version)
		require.Equal(s.t, format.CurrentVersion, loadTopology().FormatVersion)
	})
}

// restartWithNewerTopology gives returning a higher topology version than the node whose format has risen, as after trust-disks with an old plan.
func (s *simulation) restartWithNewerTopology(trusted *simNode, returning ...*simNode) (topologyVersion uint64) {
	newer, err := trusted.getService().GetTopology(s.ctx, &nodev1.Empty{})
	require.NoError(s.t, err)
	newer = newer.CloneVT()
	newer.Version += 10
	newer.FormatVersion, newer.ReservedFormatVersion = format.PreviousVersion, format.PreviousVersion
	s.crashNodes(simdisk.ProcessCrash, s.getOtherNodes(trusted)...)
	for _, machine := range returning {
		directory, lock, err := datadir.Open(machine.getDisk().Mount(), dataDirectory, slog.New(slog.DiscardHandler))
		require.NoError(s.t, err)
		require.NoError(s.t, directory.WriteTopology(newer))
		require.NoError(s.t, lock.Close())
		machine.startProcess()
	}
	time.Sleep(10 * time.Second)
	return newer.Version
}

func (s *simulation) requireCurrentFormat(machines []*simNode, topologyVersions ...uint64) {
	for _, machine := range machines {
		topology, err := machine.getService().GetTopology(s.ctx, &nodev1.Empty{})
		require.NoError(s.t, err)
		require.Contains(s.t, topologyVersions, topology.Version)
		require.Equal(s.t, format.CurrentVersion, topology.FormatVersion)
	}
}

func TestFormatVersion_SpreadsFromAnOlderTopology(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 3, 3
	runIdleCluster(t, options, func(s *simulation) {
		version := s.restartWithNewerTopology(s.nodes[0], s.nodes[1:]...)
		// A controller that has stored its plan before the crash continues it with the next version.
		s.requireCurrentFormat(s.nodes, version, version+1)
	})
}

// Two of five nodes elect no controller, whose next topology would also raise the format version.
func TestFormatVersion_SpreadsWithoutAController(t *testing.T) {
	options := newOptions()
	options.nodeCount, options.replicaCount = 5, 5
	runIdleCluster(t, options, func(s *simulation) {
		version := s.restartWithNewerTopology(s.nodes[0], s.nodes[1])
		s.requireCurrentFormat(s.nodes[:2], version)
		s.startNodes()
	})
}
