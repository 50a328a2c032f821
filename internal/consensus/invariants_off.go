//go:build !invariants

package consensus

// checksInvariants is set by the build tag "invariants", which is for tests. The checks
// pass over a replica's members and cached entries in each Process. See journal/consensus-simulator.md.
const checksInvariants = false
