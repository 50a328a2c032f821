package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/devcluster"
)

const defaultDevBasePort = 7401

func init() { rootCommand.AddCommand(newDevCommand()) }

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "dev [flags] [-- SERVER_FLAGS]",
		Short: "Run a local cluster, one process per node",
		Long: `Run a local cluster in the foreground, until SIGINT or SIGTERM.

Existing data is reopened with its own counts and ports. A killed node stays down;
its command in DATA_DIR/cluster.json restarts it. Flags after -- go to every node.`,
		Example: "  onelog dev\n  onelog dev --nodes 45 --shards 1500 -- --memory-budget 1GiB",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q: put server flags after --", arguments[0])
			}
			options.ServerArguments = arguments
			return runDev(command, options, timeout)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", devcluster.DefaultNodeCount, "number of nodes")
	flags.IntVar(&options.ShardCount, "shards", devcluster.DefaultShardCount, "number of shards")
	flags.IntVar(&options.ReplicaCount, "replicas", devcluster.DefaultReplicaCount, "replicas per shard; the default is limited to --nodes")
	flags.StringVar(&options.DataDirectory, "data-dir", "onelog-data", "directory for the nodes' data and logs")
	flags.IntVar(&options.BasePort, "base-port", defaultDevBasePort, "first port; each node uses three")
	flags.BoolVar(&options.TLS, "tls", false, "use mutual TLS from now on, with certificates in DATA_DIR/certs")
	flags.IntVar(&options.Scatter, "scatter", 1, "placement of a new cluster: see init")
	flags.BoolVar(&options.RandomPlacement, "random-placement", false, "placement of a new cluster: see init")
	flags.DurationVar(&timeout, "timeout", devcluster.DefaultStartTimeout, "how long the start may take")
	return command
}

func runDev(command *cobra.Command, options devcluster.Options, timeout time.Duration) error {
	if timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected a positive duration", timeout)
	}
	// An omitted flag leaves the value to the existing data or to the default.
	for name, value := range map[string]*int{
		"nodes": &options.NodeCount, "shards": &options.ShardCount, "replicas": &options.ReplicaCount, "base-port": &options.BasePort,
	} {
		if !command.Flags().Changed(name) {
			*value = 0
		} else if *value < 1 {
			return fmt.Errorf("--%s is %d, expected at least 1", name, *value)
		}
	}
	existing, err := devcluster.ReadShape(options.DataDirectory)
	if err != nil {
		return err
	}
	if options.BasePort == 0 && existing.BasePort == 0 {
		options.BasePort = defaultDevBasePort
	}
	if options.Binary, err = findStableExecutable(options.DataDirectory); err != nil {
		return err
	}
	options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))

	tolerateOutputErrors(command)
	ctx := command.Context()
	fmt.Fprintf(command.ErrOrStderr(), "Starting the cluster in %s\n", options.DataDirectory)
	startCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	cluster, err := devcluster.Start(startCtx, options)
	if err != nil {
		return err
	}
	if err := cluster.AcceptWallClock(startCtx); err != nil {
		return errors.Join(err, cluster.Stop())
	}
	printDevUsage(command.OutOrStdout(), cluster)
	<-ctx.Done()
	fmt.Fprintln(command.ErrOrStderr(), "Stopping the nodes")
	return cluster.Stop()
}

// findStableExecutable returns a path of this program that outlives the process.
// "go run" builds into a directory that it may delete, so that binary is copied.
func findStableExecutable(dataDirectory string) (string, error) {
	executable, err := os.Executable()
	if err != nil || !strings.Contains(executable, "go-build") {
		return executable, err
	}
	program, err := os.ReadFile(executable)
	if err := errors.Join(err, os.MkdirAll(dataDirectory, 0o700)); err != nil {
		return "", err
	}
	// A running node may still use the old copy, which only a rename can replace.
	copyPath := filepath.Join(dataDirectory, "onelog")
	if err := os.WriteFile(copyPath+".tmp", program, 0o700); err != nil {
		return "", err
	}
	return copyPath, os.Rename(copyPath+".tmp", copyPath)
}

func printDevUsage(output io.Writer, cluster *devcluster.Cluster) {
	shape, first := cluster.GetShape(), cluster.GetNodes()[0]
	fmt.Fprintf(output, "Ready: %d nodes, %d shards, %d replicas per shard. Nodes and log files: %s\n\nTry in another terminal:\n\n",
		shape.NodeCount, shape.ShardCount, shape.ReplicaCount, cluster.GetFilePath())
	if shape.BasePort != defaultDevBasePort {
		endpoints := cluster.GetEndpoints()
		fmt.Fprintf(output, "  export ONELOG_ENDPOINTS=%s ONELOG_CLUSTER_ID=%d\n", strings.Join(endpoints[:min(len(endpoints), 5)], ","), shape.ClusterID)
	}
	curl := "curl http"
	if shape.TLS {
		files := devcluster.GetCertificateFiles(filepath.Dir(cluster.GetFilePath()), "admin")
		fmt.Fprintf(output, "  export ONELOG_TLS_CA=%s ONELOG_TLS_CERT=%s ONELOG_TLS_KEY=%s\n",
			quoteShellWord(files.CA), quoteShellWord(files.Certificate), quoteShellWord(files.Key))
		curl = `curl --cacert "$ONELOG_TLS_CA" --cert "$ONELOG_TLS_CERT" --key "$ONELOG_TLS_KEY" https`
	}
	for _, arguments := range []string{
		"put greeting hello",
		"get greeting",
		"incr '{acct:7}/balance' 100",
		"status",
		"bench --keys 100000 --rate 5000 --duration 10s",
	} {
		fmt.Fprintf(output, "  %s %s\n", quoteShellWord(first.Command[0]), arguments)
	}
	fmt.Fprintf(output, "  %s://%s/v1/kv/greeting\n\nPress Ctrl-C to stop.\n", curl, first.HTTPAddress)
}

func quoteShellWord(word string) string {
	if !strings.ContainsAny(word, " \t\n'\"\\$`!&|;<>()[]{}*?#~") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
