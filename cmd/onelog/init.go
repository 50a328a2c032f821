package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/placement"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func init() { rootCommand.AddCommand(newInitCommand()) }

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init [ADDRESS...]",
		Short: "Create a cluster of empty, running nodes",
		Long: `Create a cluster of the nodes at the given client addresses (default: --endpoints).
Node IDs are 1, 2, ... in that order. All nodes must be empty and have one --cluster-name.
An interrupted init can be repeated with the same arguments.`,
		Example: "  onelog init --shards 1500 node{1..45}.example.com:7401",
	}
	flags := addAdminFlags(command, changeTimeout)
	var options cluster.InitOptions
	set := command.Flags()
	set.IntVar(&options.ShardCount, "shards", 64, "number of data shards; fixed for the life of the cluster")
	set.IntVar(&options.ReplicaCount, "replicas", 5, "replicas per shard; with fewer than 3, the cluster never changes its members")
	set.IntVar(&options.Scatter, "scatter", 1, "independent groupings of the nodes; more give a node more peers")
	set.BoolVar(&options.RandomPlacement, "random-placement", false, "regroup the nodes for every few shards: the widest scatter")
	command.RunE = func(command *cobra.Command, addresses []string) (err error) {
		tolerateOutputErrors(command)
		if options.Addresses, options.Dial, err = getNewNodes(command, flags, addresses); err != nil {
			return err
		}
		topology, err := cluster.Initialize(command.Context(), options)
		if err != nil {
			return err
		}
		return printNewCluster(command, flags, "Created", topology)
	}
	return command
}

// getNewNodes returns the nodes of a new cluster: addresses, or else the endpoints.
func getNewNodes(command *cobra.Command, flags *clientFlags, addresses []string) ([]string, cluster.DialFunc, error) {
	if command.Flags().Changed("cluster-name") || command.Flags().Changed("cluster-id") {
		return nil, nil, errors.New("--cluster-name and --cluster-id select an existing cluster; a new one has the --cluster-name of its nodes")
	}
	if len(addresses) == 0 {
		addresses = flags.getEndpoints()
	} else if command.Flags().Changed("endpoints") {
		return nil, nil, errors.New("name the nodes either as arguments or with --endpoints, not both")
	}
	dialer, err := flags.getDialer()
	return addresses, dialer.Dial, err
}

func printNewCluster(command *cobra.Command, flags *clientFlags, verb string, topology *nodev1.Topology) error {
	summary := placement.Summarize(topology)
	if flags.json {
		return printJSON(command.OutOrStdout(), struct {
			ClusterName string `json:"cluster_name"`
			ClusterID   uint64 `json:"cluster_id,string"`
			placement.Summary
		}{topology.ClusterName, topology.ClusterId, summary})
	}
	_, err := fmt.Fprintf(command.OutOrStdout(),
		"%s cluster %q: %d nodes in %d zones, %d shards, %d replicas each.\nA node has %d to %d replicas and at most %d peers. A zone has at most %d replicas of a shard.\n"+
			"Cluster ID: %d\nSet it as cluster-id on every node, and as ONELOG_CLUSTER_ID for clients and commands.\n",
		verb, topology.ClusterName, summary.NodeCount, summary.ZoneCount, summary.ShardCount, topology.ReplicaCount,
		summary.MinReplicas, summary.MaxReplicas, summary.MaxPeers, summary.MaxReplicasPerZone, topology.ClusterId)
	return err
}
