// Package servercmd is the server command, which the product and the fault
// injection binary share.
package servercmd

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/daemon"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/priority"
	"github.com/dorellpay/onelog/internal/server/security"
	"github.com/dorellpay/onelog/internal/settings"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/marker"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
)

// gcPercent lets the heap grow to five times its live size, until the memory
// budget limits it. With the collector off instead, an idle node would fill its
// whole budget too.
const gcPercent = 400

// heapSampleBytes is the allocation per sample of the heap profile. The
// runtime's default of 512 KiB costs 1% of the CPU at saturation.
const heapSampleBytes = 8 << 20

// executableReserve exceeds the size of the executable. Its mapped pages are
// resident, but the runtime's memory limit does not count them.
const executableReserve = 48 << 20

// markerDirectory is in memory, and apart from any disk or volume that may be rolled back.
const markerDirectory = "/dev/shm"

type serverOptions struct {
	config     daemon.Config
	configFile string
	tlsFiles   security.Files
	isInsecure bool
	cpuCount   int
	logLevel   slog.Level
	logsJSON   bool
}

// NewCommand returns the server command. prepare may change the complete
// configuration just before the node starts.
func NewCommand(prepare func(*daemon.Config) error) *cobra.Command {
	options := new(serverOptions)
	command := &cobra.Command{
		Use:   "server --data-dir DIRECTORY",
		Short: "Run one node",
		Long: `Run one node. A node with an empty data directory waits for "onelog init" or "onelog node add".
With --cluster-id, that cluster adopts it without a command if it lists the node's address.

Each flag can also be set in the environment (--data-dir is ONELOG_DATA_DIR) or in the
configuration file (data-dir: VALUE). Flags override the environment, which overrides the file.
Only ONELOG_TLS_* yields to the file, because the client commands read those variables too.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := settings.Apply(command.Flags(), os.Environ()); err != nil {
				return err
			}
			options.config.Registry = prometheus.NewRegistry()
			defer options.startLogOutput(command).flushLines()
			if err := options.completeConfig(); err != nil {
				return err
			}
			options.configureRuntime()
			if err := datadir.RestrictDirectory(options.config.Node.DataDirectory); err != nil {
				options.config.Node.Logger.Warn("cannot restrict the data directory to its owner", "error", err)
			}
			fs := disk.NewPinnedFS(options.config.Node.DataDirectory, datadir.LogName, datadir.TablesName)
			options.config.Node.FS, options.config.Node.GetLocation = fs, fs.GetLocation
			if err := prepare(&options.config); err != nil {
				return err
			}
			return runDaemon(command.Context(), options.config, fs)
		},
	}
	options.addFlags(command.Flags())
	return command
}

func (o *serverOptions) addFlags(flags *pflag.FlagSet) {
	config := &o.config
	flags.SortFlags = false
	flags.StringVar(&o.configFile, settings.FileFlag, "", "YAML file with settings")
	flags.StringVar(&config.Node.DataDirectory, "data-dir", "", "directory of the node's log and tables (required)")
	flags.StringVar(&config.Node.ClusterName, "cluster-name", "onelog", "name of the cluster; the node refuses data and peers of another")
	flags.Var((*settings.ClusterID)(&config.Node.ClusterID), "cluster-id", "cluster that may adopt this node while it is empty, as init and status print it")
	flags.StringVar(&config.Node.Zone, "zone", "", "failure domain, over which each shard's replicas are spread")
	flags.StringVar(&config.ClientListenAddress, "client-address", "127.0.0.1:7401", "listen address for gRPC")
	flags.StringVar(&config.HTTPListenAddress, "http-address", "127.0.0.1:7402", "listen address for HTTP")
	flags.StringVar(&config.Node.PeerListenAddress, "peer-address", "127.0.0.1:7403", "listen address for Raft traffic")
	flags.StringVar(&config.HealthListenAddress, "health-address", "", "listen address for only /healthz and /readyz, without TLS (default: none)")
	flags.StringSliceVar(&config.HTTPAllowedHosts, "http-allowed-hosts", nil, "further host `names` that HTTP requests without TLS may use, such as that of a load balancer")
	flags.StringVar(&config.AdvertiseHost, "advertise-host", "", "host under which others reach this node (default: the host of each listen address)")
	flags.StringVar(&config.Node.PeerAddress, "advertise-peer-address", "", "HOST:PORT under which other nodes reach --peer-address, behind a proxy or port mapping")
	settings.AddTLSFlags(flags, &o.tlsFiles)
	flags.BoolVar(&o.isInsecure, "insecure", false, "allow listening beyond loopback without TLS, so that anyone who can connect is an administrator")

	config.Node.MemoryBudget = computeMemoryBudget(memlimit.FromCgroup, memory.TotalMemory())
	flags.Var((*settings.Size)(&config.Node.MemoryBudget), "memory-budget", "memory of the whole process; in a container, the default is half of its limit")
	flags.Var((*settings.Size)(&config.Node.MemtableBudget), "memtable-budget", "memory for unflushed records (default: a fifth of the memory budget)")
	flags.Var((*settings.Size)(&config.Node.LogSegmentSize), "log-segment-size", "size of one log file"+formatDefaultSize(node.DefaultLogSegmentSize))
	flags.Var((*settings.Size)(&config.Node.LogReplayBudget), "log-replay-budget", "unflushed log that a restart may have to replay"+formatDefaultSize(node.DefaultLogReplayBudget))
	flags.Var((*settings.Size)(&config.Node.LogRetentionBudget), "log-retention-budget", "log that is kept for lagging followers"+formatDefaultSize(node.DefaultLogRetentionBudget))
	flags.Var((*settings.Size)(&config.Node.SnapshotRate), "snapshot-rate", "bytes per second for snapshots, in each direction"+formatDefaultSize(node.DefaultSnapshotRate))
	flags.StringVar(&config.Node.BackupLocation, "backup-location", "", "shared directory or s3:// `URL` below which the node writes and reads its own parts of backups (default: none)")
	flags.IntVar(&config.Node.WorkerCount, "workers", 0, "goroutines that run Raft groups (0: derived from --cpus)")
	flags.IntVar(&o.cpuCount, "cpus", 0, "cores to use (0: all)")
	flags.DurationVar(&config.Cluster.ReplacementDelay, "replacement-delay", cluster.DefaultReplacementDelay, "downtime after which a node's replicas are rebuilt elsewhere")
	flags.DurationVar(&config.Cluster.ScrubInterval, "scrub-interval", cluster.DefaultScrubInterval, "duration of one comparison of all replicas (negative: off)")
	flags.DurationVar(&config.Node.PurgeInterval, "purge-interval", node.DefaultPurgeInterval, "the values of an erased partition leave the files within two such intervals")
	flags.TextVar(&o.logLevel, "log-level", slog.LevelInfo, "`level` of the messages on standard error: debug, info, warn or error")
	flags.BoolVar(&o.logsJSON, "log-json", false, "write messages as JSON Lines")
}

// formatDefaultSize describes a default that the node applies, and may adapt to
// the other sizes.
func formatDefaultSize(size settings.Size) string { return " (default " + size.String() + ")" }

// completeConfig validates the options, and connects config to the operating system.
func (o *serverOptions) completeConfig() (err error) {
	config := &o.config
	switch {
	case config.Node.DataDirectory == "":
		return errors.New("--data-dir is required")
	case config.Node.BackupLocation != "" && !objectstore.IsWithin(config.Node.BackupLocation, config.Node.BackupLocation):
		return errors.Join(errors.New("--backup-location must be an absolute path or an s3:// URL"), objectstore.CheckLocation(config.Node.BackupLocation))
	case config.Node.MemoryBudget == 0:
		return errors.New("--memory-budget must be positive")
	case o.cpuCount < 0 || config.Node.WorkerCount < 0 || config.Cluster.ReplacementDelay < 0:
		return fmt.Errorf("--cpus %d, --workers %d and --replacement-delay %v must not be negative", o.cpuCount, config.Node.WorkerCount, config.Cluster.ReplacementDelay)
	case o.tlsFiles.IsEnabled():
		config.Credentials, err = security.LoadNodeCredentials(o.tlsFiles)
	case !o.isInsecure:
		err = requireLoopback(config.ClientListenAddress, config.HTTPListenAddress, config.Node.PeerListenAddress)
	}
	if err != nil {
		return err
	}
	config.Node.Network, config.Node.Clock = network.TCP{}, clock.System{}
	config.Node.GetCoreBusyTime, config.Node.GetMachineBusyTime, config.Node.MachineID = getCoreBusyTime, getMachineBusyTime, getMachineID()
	config.OpenFileLimit = getOpenFileLimit()
	if config.Node.Marker, err = marker.Map(markerDirectory, config.Node.PeerListenAddress); err != nil {
		config.Node.Logger.Warn("no marker in shared memory: after each start, replicas must compare their logs with other voters", "error", err)
	} else {
		config.Node.GetMonotonicTime = marker.GetMonotonicTime
	}
	config.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return nil
}

func requireLoopback(addresses ...string) error {
	for _, address := range addresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return fmt.Errorf("invalid listen address: %w", err)
		}
		if host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return fmt.Errorf("listen address %q is beyond loopback: set --tls-ca, --tls-cert and --tls-key (see \"onelog cert\"), or --insecure", address)
		}
	}
	return nil
}

func (o *serverOptions) configureRuntime() {
	priority.SetCoreCount(o.cpuCount)
	runtime.MemProfileRate = heapSampleBytes
	// The limit is soft, so 1/64 of the budget is left for the heap to exceed it.
	budget := o.config.Node.MemoryBudget
	limit := max(budget-budget/64-executableReserve, budget/2)
	limit = max(limit-getForeignBytes(o.config.Node.GetCacheSize()), limit/2)
	// Huge pages round up, so they get only part of the budget.
	AdviseHugePages(min(budget*7/8, limit))
	debug.SetMemoryLimit(limit)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
