package engine

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"
)

func TestPurge_RemovesAResultFromBeforeTheUpgradeThatARunHides(t *testing.T) {
	allowsRuns := false
	configure := func(options *Options) {
		options.AllowsRuns, options.Tuning.Compression = func() bool { return allowsRuns }, sstable.NoCompression
	}
	testWithRuns(t, configure, func(t *testing.T, f *runFixture) {
		f.flushRecords(f.makeResults(0, 10, 1_000_000), 1)
		oldVersion := f.model.records[string(makeResultKey(f.span, 3))]
		allowsRuns = true
		f.flushRecords(f.makeResults(3, 1, 1_000_000), 1)
		require.NotEmpty(t, f.findInFiles(oldVersion))

		require.NoError(t, f.engine.Purge(context.Background(), f.span))
		require.Empty(t, f.findInFiles(oldVersion))
		f.restartEngine()
		f.requireModel()
	})
}
