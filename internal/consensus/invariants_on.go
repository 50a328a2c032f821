//go:build invariants

package consensus

const checksInvariants = true
