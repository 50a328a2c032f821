package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetStatus_ReportsTheLastWriteBeforeAndAfterItIsApplied(t *testing.T) {
	g, leader := newLedGroup(t)
	leader.scratch.Evaluation.MayContain = func([]byte) bool { return false }
	require.Less(t, leader.GetStatus().LastWriteIndex, leader.GetLastIndex(), "an election is no write")
	g.submitOperation("applied")
	g.runUntilIdle(connectAll)
	appliedIndex := leader.GetAppliedIndex()
	require.Equal(t, appliedIndex, leader.GetStatus().LastWriteIndex)

	g.submitOperation("unapplied")
	g.runUntilIdle(connectNodes())
	require.Equal(t, appliedIndex+1, leader.GetStatus().LastWriteIndex)
	require.Equal(t, appliedIndex, leader.ExportState().LastWriteIndex)
}
