package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/server/security"
	"github.com/dorellpay/onelog/internal/settings"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// defaultEndpoints are the first five nodes of the local dev cluster.
const defaultEndpoints = "127.0.0.1:7401,127.0.0.1:7404,127.0.0.1:7407,127.0.0.1:7410,127.0.0.1:7413"

// clientFlags are the flags of every command that connects to a cluster.
type clientFlags struct {
	endpoints              []string
	clusterName, clusterID string
	json                   bool
	tlsFiles               security.Files
	// retryTimeout is the --timeout of an administrative command.
	retryTimeout time.Duration
}

// addClientFlags adds the client flags to command and its subcommands.
func addClientFlags(command *cobra.Command) *clientFlags {
	flags := new(clientFlags)
	endpoints := os.Getenv("ONELOG_ENDPOINTS")
	if endpoints == "" {
		endpoints = defaultEndpoints
	}
	set := command.PersistentFlags()
	set.StringSliceVar(&flags.endpoints, "endpoints", strings.Split(endpoints, ","), "client addresses of one or more nodes (also ONELOG_ENDPOINTS)")
	set.StringVar(&flags.clusterName, "cluster-name", os.Getenv("ONELOG_CLUSTER_NAME"), "use only a cluster of this `name` (also ONELOG_CLUSTER_NAME)")
	set.StringVar(&flags.clusterID, "cluster-id", os.Getenv(discovery.ClusterIDVariable), "use only the cluster with this `ID`, which status shows; required with several endpoints (also ONELOG_CLUSTER_ID)")
	set.BoolVar(&flags.json, "json", false, "print one JSON document on standard output")
	settings.AddTLSFlags(set, &flags.tlsFiles)
	return flags
}

func (f *clientFlags) getEndpoints() []string {
	var endpoints []string
	for _, endpoint := range f.endpoints {
		if endpoint = strings.TrimSpace(endpoint); endpoint != "" {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}

func (f *clientFlags) getDialer() (rpc.Dialer, error) {
	config, err := f.getClientConfig()
	return rpc.Dialer{Network: network.TCP{}, TLS: config.TLS, LoadTLS: f.tlsFiles.LoadClientConfig}, err
}

func (f *clientFlags) getClientConfig() (client.Config, error) {
	if strings.Join(f.endpoints, ",") == defaultEndpoints {
		f.endpoints = selectListening(f.endpoints)
	}
	config := client.Config{Endpoints: f.getEndpoints(), ClusterName: f.clusterName}
	var err error
	if config.ClusterID, err = discovery.ParseClusterID(f.clusterID); err != nil {
		return config, err
	}
	config.TLS, err = f.tlsFiles.LoadClientConfig()
	return config, err
}

// findCluster waits for the routing of the expected cluster, and restricts all later
// connections to that cluster.
func (f *clientFlags) findCluster(ctx context.Context, knownNodes ...*onelogv1.Routing_Node) (*onelogv1.Routing, error) {
	config, err := f.getClientConfig()
	if err != nil {
		return nil, err
	}
	dialer := rpc.Dialer{Network: network.TCP{}, TLS: config.TLS}
	for _, node := range knownNodes {
		if !slices.Contains(config.Endpoints, node.ClientAddress) {
			config.Endpoints = append(slices.Clip(config.Endpoints), node.ClientAddress)
		}
	}
	routing, err := discovery.Finder{Dial: dialer.Dial, ClusterName: config.ClusterName, ClusterID: config.ClusterID}.WaitForCluster(ctx, config.Endpoints)
	if err != nil {
		return nil, fmt.Errorf("connect to the cluster: %w", err)
	}
	f.clusterID = strconv.FormatUint(routing.ClusterId, 10)
	return routing, nil
}

// printJSON writes value as one indented JSON document.
func printJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// sizeValue is a flag for a byte count such as "1MiB".
type sizeValue = settings.Size
