package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/devcluster"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// rejoinTimeout is the promised time from a restart until the node is ready.
	rejoinTimeout = 30 * time.Second
	// isolationDuration is how long a restarted node cannot catch up, which
	// gives the probes time to read from it.
	isolationDuration = 300 * time.Millisecond
	// sightingDelay exceeds the 500 ms within which peers persist a node's log position.
	sightingDelay = time.Second
	copySuffix    = ".copy"
)

// injector applies faults to a local cluster.
type injector struct {
	*observer
	cluster *devcluster.Cluster
	network *Network
	// storeIDs holds the store of each node at the last recovery, by node ID.
	storeIDs map[uint32]uint64
}

// runFault injects fault, ends it, and waits until the cluster has recovered.
func (i *injector) runFault(ctx context.Context, fault Fault) error {
	var err error
	switch fault.Kind {
	case KindPartition, KindOneWay, KindSplit:
		err = i.holdFault(ctx, fault)
	case KindPause:
		err = errors.Join(applyToNodes(fault, i.cluster.Pause), i.holdFault(ctx, fault), applyToNodes(fault, i.cluster.Resume))
	case KindFillDisk, KindFillAllDisks:
		err = i.fillDisks(ctx, fault)
	case KindWipe, KindRollBack:
		err = i.replaceDisks(ctx, fault)
	case KindFlipBits:
		err = i.flipBits(ctx, fault)
	case KindChangeReplicas:
		err = errors.Join(i.setReplicaCount(ctx, ReplicaCount-2), i.holdFault(ctx, fault), i.setReplicaCount(ctx, ReplicaCount))
	default:
		err = i.stopAndRejoin(ctx, fault)
	}
	i.network.BlockLinks(nil)
	if err != nil {
		return err
	}
	return i.checkRecovery(ctx, fault)
}

// setReplicaCount returns once every shard has that many replicas.
func (i *injector) setReplicaCount(ctx context.Context, replicaCount uint32) error {
	return i.waitUntil(ctx, checkProgress, i.recoveryTimeout, func(ctx context.Context) error {
		_, err := i.admin.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.SetReplicaCount(ctx, &adminv1.SetReplicaCountRequest{ReplicaCount: replicaCount})
		})
		if err != nil {
			return err
		}
		i.admin.WaitForTopology(ctx)
		return i.admin.WaitForMoves(ctx, func(cluster.Progress) {})
	})
}

// checkRecovery waits for a healthy cluster. A store that was replaced although
// its disk was intact, apart from tables, is a violation, because the repair may have hidden a bug.
func (i *injector) checkRecovery(ctx context.Context, fault Fault) error {
	if err := i.waitForRecovery(ctx); err != nil {
		return err
	}
	var statuses map[uint32]*nodev1.NodeStatus
	if err := i.waitUntil(ctx, checkProgress, i.recoveryTimeout, func(ctx context.Context) (err error) {
		statuses, err = i.cluster.GetStatuses(ctx)
		return err
	}); err != nil {
		return err
	}
	for nodeID, status := range statuses {
		hasLostDisk := (fault.Kind == KindWipe || fault.Kind == KindRollBack) && slices.Contains(fault.NodeIDs, nodeID)
		if expected, found := i.storeIDs[nodeID]; found && !hasLostDisk {
			var violation error
			if status.Node.StoreId != expected {
				violation = fmt.Errorf("node %d has store %016x after %v, expected %016x", nodeID, status.Node.StoreId, fault, expected)
			}
			i.results.recordResult(checkIntactDisk, violation)
		}
		i.storeIDs[nodeID] = status.Node.StoreId
	}
	return nil
}

func applyToNodes(fault Fault, action func(nodeID uint32) error) error {
	return cluster.RunAll(len(fault.NodeIDs), func(index int) error { return action(fault.NodeIDs[index]) })
}

func (i *injector) holdFault(ctx context.Context, fault Fault) error {
	i.network.BlockLinks(fault.BlockedLinks)
	if fault.Kind == KindKillMajority || fault.Kind == KindSplit {
		defer i.beginOutage()()
	}
	return i.host.SleepFor(ctx, fault.Duration)
}

func (i *injector) stopAndRejoin(ctx context.Context, fault Fault) error {
	stopNode := i.cluster.Kill
	if fault.Kind == KindTerminate {
		stopNode = i.cluster.Terminate
	}
	if err := errors.Join(applyToNodes(fault, stopNode), i.holdFault(ctx, fault)); err != nil {
		return err
	}
	return i.rejoinNodes(ctx, fault)
}

// rejoinNodes restarts stopped nodes whose disks are intact.
func (i *injector) rejoinNodes(ctx context.Context, fault Fault) error {
	// The waits start with the restart, because rejoinTimeout includes it.
	group, ctx := errgroup.WithContext(ctx)
	var hasIsolationEnded atomic.Bool
	group.Go(func() error {
		defer hasIsolationEnded.Store(true)
		return i.restartIsolated(ctx, fault)
	})
	group.Go(func() error {
		return applyToNodes(fault, func(nodeID uint32) error {
			return i.waitUntil(ctx, checkRejoin, rejoinTimeout, func(ctx context.Context) error {
				// Readiness without a link to any peer is no evidence of a rejoin.
				if !hasIsolationEnded.Load() {
					return fmt.Errorf("node %d is still isolated", nodeID)
				}
				return i.cluster.CheckReadiness(ctx, nodeID)
			})
		})
	})
	return group.Wait()
}

func (i *injector) restartIsolated(ctx context.Context, fault Fault) error {
	var allIDs []uint32
	for _, node := range i.cluster.GetNodes() {
		allIDs = append(allIDs, node.ID)
	}
	i.network.BlockLinks(slices.Concat(fault.BlockedLinks, ListLinks(fault.NodeIDs, allIDs)))
	defer i.network.BlockLinks(nil)
	return applyToNodes(fault, func(nodeID uint32) error {
		i.probes.recordRestart(nodeID)
		if err := i.cluster.Restart(nodeID); err != nil {
			return err
		}
		return i.host.SleepFor(ctx, isolationDuration)
	})
}

// replaceDisks restarts nodes on empty or older data directories, and waits
// until each has a new store.
func (i *injector) replaceDisks(ctx context.Context, fault Fault) error {
	if fault.Kind == KindRollBack {
		if err := i.copyDisks(ctx, fault); err != nil {
			return err
		}
	}
	err := applyToNodes(fault, func(nodeID uint32) error {
		directory := i.getDataDirectory(nodeID)
		if err := errors.Join(i.cluster.Kill(nodeID), os.RemoveAll(directory)); err != nil || fault.Kind == KindWipe {
			return err
		}
		return os.Rename(directory+copySuffix, directory)
	})
	if err != nil {
		return err
	}
	if err := errors.Join(i.holdFault(ctx, fault), i.restartIsolated(ctx, fault)); err != nil {
		return err
	}
	return applyToNodes(fault, func(nodeID uint32) error {
		return i.waitUntil(ctx, checkRepair, i.recoveryTimeout, func(ctx context.Context) error {
			status, err := i.cluster.GetNodeStatus(ctx, nodeID)
			if err == nil && (!status.Ready || status.Node.StoreId == i.storeIDs[nodeID]) {
				return fmt.Errorf("node %d is %v with ready=%t and store %016x, expected ready with a store other than %016x",
					nodeID, status.State, status.Ready, status.Node.StoreId, i.storeIDs[nodeID])
			}
			return err
		})
	})
}

// copyDisks copies the nodes' data directories, and lets the nodes advance beyond the copies.
func (i *injector) copyDisks(ctx context.Context, fault Fault) error {
	err := applyToNodes(fault, func(nodeID uint32) error {
		directory := i.getDataDirectory(nodeID)
		if err := i.cluster.Kill(nodeID); err != nil {
			return err
		}
		return os.CopyFS(directory+copySuffix, os.DirFS(directory))
	})
	if err != nil {
		return err
	}
	if err := i.rejoinNodes(ctx, fault); err != nil {
		return err
	}
	return i.host.SleepFor(ctx, sightingDelay)
}

func (i *injector) getDataDirectory(nodeID uint32) string {
	return i.cluster.GetNodes()[nodeID-1].DataDirectory
}
