package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
)

func init() { rootCommand.AddCommand(newSetReplicasCommand()) }

func newSetReplicasCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-replicas COUNT",
		Short: "Change the number of replicas per shard",
		Long: `Change the number of replicas per shard. A write is acknowledged once a majority of that
number has stored it. The cluster adds or removes the replicas by itself, and status shows the progress.

COUNT is at least 3. A cluster with fewer replicas never changes its members: use backup and restore.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addAdminFlags(command, changeTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		replicaCount, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil {
			return fmt.Errorf("replica count %q is not an unsigned 32-bit integer", arguments[0])
		}
		return changeFleet(command, flags, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
			return admin.SetReplicaCount(ctx, &adminv1.SetReplicaCountRequest{ReplicaCount: uint32(replicaCount)})
		}, nil)
	}
	return command
}
