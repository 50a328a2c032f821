// Package cluster is the control plane: it creates a cluster, reports its
// status, and repairs, rebalances and scrubs it. It is off the data path.
package cluster

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// DefaultReplacementDelay is the default of Config.ReplacementDelay.
	DefaultReplacementDelay = 10 * time.Minute
	// DefaultScrubInterval is the default of Config.ScrubInterval.
	DefaultScrubInterval = 24 * time.Hour

	// leadershipCheckInterval is how often a standby controller checks whether
	// its node leads the metadata group.
	leadershipCheckInterval = 500 * time.Millisecond
)

// LocalNode is the node that a controller runs on.
type LocalNode interface {
	Execute(ctx context.Context, shard uint32, request *onelogv1.Request) *onelogv1.Response
	IsMetadataLeader() bool
	LoadTopology() *nodev1.Topology
	GetNodeID() uint32
	GetSaturationEvents() <-chan struct{}
	// FenceStores adopts the topology that commit returns. It fails with codes.Aborted, and does not
	// call commit, if the node's recovery ID is not recoveryID.
	FenceStores(ctx context.Context, recoveryID uint64, commit func(context.Context) (*nodev1.Topology, error)) error
}

// Config configures a Controller.
type Config struct {
	Node   LocalNode
	Dial   DialFunc
	Logger *slog.Logger
	// Registry may be nil.
	Registry prometheus.Registerer
	// ReplacementDelay is how long a node may be down before its replicas are
	// placed elsewhere. 0 means DefaultReplacementDelay.
	ReplacementDelay time.Duration
	// ScrubInterval is the duration of one comparison of all shards' replicas.
	// 0 means DefaultScrubInterval, and a negative value disables the scrub.
	ScrubInterval time.Duration
}

// Controller runs on every node, and acts while that node leads the metadata
// group. Two controllers may overlap: see package planner.
type Controller struct {
	config   Config
	metadata metadata
	// roundRequests starts a full round after an Admin call.
	roundRequests chan struct{}

	actionCount     *prometheus.CounterVec
	unsettledShards prometheus.Gauge
	scrubbedShards  *prometheus.CounterVec
}

// NewController returns a controller that does nothing until Run.
func NewController(config Config) *Controller {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.ReplacementDelay = cmp.Or(config.ReplacementDelay, DefaultReplacementDelay)
	config.ScrubInterval = cmp.Or(config.ScrubInterval, DefaultScrubInterval)
	metrics := promauto.With(config.Registry)
	controller := &Controller{
		config:        config,
		metadata:      metadata{config.Node},
		roundRequests: make(chan struct{}, 1),
		actionCount: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "onelog_controller_actions_total", Help: "Completed repair and rebalancing actions.",
		}, []string{"action"}),
		unsettledShards: metrics.NewGauge(prometheus.GaugeOpts{
			Name: "onelog_controller_unsettled_shards", Help: "Shards whose replicas differ from the plan; 0 except on the metadata leader.",
		}),
		scrubbedShards: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "onelog_scrub_shards_total", Help: "Shards that the background scrub has compared, by result.",
		}, []string{"result"}),
	}
	for _, result := range []Verdict{VerdictConsistent, VerdictDivergent, VerdictIncomplete} {
		controller.scrubbedShards.WithLabelValues(string(result))
	}
	for _, kind := range planner.ListKinds() {
		controller.actionCount.WithLabelValues(string(kind))
	}
	return controller
}

// RegisterAdmin registers the Admin service.
func (c *Controller) RegisterAdmin(registrar grpc.ServiceRegistrar) {
	adminv1.RegisterAdminServer(registrar, &adminService{dial: c.config.Dial, metadata: c.metadata, roundRequests: c.roundRequests})
}

// Run returns nil once ctx has ended and all its goroutines have exited.
func (c *Controller) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { c.reportSaturation(ctx) })
	for clock.Sleep(ctx, leadershipCheckInterval) == nil {
		if c.config.Node.IsMetadataLeader() {
			c.runAsLeader(ctx)
		}
	}
	return nil
}

func (c *Controller) runAsLeader(ctx context.Context) {
	stored, err := c.metadata.loadPlan(ctx, storedPlan{})
	if err != nil {
		c.config.Logger.Warn("cannot load the cluster plan", "error", err)
		return
	}
	c.config.Logger.Info("controller is active", "node", c.config.Node.GetNodeID(), "topology_version", stored.plan.Topology.Version)
	connections := NewConnections(c.config.Dial)
	connections.relays = newRelayRoutes(c.config.Node)
	defer connections.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.config.ScrubInterval > 0 {
		tasks.Go(func() { c.runScrub(ctx, connections) })
	}
	newReconciler(c, connections, &tasks, stored).runRounds(ctx)
	c.unsettledShards.Set(0)
}
