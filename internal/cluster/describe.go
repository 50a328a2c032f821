package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// maxListLength is the number of elements that FormatList names.
	maxListLength = 20
	// maxNamedNodes is the number of nodes that a summary names.
	maxNamedNodes = 9
)

// FormatIDs lists the first few IDs.
func FormatIDs(ids []uint32) string {
	return FormatList(ids, func(id uint32) string { return fmt.Sprint(id) })
}

// FormatList lists the first few elements.
func FormatList[T any](elements []T, formatElement func(T) string) string {
	if len(elements) == 0 {
		return "none"
	}
	var texts []string
	for _, element := range elements[:min(len(elements), maxListLength)] {
		texts = append(texts, formatElement(element))
	}
	if len(elements) > maxListLength {
		texts = append(texts, fmt.Sprintf("and %d more", len(elements)-maxListLength))
	}
	return strings.Join(texts, " ")
}

// DescribeShardProblems returns one line for the shards that have one node and reason, ordered by node.
func DescribeShardProblems(problems []ShardProblem) (lines []string) {
	var groups []ShardProblem
	shardIDs := map[ShardProblem][]uint32{}
	for _, problem := range problems {
		group := ShardProblem{NodeID: problem.NodeID, Reason: problem.Reason}
		if shardIDs[group] == nil {
			groups = append(groups, group)
		}
		shardIDs[group] = append(shardIDs[group], problem.ShardID)
	}
	slices.SortStableFunc(groups, func(a, b ShardProblem) int { return cmp.Compare(a.NodeID, b.NodeID) })
	for _, group := range groups {
		lines = append(lines, fmt.Sprintf("Node %d, shards %s: %s", group.NodeID, FormatIDs(shardIDs[group]), group.Reason))
	}
	return lines
}

// formatCount returns count with the singular or the plural of noun.
func formatCount(count int, noun string) string {
	return humanize.Comma(int64(count)) + " " + english.PluralWord(count, noun, "")
}

// formatNodeIDs returns text such as "nodes 3, 4 and 5".
func formatNodeIDs(ids []uint32) string {
	var names []string
	for _, id := range ids[:min(len(ids), maxNamedNodes)] {
		names = append(names, fmt.Sprint(id))
	}
	if len(ids) > maxNamedNodes {
		names = append(names, fmt.Sprint(len(ids)-maxNamedNodes, " more"))
	}
	return english.PluralWord(len(ids), "node", "") + " " + english.WordSeries(names, "and")
}

// describeNodes returns a clause with nodes as its subject. It names a single node by its address too.
func describeNodes(nodes []NodeStatus, singular, plural string) string {
	if len(nodes) == 1 {
		return fmt.Sprintf("node %d (%s) %s", nodes[0].ID, nodes[0].ClientAddress, singular)
	}
	var ids []uint32
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return formatNodeIDs(ids) + " " + plural
}

func containsAny(message string, texts ...string) bool {
	return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(message, text) })
}

// isPollTimeout also recognizes the timeout of a handshake, at which gRPC closes the connection itself.
func isPollTimeout(err error) bool {
	return status.Code(err) == codes.DeadlineExceeded ||
		containsAny(err.Error(), "i/o timeout", "deadline exceeded", "within timeout", "use of closed network connection")
}

// describePollFailure explains why the node at address has returned no status. gRPC reports every
// failure of a connection as Unavailable, and keeps only the text of its cause.
func describePollFailure(address string, err error) string {
	failure := status.Convert(err)
	message := failure.Message()
	switch {
	case isPollTimeout(err):
		return fmt.Sprintf("%s does not answer, so the node is paused, overloaded, powered off or cut off", address)
	case failure.Code() != codes.Unavailable:
		return message
	case containsAny(message, "connection refused"):
		return fmt.Sprintf("%s refuses connections, so the process does not run", address)
	case containsAny(message, "no route to host", "network is unreachable"):
		return fmt.Sprintf("the network has no route to %s", address)
	case containsAny(message, "no such host", "produced zero addresses", "server misbehaving"):
		return fmt.Sprintf("the host name of %s does not resolve", address)
	case containsAny(message, "EOF", "connection reset", "broken pipe", "goaway"):
		return fmt.Sprintf("%s has closed the connection, as a node does when it exits", address)
	}
	if _, cause, isTransportError := strings.Cut(message, `desc = "`); isTransportError {
		cause = strings.TrimPrefix(strings.TrimSuffix(cause, `"`), "transport: ")
		return fmt.Sprintf("the connection to %s has failed: %s", address, strings.ReplaceAll(cause, `\"`, `"`))
	}
	return message
}
