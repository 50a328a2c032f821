// Package daemon assembles one whole node process: the node, the controller, and
// the gRPC and HTTP servers. The server command and the simulation run it.
package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dorellpay/onelog/internal/admission"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/logreader"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/node"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server"
	"github.com/dorellpay/onelog/internal/server/security"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// drainTimeout is how long clients get to finish after the node has stopped.
const drainTimeout = 2 * time.Second

// Config configures one node process.
type Config struct {
	// Node's ProcessID, Dial, SendCall, FindLeader and Registry are set by Run, and so are its advertised addresses
	// where they are empty. All listeners use its Network.
	Node node.Config
	// Cluster's Node, Dial, Logger and Registry are set by Run.
	Cluster                                cluster.Config
	ClientListenAddress, HTTPListenAddress string
	// HealthListenAddress, if set, serves the probes without TLS.
	HealthListenAddress string
	// AdvertiseHost replaces the host of the listen addresses when they are advertised.
	AdvertiseHost string
	// HTTPAllowedHosts are further names under which HTTP clients reach the node without TLS.
	HTTPAllowedHosts []string
	// OpenFileLimit is the number of file descriptors of the process, or 0 if it has no limit.
	OpenFileLimit int
	// Credentials is nil for plaintext.
	Credentials *security.NodeCredentials
	// Registry is served at /metrics. Nil means a new one.
	Registry *prometheus.Registry
	// NewAdministrativeHandlers, if set, returns further HTTP handlers for
	// administrators, by ServeMux pattern. dial connects to any node's client address.
	NewAdministrativeHandlers func(local *node.Node, dial cluster.DialFunc) map[string]http.Handler
	// OnNodeCreated, if set, receives the node before it runs.
	OnNodeCreated func(*node.Node)
	// WrapCallSender, if set, lets the simulation delay, repeat and lose the calls between shards.
	WrapCallSender func(node.CallSender) node.CallSender

	accessLog *security.AccessLog
}

// Run serves until ctx ends or a part fails. When ctx ends, it hands over
// leadership and answers pending requests before it returns nil.
func Run(ctx context.Context, config Config) error {
	plainNetwork := config.Node.Network
	if err := cmp.Or(config.divideDescriptors(), config.fillDefaults()); err != nil {
		return err
	}
	// The server needs the node, which sends no call before it runs.
	var api *server.Server
	config.Node.SendCall = func(ctx context.Context, class request.Class, shard uint32, message *onelogv1.Request, done func(*onelogv1.Response)) {
		api.SendCall(ctx, class, shard, message, done)
	}
	config.Node.FindLeader = func(class request.Class, shard uint32) uint32 { return api.FindLeader(class, shard) }
	config.Node.GetAdmissionLoad = func() admission.Load { return api.GetAdmissionLoad() }
	if config.WrapCallSender != nil {
		config.Node.SendCall = config.WrapCallSender(config.Node.SendCall)
	}
	local, err := node.New(config.Node)
	if err != nil {
		return err
	}
	ports, err := openListeners(ctx, plainNetwork, config)
	defer ports.closeAll()
	if err != nil {
		// With an ended context, Run only unlocks the data directory.
		ended, cancel := context.WithCancel(ctx)
		cancel()
		_ = local.Run(ended)
		return err
	}
	if config.OnNodeCreated != nil {
		config.OnNodeCreated(local)
	}
	api = server.New(server.Config{
		Node: routingNode{local}, Dialer: config.newDialer(local.GetForwardingNetwork()), Logger: config.Node.Logger, Registry: config.Registry,
		GetNodeID: local.GetNodeID, SetProcessHeader: local.SetProcessHeader, CheckCaller: local.CheckCaller, DescribeEmptyNode: local.DescribeEmptyNode,
		OnFullPort: local.RecordFullPort,
		Leaders:    local.GetLeaders(), MemoryBudget: config.Node.MemoryBudget, MaxConnectionCount: config.getMaxConnectionCount(),
		AccessLog: config.accessLog, AcceptMesh: local.AcceptMesh,
	})
	defer api.Close()
	return serveNode(ctx, config, local, api, ports)
}

func (c *Config) fillDefaults() error {
	c.Node.Logger = cmp.Or(c.Node.Logger, slog.New(slog.DiscardHandler))
	c.Node.MemoryBudget = cmp.Or(c.Node.MemoryBudget, node.DefaultMemoryBudget)
	c.Registry = cmp.Or(c.Registry, prometheus.NewRegistry())
	if c.Credentials != nil {
		c.Node.Network, c.Node.CheckCredentials = c.Credentials.WrapNetwork(c.Node.Network), c.Credentials.CheckValidity
		c.connectRevocations()
	}
	err := cmp.Or(
		c.fillAdvertisedAddress(&c.Node.ClientAddress, c.ClientListenAddress),
		c.fillAdvertisedAddress(&c.Node.HTTPAddress, c.HTTPListenAddress),
		c.fillAdvertisedAddress(&c.Node.PeerAddress, c.Node.PeerListenAddress),
	)
	c.Node.ProcessID, c.Node.Registry = fmt.Sprintf("%016x", rand.Uint64()), c.Registry
	c.Node.Dial = c.newDialer(c.Node.Network).Dial
	c.Cluster.Dial, c.Cluster.Logger, c.Cluster.Registry = c.Node.Dial, c.Node.Logger, c.Registry
	return err
}

func (c *Config) newDialer(base network.Network) rpc.Dialer {
	return rpc.Dialer{Network: base, Caller: rpc.Process{ID: c.Node.ProcessID, RegisteredAddress: c.Node.ClientAddress}}
}

func (c *Config) fillAdvertisedAddress(advertised *string, listenAddress string) error {
	if *advertised != "" {
		if host, port, err := net.SplitHostPort(*advertised); err != nil || host == "" || port == "" {
			return fmt.Errorf("advertised address %q is not HOST:PORT", *advertised)
		}
		return nil
	}
	host, port, err := net.SplitHostPort(listenAddress)
	if err != nil || port == "0" || port == "" {
		return fmt.Errorf("listen address %q is not HOST:PORT with a nonzero port", listenAddress)
	}
	if host = cmp.Or(c.AdvertiseHost, host); host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("listen address %q names no host that others can reach: set --advertise-host", listenAddress)
	}
	if _, _, err := net.SplitHostPort(host); err == nil {
		return fmt.Errorf("advertised host %q must not have a port", host)
	}
	if c.Credentials != nil {
		if err := c.Credentials.RequireHost(host); err != nil {
			return err
		}
	}
	*advertised = net.JoinHostPort(host, port)
	return nil
}

// routingNode hides a topology that may lead to the cluster that the node is a copy from.
type routingNode struct{ *node.Node }

func (n routingNode) LoadTopology() *nodev1.Topology { return n.LoadRoutingTopology() }

func serveNode(ctx context.Context, config Config, local *node.Node, api *server.Server, ports listeners) error {
	logger := config.Node.Logger
	group, ctx := errgroup.WithContext(ctx)
	if config.Credentials != nil {
		ports.client, ports.http = config.Credentials.TrackConnections(ports.client), config.Credentials.TrackConnections(ports.http)
	}
	clientListener, httpListener := api.WrapListener(ports.client), api.WrapListener(ports.http)
	var tlsConfig *tls.Config
	if config.Credentials != nil {
		tlsConfig = config.Credentials.NewServerConfig()
		httpListener = tls.NewListener(httpListener, tlsConfig)
		config.Credentials.SetClusterClock(func() time.Time { return time.UnixMilli(int64(local.GetClusterTime())) })
		watchCredentials(ctx, group, config)
	}
	config.Cluster.Node = local
	controller := cluster.NewController(config.Cluster)
	grpcServer := api.NewGRPCServer(tlsConfig)
	registrar := server.AdministrativeRegistrar{Target: grpcServer}
	nodev1.RegisterNodeServer(registrar, local.GetService())
	nodev1.RegisterArchiveServer(registrar, local.GetArchiveService())
	nodev1.RegisterLogServer(registrar, local.GetLogService())
	cuts := logreader.NewCutPublisher(local.LoadRoutingTopology, config.Node.Dial)
	nodev1.RegisterCutsServer(registrar, cuts)
	controller.RegisterAdmin(registrar)
	administrative := http.NewServeMux()
	if config.NewAdministrativeHandlers != nil {
		for pattern, handler := range config.NewAdministrativeHandlers(local, config.Node.Dial) {
			administrative.Handle(pattern, handler)
		}
	}
	httpServer := api.NewHTTPServer(administrative, append([]string{config.Node.HTTPAddress, config.HTTPListenAddress}, config.HTTPAllowedHosts...)...)

	logger.Info("listening", "client_address", config.Node.ClientAddress, "http_address", config.Node.HTTPAddress,
		"peer_address", config.Node.PeerAddress, "tls", tlsConfig != nil)
	group.Go(func() error { return ignoreError(grpcServer.Serve(clientListener), grpc.ErrServerStopped) })
	group.Go(func() error { return ignoreError(httpServer.Serve(httpListener), http.ErrServerClosed) })
	probeServer := api.NewProbeServer()
	if ports.health != nil {
		group.Go(func() error { return ignoreError(probeServer.Serve(ports.health), http.ErrServerClosed) })
	}
	group.Go(func() error {
		cuts.Run(ctx)
		return nil
	})
	group.Go(func() error {
		err := controller.Run(ctx)
		return ignoreError(err, ctx.Err())
	})
	group.Go(func() error {
		local.SetDrain(func() {
			select {
			case <-api.Drain():
			case <-time.After(drainTimeout):
			}
		})
		err := local.Run(ctx)
		// Returning first ends the controller if the node has failed.
		group.Go(func() error {
			api.Drain()
			stopServers(grpcServer, httpServer)
			_ = probeServer.Close()
			return nil
		})
		return err
	})
	return group.Wait()
}

func watchCredentials(ctx context.Context, group *errgroup.Group, config Config) {
	config.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "onelog_certificate_expiry_timestamp_seconds", Help: "When the node's certificate or its CA expires, in Unix seconds.",
	}, func() float64 { return float64(config.Credentials.GetExpiryTime().Unix()) }))
	group.Go(func() error {
		config.Credentials.WatchFiles(ctx, config.Node.Logger)
		return nil
	})
}

func ignoreError(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}

// stopServers lets requests finish for up to drainTimeout.
func stopServers(grpcServer *grpc.Server, httpServer *http.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() {
		_ = httpServer.Shutdown(ctx)
		_ = httpServer.Close()
	})
	stopForcing := context.AfterFunc(ctx, grpcServer.Stop)
	grpcServer.GracefulStop()
	stopForcing()
	group.Wait()
}
