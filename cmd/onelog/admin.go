package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/backup/bulk"
	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/discovery"
)

// The defaults of --timeout for commands that report on a cluster, change it, or transfer its data.
const (
	reportTimeout   = 15 * time.Second
	changeTimeout   = time.Minute
	transferTimeout = bulk.DefaultTimeout
)

const (
	// A step that has failed for retryNoticeDelay is reported, at most once per retryNoticeInterval.
	retryNoticeDelay    = 2 * time.Second
	retryNoticeInterval = 15 * time.Second
)

// addAdminFlags adds the client flags and --timeout to command and its subcommands.
func addAdminFlags(command *cobra.Command, defaultTimeout time.Duration) *clientFlags {
	flags := addClientFlags(command)
	command.PersistentFlags().DurationVar(&flags.retryTimeout, "timeout", defaultTimeout, "how long to retry a step that makes no progress")
	command.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if flags.retryTimeout <= 0 {
			return fmt.Errorf("--timeout is %s, expected a positive duration", flags.retryTimeout)
		}
		limiter := rate.Sometimes{Interval: retryNoticeInterval}
		printNotice := func(err error, elapsed time.Duration) {
			if elapsed >= retryNoticeDelay {
				limiter.Do(func() {
					fmt.Fprintf(command.ErrOrStderr(), "Retrying (--timeout %s): %s\n", flags.retryTimeout, escapeText(strings.ReplaceAll(err.Error(), "\n", "; ")))
				})
			}
		}
		command.SetContext(cluster.WithRetryPolicy(command.Context(), cluster.RetryPolicy{Timeout: flags.retryTimeout, OnRetry: printNotice}))
		return nil
	}
	return flags
}

// connectAdmin returns an administrative client, which the caller closes. It restricts
// all later connections to that client's cluster.
func connectAdmin(command *cobra.Command, flags *clientFlags) (*cluster.Client, error) {
	isUnnamed := flags.clusterID == ""
	admin, err := connectForStatus(command, flags)
	if err != nil || !isUnnamed {
		return admin, err
	}
	if err := discovery.RequireClusterID(flags.getEndpoints(), 0, admin.GetTopology().ClusterName); err != nil {
		admin.Close()
		return nil, err
	}
	return admin, nil
}

// connectForStatus is connectAdmin without the need for a cluster ID, which a user learns from the status.
func connectForStatus(command *cobra.Command, flags *clientFlags) (*cluster.Client, error) {
	dialer, err := flags.getDialer()
	if err != nil {
		return nil, err
	}
	config, err := flags.getClientConfig()
	if err != nil {
		return nil, err
	}
	admin, err := cluster.ConnectExpecting(command.Context(), dialer.Dial, config.Endpoints, config.ClusterID)
	if err != nil {
		return nil, fmt.Errorf("connect to the cluster: %w", err)
	}
	topology := admin.GetTopology()
	if config.ClusterName != "" && topology.ClusterName != config.ClusterName {
		admin.Close()
		return nil, fmt.Errorf("%s belongs to cluster %q (ID %d), expected name %q",
			strings.Join(config.Endpoints, ","), topology.ClusterName, topology.ClusterId, config.ClusterName)
	}
	flags.clusterID = strconv.FormatUint(topology.ClusterId, 10)
	return admin, nil
}
