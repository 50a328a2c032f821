package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/bench"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	replacementDelay = 10 * time.Second
	// failoverTime lets the leaderships of a killed node move before a measurement.
	failoverTime    = 2 * time.Second
	learnerInterval = 50 * time.Millisecond
	largeRecordSize = 64 << 10
	largeKeyPrefix  = "{large}/"
)

// A damage kills the target node and leaves its disk unusable.
type damage func(r *run, dataDirectory string)

func wipeDisk(r *run, dataDirectory string) {
	killNode(r, r.targetNodeID)
	requireSuccess(os.RemoveAll(dataDirectory))
}

func rollBackDisk(r *run, dataDirectory string) {
	restart := killNode(r, r.targetNodeID)
	requireSuccess(os.CopyFS(dataDirectory+".old", os.DirFS(dataDirectory)))
	restart()
	r.waitBalanced()
	r.sleepFor(failoverTime)
	wipeDisk(r, dataDirectory)
	requireSuccess(os.Rename(dataDirectory+".old", dataDirectory))
}

// corruptLog overwrites 16 sectors of each log file, because the parity of a frame repairs a single one.
func corruptLog(r *run, dataDirectory string) {
	killNode(r, r.targetNodeID)
	requireSuccess(visitFiles(filepath.Join(dataDirectory, "log"), func(file *os.File) error {
		_, err := file.WriteAt(bytes.Repeat([]byte{0xA5}, 64<<10), 8192)
		return err
	}))
}

func newRebuild(damageDisk damage) func(*run) {
	return func(r *run) {
		r.startCluster()
		r.startLoad()
		r.selectShardsNotLedBy(r.targetNodeID)
		r.runPhase(phaseBefore, r.baseline)
		storeID := r.getNodeStatus(r.targetNodeID).Node.StoreId
		r.beginPhase("damage")
		damageDisk(r, r.getTargetNode().DataDirectory)
		r.sleepFor(failoverTime)
		initialBytes := sumReceivedBytes(r.collectStatus())
		r.beginPhase(phaseFault)
		requireSuccess(r.nodes.Restart(r.targetNodeID))
		r.measureRebuild(initialBytes)
		r.beginPhase(phaseRecovery)
		r.waitBalanced()
		r.addCondition("store_replaced", r.getNodeStatus(r.targetNodeID).Node.StoreId != storeID)
		r.finishLoad()
		r.addRebuildTargets()
	}
}

func sumReceivedBytes(status *cluster.Status) (total uint64) {
	for _, node := range status.Nodes {
		total += node.Counters["snapshot_received_bytes"]
	}
	return total
}

// measureRebuild waits until all replicas are voters again. The transfer rate
// excludes the time that the controller needs before and after the snapshots.
func (r *run) measureRebuild(initialBytes uint64) {
	firstByteAt, lastByteAt, receivedBytes := time.Now(), time.Now(), initialBytes
	seconds := r.waitUntil("the cluster is healthy", statusInterval, func() bool {
		polledAt, status := time.Now(), r.collectStatus()
		if total := sumReceivedBytes(status); total > receivedBytes {
			receivedBytes, lastByteAt = total, time.Now()
		} else if receivedBytes == initialBytes {
			firstByteAt = polledAt
		}
		return receivedBytes > initialBytes && status.Healthy
	})
	transferredBytes := float64(receivedBytes - initialBytes)
	r.addFigure("rebuild_seconds", seconds)
	r.addFigure("snapshot_bytes", transferredBytes)
	r.addFigure("overall_mb_per_second", transferredBytes/bytesPerMB/seconds)
	r.addLowerTarget("transfer_mb_per_second", transferredBytes/bytesPerMB/lastByteAt.Sub(firstByteAt).Seconds(), 400)
}

func (r *run) addRebuildTargets() {
	r.addFigure("snapshot_count", r.getCounter(phaseFault, "snapshots_installed"))
	r.addFigure("leadership_transfers", r.getCounter(phaseFault, "leadership_transfers"))
	r.addFigure("write_max_ms", r.Load.GetPhase(phaseFault).WriteLatency.Max)
	r.addSubsetTarget(1.5)
	r.addUpperTarget("elections", r.getCounter(phaseFault, "elections"), 0)
	r.addUpperTarget("error_count", r.countErrors(), 0)
}

func runDeadNode(r *run) {
	r.startCluster("--replacement-delay", replacementDelay.String())
	r.startLoad()
	r.selectShardsNotLedBy(r.targetNodeID)
	r.runPhase(phaseBefore, r.baseline)
	r.beginPhase("damage")
	killNode(r, r.targetNodeID)
	start := time.Now()
	r.sleepFor(failoverTime)
	r.beginPhase(phaseFault)
	r.waitHealthy()
	r.addFigure("replaced_seconds", time.Since(start).Seconds())
	r.finishLoad()
	r.addFigure("snapshot_bytes", r.getCounter(phaseFault, "snapshot_received_bytes"))
	r.addSubsetTarget(1.5)
	r.addUpperTarget("error_count", r.countErrors(), 0)
}

// runLargeShard removes one follower of the large shard. The controller adds it
// again, and the leader sends it a snapshot.
func runLargeShard(r *run) {
	r.startCluster()
	large := keyspace.GetShard(keyspace.GetSlot([]byte(largeKeyPrefix)), r.connection.ShardCount)
	requireSuccess(fillLargeShard(r.ctx, r.connection.Setup, r.shardMiB<<20/largeRecordSize))
	r.startLoad()
	r.selectSubset(func(shard uint32, _ []uint32) bool { return shard != large })
	r.waitBalanced()

	placement := r.connection.Routing.Shards[large-1].NodeIds
	getLeaderStatus := func() *nodev1.ReplicaStatus {
		replicas := r.getNodeStatus(placement[0]).Replicas
		return replicas[slices.IndexFunc(replicas, func(replica *nodev1.ReplicaStatus) bool { return replica.ShardId == large })]
	}
	getVersion := func() uint64 { return getLeaderStatus().Membership.Version }
	// The fill needs only a majority, so the others may still be receiving snapshots.
	filledIndex := getLeaderStatus().LastIndex
	r.waitUntil("every replica has the large shard", statusInterval, func() bool {
		status := getLeaderStatus()
		return status.IsLeader && slices.Min(status.MatchIndexes) >= filledIndex
	})
	r.runPhase(phaseBefore, r.baseline)

	connections := cluster.NewConnections(r.nodes.GetDialer().Dial)
	defer connections.Close()
	initialBytes := sumReceivedBytes(r.collectStatus())
	r.beginPhase("removal")
	removed := requireValue(connections.GetNode(r.nodes.GetEndpoints()[placement[0]-1]).ChangeMembership(r.ctx, &nodev1.ChangeMembershipRequest{
		ShardId: large, ExpectedVersion: getVersion(), Action: nodev1.ChangeMembershipRequest_ACTION_REMOVE, NodeId: placement[len(placement)-1],
	}))
	r.addFigure("detection_seconds", r.waitUntil("the learner is added", learnerInterval, func() bool { return getVersion() > removed.Version }))
	r.beginPhase(phaseFault)
	r.measureRebuild(initialBytes)
	r.finishLoad()
	r.addRebuildTargets()
}

func fillLargeShard(ctx context.Context, driver bench.Driver, recordCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	for index := 0; index < recordCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			put := &onelogv1.Operation{Type: request.Put, Key: fmt.Appendf(nil, "%s%09d", largeKeyPrefix, index), Value: make([]byte, largeRecordSize)}
			rand.Read(put.Value)
			ctx, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			responses := make(chan *onelogv1.Response, 1)
			bench.SubmitUntilAdmitted(ctx, driver, &onelogv1.Request{Operations: []*onelogv1.Operation{put}}, func(response *onelogv1.Response) { responses <- response })
			if response := <-responses; response.Outcome != request.Applied {
				return fmt.Errorf("put %s: %s", put.Key, response.Error.GetMessage())
			}
			return nil
		})
	}
	return group.Wait()
}
