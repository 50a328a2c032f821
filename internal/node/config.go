package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/admission"
	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/storage/marker"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The defaults suit a production node.
const (
	DefaultMemoryBudget       = 4 << 30
	DefaultLogSegmentSize     = logstore.DefaultSegmentSize
	DefaultLogReplayBudget    = logstore.DefaultReplayBudget
	DefaultLogRetentionBudget = logstore.DefaultRetentionBudget
	DefaultSnapshotRate       = 512 << 20
	DefaultPurgeInterval      = 24 * time.Hour

	minimumSize    = 4 << 10
	maxWorkerCount = 64
	// recordCacheDivisor gives the record cache its share of the memory budget.
	recordCacheDivisor = 8
	// fixedMemorySize is what a node takes without any data. Its live heap should stay below maxLivePercent of the rest.
	fixedMemorySize, maxLivePercent = 96 << 20, 85
)

// Config configures a Node.
type Config struct {
	// ProcessID distinguishes this process from one on a copy of the data directory.
	ProcessID string
	// CheckCredentials, if set, returns an error while no TLS connection with the node can succeed. It must not block.
	CheckCredentials func() error
	// GetCertificateFingerprint, if set, returns NodeStatus.certificate_fingerprint.
	GetCertificateFingerprint func() []byte
	// OnStoredTopology and OnTopology, if set, receive the topology of the data directory and each newer one, before the node uses it.
	OnStoredTopology func(context.Context, *nodev1.Topology)
	OnTopology       func(*nodev1.Topology)
	FS               disk.FS
	// Network carries the peer protocol.
	Network  network.Network
	Clock    clock.Clock
	Logger   *slog.Logger
	Registry prometheus.Registerer
	// Marker must outlive the process but not the machine's boot. With nil, every
	// start compares the disk with other voters.
	Marker *marker.Marker
	// GetMonotonicTime, if not nil, lets Marker keep the steady clock. Its origin must last as long as Marker.
	GetMonotonicTime func() time.Duration
	// GetLocation, if not nil, returns NodeDescriptor.location.
	GetLocation func() string
	// GetCoreBusyTime, if not nil, returns the process's CPU time per core that it may use.
	GetCoreBusyTime func() time.Duration
	// GetMachineBusyTime, if not nil, returns Load.machine_busy_ns and machine_stolen_ns.
	GetMachineBusyTime func() (busyTime, stolenTime time.Duration)
	// MachineID is Load.machine_id.
	MachineID uint64
	// Dial connects to another node's client address.
	Dial func(address string) (*grpc.ClientConn, error)

	DataDirectory, ClusterName, Zone string
	PeerListenAddress                string
	// ClusterID, unless 0, is the only cluster that may adopt the node while it is empty.
	ClusterID uint64
	// BackupLocation, unless empty, is the directory or s3:// URL below which the node writes and reads its parts of backups.
	BackupLocation string
	// BackupFS has that directory. nil selects the operating system's file system.
	BackupFS disk.FS
	// The addresses that other nodes and clients use.
	ClientAddress, PeerAddress, HTTPAddress string

	// The sizes are in bytes, SnapshotRate in bytes per second. 0 selects the default.
	MemoryBudget, MemtableBudget                        int64
	LogSegmentSize, LogReplayBudget, LogRetentionBudget int64
	SnapshotRate                                        int64
	WorkerCount                                         int
	// PurgeInterval, unless 0, replaces the default duration of a round of package purge.
	PurgeInterval time.Duration
	// ChecksumRate, unless 0, replaces the default bytes per second of checksums. Simulations lower it.
	ChecksumRate int64
	// MaxOpenTableCount, unless 0, lowers the number of tables that stay open.
	MaxOpenTableCount int

	// SendCall delivers the calls of this node's shards to other shards, except for direct ones.
	SendCall CallSender
	// FindLeader returns the node to which SendCall has last delivered a call of class for shard, or 0.
	FindLeader func(class request.Class, shard uint32) (nodeID uint32)
	// GetAdmissionLoad, if not nil, returns the requests that the node's server has not served.
	GetAdmissionLoad func() admission.Load
	// MustRouteCall, if not nil, keeps each call for which it returns true from being a direct one. Only fault tests set it.
	MustRouteCall func() bool
	// HoldFlush, if not nil, keeps a shard from flushing while it returns true.
	// Only fault tests set it.
	HoldFlush func(shard uint32) bool
	// EngineTuning replaces the default tuning unless it is zero. Only tests set it.
	EngineTuning engine.Tuning
}

// resolveDefaults fills the unset sizes so that they fit the ones that are set.
func (c *Config) resolveDefaults() error {
	c.Marker = cmp.Or(c.Marker, new(marker.Marker))
	c.MemoryBudget = cmp.Or(c.MemoryBudget, DefaultMemoryBudget)
	c.MemtableBudget = cmp.Or(c.MemtableBudget, c.MemoryBudget/5)
	c.LogRetentionBudget = cmp.Or(c.LogRetentionBudget, max(DefaultLogRetentionBudget, c.LogReplayBudget))
	c.LogReplayBudget = cmp.Or(c.LogReplayBudget, min(DefaultLogReplayBudget, c.LogRetentionBudget))
	c.LogSegmentSize = cmp.Or(c.LogSegmentSize, max(min(DefaultLogSegmentSize, c.LogReplayBudget/8), minimumSize))
	c.SnapshotRate = cmp.Or(c.SnapshotRate, DefaultSnapshotRate)
	c.PurgeInterval = cmp.Or(c.PurgeInterval, DefaultPurgeInterval)
	c.WorkerCount = cmp.Or(c.WorkerCount, min(max(priority.GetCoreCount()/2, 1), 8))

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
	if c.PurgeInterval < time.Second {
		return fmt.Errorf("purge-interval is %s, the minimum is 1s", c.PurgeInterval)
	}
	if c.MemtableBudget > c.MemoryBudget/2 {
		return fmt.Errorf("memtable-budget %d is more than half of memory-budget %d", c.MemtableBudget, c.MemoryBudget)
	}
	if c.WorkerCount < 1 || c.WorkerCount > maxWorkerCount {
		return fmt.Errorf("workers is %d, expected 1 to %d", c.WorkerCount, maxWorkerCount)
	}
	// Unflushed entries cannot leave the log, so retention covers them.
	c.LogReplayBudget = min(c.LogReplayBudget, c.LogRetentionBudget)
	return nil
}

// GetCacheSize returns the block cache's share of the memory budget. The rest
// is for the record cache, memtables, clients, queues and the garbage collector.
func (c *Config) GetCacheSize() int64 { return c.MemoryBudget / 6 }

// getRunFilterBudget returns up to a third of the memory budget. The filters leave room for the other
// shares that stay full and for garbage, without which the collector would run continuously.
func (c *Config) getRunFilterBudget() int64 {
	// A memtable is no larger than about the log of its records.
	otherShares := c.GetCacheSize() + c.MemoryBudget/recordCacheDivisor + min(c.MemtableBudget, c.LogReplayBudget)
	remainder := (c.MemoryBudget-fixedMemorySize)/100*maxLivePercent - otherShares
	return min(max(remainder, c.MemoryBudget/16), c.MemoryBudget/3)
}

// getQueueLimit returns the bound of each kind of queued bytes: admitted
// requests, received messages, and appends that are not durable.
func (c *Config) getQueueLimit() int64 { return max(c.MemoryBudget/32, 16<<20) }
