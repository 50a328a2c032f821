package cluster

import (
	"fmt"
	"time"

	"github.com/dorellpay/onelog/internal/clock"
)

// problemKind classifies NodeStatus.Problem.
type problemKind int

const (
	kindNone problemKind = iota
	kindDown
	kindStarting
	kindStopping
	kindDiskFull
	kindNoClusterTime
	kindNoMajority
	kindNotServing
	kindOther
)

func (n NodeStatus) getProblemKind() problemKind {
	switch {
	case n.isDown():
		return kindDown
	case n.State == "starting":
		return kindStarting
	case n.State == "stopping":
		return kindStopping
	case n.IsDiskFull:
		return kindDiskFull
	case n.LacksClusterTime:
		return kindNoClusterTime
	case n.State != "active":
		return kindNotServing
	case n.isStalled() && n.PlacedCount > 0 && n.minorityCount == n.PlacedCount:
		return kindNoMajority
	case n.isStalled():
		return kindNotServing
	case n.Problem != "":
		return kindOther
	default:
		return kindNone
	}
}

// nodeFault describes a kind of problem that single nodes have.
type nodeFault struct {
	// getDetail returns "" for a node without the fault.
	getDetail func(NodeStatus) string
	// singular and plural follow the names of the nodes.
	singular, plural, advice string
	// isHarmless is set if the fault itself costs no replica, even on a node that has some.
	isHarmless bool
}

func listNodeFaults() []nodeFault {
	describeProblemOf := func(kind problemKind) func(NodeStatus) string {
		return func(node NodeStatus) string {
			if node.getProblemKind() != kind {
				return ""
			}
			return node.describeProblem()
		}
	}
	return []nodeFault{{
		getDetail: describeProblemOf(kindDown), singular: "is down", plural: "are down",
		advice: "Start these nodes, or restore the network to them.",
	}, {
		getDetail: describeProblemOf(kindStarting), singular: "is starting", plural: "are starting",
	}, {
		getDetail: describeProblemOf(kindStopping), singular: "is stopping", plural: "are stopping",
	}, {
		getDetail: describeProblemOf(kindDiskFull), singular: "has a full disk", plural: "have full disks",
		advice: "A shard whose majority needs a full disk accepts only reads and deletes.",
	}, {
		getDetail: describeProblemOf(kindNoClusterTime), singular: "does not know cluster time", plural: "do not know cluster time",
	}, {
		getDetail: describeProblemOf(kindNotServing), singular: "cannot serve", plural: "cannot serve",
	}, {
		getDetail: describeProblemOf(kindOther), singular: "reports a problem", plural: "report problems",
	}, {
		getDetail: describeProblemOf(kindNoMajority), singular: "waits for other nodes", plural: "wait for other nodes", isHarmless: true,
	}, {
		getDetail: describeSlowness, singular: "is slow", plural: "are slow", isHarmless: true,
	}, {
		getDetail: describeWallClock, singular: "has a wrong wall clock", plural: "have wrong wall clocks", isHarmless: true,
	}, {
		getDetail: describePinning, singular: "cannot truncate its log", plural: "cannot truncate their logs", isHarmless: true,
	}, {
		getDetail: describePurgeProblem, singular: "has an overdue purge", plural: "have overdue purges", isHarmless: true,
		advice: "Their files still have erased values. Restore the named shard, or free disk space. The purge then continues by itself.",
	}}
}

func (s *Status) listNodeProblems() (problems []Problem) {
	for _, fault := range listNodeFaults() {
		problem := Problem{Severity: SeverityWarning, Advice: fault.advice}
		var nodes []NodeStatus
		for _, node := range s.Nodes {
			detail := fault.getDetail(node)
			if detail == "" {
				continue
			}
			nodes, problem.Details = append(nodes, node), append(problem.Details, detail)
			if !fault.isHarmless && node.isNeeded() {
				problem.Severity = SeverityDegraded
			}
		}
		if len(nodes) > 0 {
			problem.Summary = describeNodes(nodes, fault.singular, fault.plural)
			problems = append(problems, problem)
		}
	}
	return problems
}

// isNeeded reports whether a fault of the node makes the cluster unhealthy.
func (n NodeStatus) isNeeded() bool {
	return n.PlacedCount > 0 || n.ReplicaCount > 0 || n.IsDiskFull || n.hasUnrecordedLocation
}

func (n NodeStatus) describeProblem() string {
	if n.Problem == "" {
		return fmt.Sprintf("Node %d is %s", n.ID, n.State)
	}
	return fmt.Sprintf("Node %d (%s): %s", n.ID, n.State, n.Problem)
}

func describeSlowness(node NodeStatus) string {
	if node.SlowReason == "" {
		return ""
	}
	return fmt.Sprintf("Node %d is slow and yields its leaderships: %s", node.ID, node.SlowReason)
}

func describePurgeProblem(node NodeStatus) string {
	if node.PurgeProblem == "" {
		return ""
	}
	return fmt.Sprintf("Node %d has not purged erased values: %s", node.ID, node.PurgeProblem)
}

func describeWallClock(node NodeStatus) string {
	if node.AwaitsAcceptClock || clock.IsAgreement(node.WallClockAheadMs, 0) {
		return ""
	}
	return fmt.Sprintf(`Node %d: its wall clock differs from cluster time by %s; correct it, or run "onelog accept-clock"`,
		node.ID, node.getWallClockAhead())
}

func (n NodeStatus) getWallClockAhead() time.Duration {
	return (time.Duration(n.WallClockAheadMs) * time.Millisecond).Round(time.Second)
}

func describePinning(node NodeStatus) string {
	if len(node.PinningShards) == 0 {
		return ""
	}
	return fmt.Sprintf("Node %d: log pinned by shards %s", node.ID, FormatIDs(node.PinningShards))
}
