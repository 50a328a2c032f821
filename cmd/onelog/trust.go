package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/keyspace"
)

func init() { rootCommand.AddCommand(newTrustCommand()) }

func newTrustCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trust-disks [SHARD...]",
		Short: "Let shards resume that wait for evidence of current disks",
		Long: `After a reboot, a replica votes only once enough other voters have shown that its disk is current.
This command ends that wait in the given shards (default: all that have no leader), and fails unless they
get one. If one of their disks was rolled back, acknowledged writes may be lost, so start the missing
nodes instead if you can. As after recover, each such shard begins a new history, and its on_expiry
waits for "onelog resume". Without --accept-data-loss, the command only lists the waiting replicas.`,
	}
	flags := addAdminFlags(command, changeTimeout)
	acceptsLoss := command.Flags().Bool("accept-data-loss", false, "let the waiting replicas vote")
	ignoresSilentNodes := command.Flags().Bool("ignore-silent-nodes", false, "continue although the nodes that do not answer can be a majority of a shard")
	keptHistoryNumber := command.Flags().Uint64("keep-history", 0, `continue this one of the conflicting histories that "onelog status" lists for SHARD, and erase the others`)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		shardIDs, err := parseIDs("shard", arguments)
		if err != nil {
			return err
		}
		admin, err := connectAdmin(command, flags)
		if err != nil {
			return err
		}
		defer admin.Close()
		for _, shardID := range shardIDs {
			if err := cluster.CheckShardID(admin.GetTopology(), shardID); err != nil {
				return err
			}
		}
		if command.Flags().Changed("keep-history") {
			if len(shardIDs) != 1 || !*acceptsLoss {
				return errors.New("nothing was changed: --keep-history needs exactly one SHARD and --accept-data-loss")
			}
			tolerateOutputErrors(command)
			if err := admin.KeepHistory(command.Context(), shardIDs[0], *keptHistoryNumber); err != nil {
				return err
			}
			fmt.Fprintf(command.ErrOrStderr(), "Kept history %d of shard %d.\n%s\n", *keptHistoryNumber, shardIDs[0], resumeAdvice)
			return nil
		}
		survey := admin.TakeSurvey(command.Context())
		if err := checkVotersArePresent(survey.ListReplacedVoters(shardIDs)); err != nil {
			return err
		}
		waiting := survey.ListWaitingReplicas(shardIDs)
		isDataReplica := func(replica cluster.ShardProblem) bool { return replica.ShardID != keyspace.MetadataShard }
		if format.GetVersion(survey.Topology) < format.EpochVersion && slices.ContainsFunc(waiting, isDataReplica) {
			fmt.Fprintf(command.ErrOrStderr(), "Trusting these disks raises the format version to %d. Every node, also one that is down now, then needs this release.\n", format.EpochVersion)
		}
		if *acceptsLoss {
			tolerateOutputErrors(command)
			waiting, err = admin.TrustDisksUntilLed(command.Context(), survey, shardIDs, *ignoresSilentNodes)
			if slices.ContainsFunc(waiting, isDataReplica) {
				fmt.Fprintln(command.ErrOrStderr(), resumeAdvice)
			}
			if err != nil {
				return err
			}
		}
		switch output := command.OutOrStdout(); {
		case flags.json:
			err = printJSON(output, map[string][]cluster.ShardProblem{"waiting_replicas": waiting})
		case *acceptsLoss || len(waiting) == 0:
			fmt.Fprintf(output, "Trusted the disks of %d waiting replicas.\n", len(waiting))
		default:
			for _, line := range cluster.DescribeShardProblems(waiting) {
				fmt.Fprintln(output, escapeText(line))
			}
		}
		if err == nil && !*acceptsLoss && len(waiting) > 0 {
			return fmt.Errorf("nothing was changed: add --accept-data-loss to let %d replicas vote", len(waiting))
		}
		return err
	}
	return command
}

// checkVotersArePresent returns an error for the shards to which trusted disks would give no majority.
func checkVotersArePresent(replaced []cluster.ShardProblem) error {
	if len(replaced) == 0 {
		return nil
	}
	var shardIDs []uint32
	for _, voter := range replaced {
		shardIDs = append(shardIDs, voter.ShardID)
	}
	return fmt.Errorf(`nothing was changed: trusted disks give shards %s no majority, because the nodes that "onelog status" lists run with other data directories: %s; `+
		"for other shards, name them as arguments", formatIDs(slices.Compact(shardIDs)), cluster.ReplacedVoterAdvice)
}
