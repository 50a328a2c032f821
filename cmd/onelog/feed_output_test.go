package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFeedOutput_EndsOnlyAnIncompleteLine(t *testing.T) {
	for content, expected := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{\"sha": "{}\n{\"sha\n"} {
		path := filepath.Join(t.TempDir(), "changes.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		require.NoError(t, (&feedOutput{writer: file}).endIncompleteLine())
		require.NoError(t, file.Close())
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}
