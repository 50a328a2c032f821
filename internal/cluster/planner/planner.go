// Package planner decides what the controller does next.
package planner

// BootstrapVersion is the version of the topology that init creates, and the
// only one with which a node may bootstrap replicas.
const BootstrapVersion = 1
