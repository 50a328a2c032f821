package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/disk"
	"github.com/dorellpay/onelog/internal/engine"
	"github.com/dorellpay/onelog/internal/logstore"
	"github.com/dorellpay/onelog/internal/network"
)

// The defaults suit a production node.
const (
	DefaultMemoryBudget       = 4 << 30
	DefaultLogSegmentSize     = logstore.DefaultSegmentSize
	DefaultLogReplayBudget    = logstore.DefaultReplayBudget
	DefaultLogRetentionBudget = logstore.DefaultRetentionBudget
	DefaultSnapshotRate       = 256 << 20

	minimumSize    = 4 << 10
	maxWorkerCount = 64
)

// Config configures a Node.
type Config struct {
	FS disk.FS
	// Network carries the peer protocol.
	Network  network.Network
	Clock    clock.Clock
	Logger   *slog.Logger
	Registry prometheus.Registerer
	// Dial connects to another node's client address.
	Dial func(address string) (*grpc.ClientConn, error)

	DataDirectory, ClusterName, Zone string
	PeerListenAddress                string
	// The addresses that other nodes and clients use.
	ClientAddress, PeerAddress, HTTPAddress string

	// The sizes are in bytes, SnapshotRate in bytes per second. 0 selects the default.
	MemoryBudget, MemtableBudget                        int64
	LogSegmentSize, LogReplayBudget, LogRetentionBudget int64
	SnapshotRate                                        int64
	WorkerCount                                         int

	// MaxCyclePause lets a busy worker hold its output during a sync and pause
	// between cycles, so that each cycle carries more. With 45 nodes on 32 cores,
	// holding raises saturation by an eighth and a pause of 8 ms by about a third.
	// It is off by default, because with cores to spare holding adds 60% to the
	// median latency. Set it when nodes compete for cores. See journal/group-commit.md.
	MaxCyclePause time.Duration
	// SpareSyncDelay lets the replicas that a majority does not need sync less
	// often. 10 ms saves 30 to 40% of the log's padding. It is off by default,
	// because a commit then waits for the slowest of three disks rather than the
	// third of five. Set it when wear matters more than a millisecond. See
	// journal/group-commit.md.
	SpareSyncDelay time.Duration

	// HoldFlush, if not nil, keeps a shard from flushing while it returns true.
	// Only fault tests set it.
	HoldFlush func(shard uint32) bool
	// EngineTuning replaces the default tuning unless it is zero. Only tests set it.
	EngineTuning engine.Tuning
}

// resolveDefaults fills the unset sizes so that they fit the ones that are set.
func (c *Config) resolveDefaults() error {
	c.MemoryBudget = cmp.Or(c.MemoryBudget, DefaultMemoryBudget)
	c.MemtableBudget = cmp.Or(c.MemtableBudget, c.MemoryBudget/5)
	c.LogRetentionBudget = cmp.Or(c.LogRetentionBudget, max(DefaultLogRetentionBudget, c.LogReplayBudget))
	c.LogReplayBudget = cmp.Or(c.LogReplayBudget, min(DefaultLogReplayBudget, c.LogRetentionBudget))
	c.LogSegmentSize = cmp.Or(c.LogSegmentSize, max(min(DefaultLogSegmentSize, c.LogReplayBudget/8), minimumSize))
	c.SnapshotRate = cmp.Or(c.SnapshotRate, DefaultSnapshotRate)
	c.WorkerCount = cmp.Or(c.WorkerCount, min(max(runtime.GOMAXPROCS(0)/2, 1), 8))

	for _, setting := range []struct {
		name  string
		value int64
	}{
		{"memory-budget", c.MemoryBudget}, {"memtable-budget", c.MemtableBudget}, {"log-segment-size", c.LogSegmentSize},
		{"log-replay-budget", c.LogReplayBudget}, {"log-retention-budget", c.LogRetentionBudget}, {"snapshot-rate", c.SnapshotRate},
	} {
		if setting.value < minimumSize {
			return fmt.Errorf("%s is %d bytes, the minimum is %d", setting.name, setting.value, minimumSize)
		}
	}
	if c.MemtableBudget > c.MemoryBudget/2 {
		return fmt.Errorf("memtable-budget %d is more than half of memory-budget %d", c.MemtableBudget, c.MemoryBudget)
	}
	if c.WorkerCount < 1 || c.WorkerCount > maxWorkerCount {
		return fmt.Errorf("workers is %d, expected 1 to %d", c.WorkerCount, maxWorkerCount)
	}
	if min(c.MaxCyclePause, c.SpareSyncDelay) < 0 || max(c.MaxCyclePause, c.SpareSyncDelay) > maxPacingDelay {
		return fmt.Errorf("max-cycle-pause is %v and spare-sync-delay is %v, expected 0 to %v", c.MaxCyclePause, c.SpareSyncDelay, maxPacingDelay)
	}
	// Unflushed entries cannot leave the log, so retention covers them.
	c.LogReplayBudget = min(c.LogReplayBudget, c.LogRetentionBudget)
	return nil
}

// getCacheSize returns the block cache's share of the memory budget. The rest
// is for memtables, queues and the garbage collector.
func (c *Config) getCacheSize() int64 { return c.MemoryBudget / 4 }

// getQueueLimit returns the bound of each kind of queued bytes: admitted
// requests, received messages, and appends that are not durable.
func (c *Config) getQueueLimit() int64 { return max(c.MemoryBudget/32, 16<<20) }
