package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

const repositoryJournal = "../../" + directory

func newEntryFile(header string) *fstest.MapFile {
	return &fstest.MapFile{Data: []byte("---\n" + header + "\n---\n# Title\n")}
}

func TestJournal_HasAValidHeaderInEveryEntry(t *testing.T) {
	entries, err := readEntries(os.DirFS(repositoryJournal))
	require.NoError(t, err)
	require.NotEmpty(t, entries)
}

func TestJournal_HasACurrentIndex(t *testing.T) {
	expected, err := buildIndex(os.DirFS(repositoryJournal))
	require.NoError(t, err)
	actual, err := os.ReadFile(filepath.Join(repositoryJournal, indexName))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), `%s/%s is outdated: run "go run ./tools/journal"`, directory, indexName)
}

func TestBuildIndex_ListsDecisionsFirstAndMarksSupersededEntries(t *testing.T) {
	index, err := buildIndex(fstest.MapFS{
		"a.md":    newEntryFile("kind: bug\narea: log\nstatus: open"),
		"b.md":    newEntryFile("kind: decision\narea: time\nstatus: current\nsupersedes: [a.md]"),
		indexName: {},
	})
	require.NoError(t, err)
	require.Regexp(t, `(?s)## Decisions.*\| time \| \[Title\]\(b.md\) \| current \|.*## Bugs.*\(a.md\) \| superseded by \[b\]\(b.md\) \|`, string(index))
}

func TestBuildIndex_RejectsAnInvalidHeader(t *testing.T) {
	for expected, file := range map[string]*fstest.MapFile{
		"expected a header":       {Data: []byte("# Title\n")},
		`kind is "idea"`:          newEntryFile("kind: idea\narea: log\nstatus: current"),
		`area is ""`:              newEntryFile("kind: bug\nstatus: current"),
		`status is "done"`:        newEntryFile("kind: bug\narea: log\nstatus: done"),
		"field author not found":  newEntryFile("kind: bug\narea: log\nstatus: current\nauthor: a"),
		`supersedes names "b.md"`: newEntryFile("kind: bug\narea: log\nstatus: current\nsupersedes: [b.md]"),
	} {
		_, err := buildIndex(fstest.MapFS{"a.md": file})
		require.ErrorContains(t, err, expected)
	}
}
