package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMutations_MatchTheSources(t *testing.T) {
	for _, current := range mutations {
		require.NoError(t, writeOverlays(current, overlay{}, "../..", t.TempDir()))
	}
}

func TestWriteOverlays_FailsWhenSourceDoesNotMatch(t *testing.T) {
	outdated := mutation{name: "outdated", replacements: []replacement{{"go.mod", "absent text", ""}}}
	require.ErrorContains(t, writeOverlays(outdated, overlay{}, "../..", t.TempDir()), "no longer contains")
}
