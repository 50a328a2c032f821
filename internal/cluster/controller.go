// Package cluster is the control plane: it creates a cluster, reports its
// status, and repairs, rebalances and scrubs it. It is off the data path.
package cluster
