// Command journal writes journal/README.md from the headers of the entries. Run it in the repository's root.
package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

const (
	directory = "journal"
	indexName = "README.md"

	introduction = `# Journal

Each entry records a problem, the options with their numbers, and what failed, as they were when it was written.
The [manual](../README.md#manual) describes the present. ` + "`go run ./tools/journal`" + ` writes this index from the
[headers of the entries](../CONTRIBUTING.md#the-journal).
`
)

var (
	entryPattern = regexp.MustCompile(`(?s)^---\n(.*?\n)---\n+# ([^\n]+)\n`)
	areaPattern  = regexp.MustCompile(`^[a-z]+$`)
	// kinds is in the order of the index.
	kinds    = []string{"decision", "measurement", "check", "bug"}
	statuses = []string{"current", "open"}
)

type entry struct {
	Kind       string   `yaml:"kind"`
	Area       string   `yaml:"area"`
	Status     string   `yaml:"status"`
	Supersedes []string `yaml:"supersedes"`

	name, title string
}

func main() {
	index, err := buildIndex(os.DirFS(directory))
	if err == nil {
		err = os.WriteFile(filepath.Join(directory, indexName), index, 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func parseEntry(name string, content []byte) (entry, error) {
	match := entryPattern.FindSubmatch(content)
	if match == nil {
		return entry{}, errors.New(`expected a header between two lines of "---", followed by "# TITLE"`)
	}
	parsed := entry{name: name, title: string(match[2])}
	decoder := yaml.NewDecoder(bytes.NewReader(match[1]))
	decoder.KnownFields(true)
	err := decoder.Decode(&parsed)
	switch {
	case err != nil:
	case !slices.Contains(kinds, parsed.Kind):
		err = fmt.Errorf("kind is %q, expected one of %v", parsed.Kind, kinds)
	case !areaPattern.MatchString(parsed.Area):
		err = fmt.Errorf("area is %q, expected one word in lower case", parsed.Area)
	case !slices.Contains(statuses, parsed.Status):
		err = fmt.Errorf("status is %q, expected one of %v", parsed.Status, statuses)
	}
	return parsed, err
}

// readEntries returns the entries by name, or the errors of all that are invalid.
func readEntries(files fs.FS) (entries []entry, _ error) {
	names, err := fs.Glob(files, "*.md")
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == indexName })
	var failures []error
	for _, name := range names {
		content, err := fs.ReadFile(files, name)
		if err != nil {
			return nil, err
		}
		parsed, err := parseEntry(name, content)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", name, err))
		}
		for _, superseded := range parsed.Supersedes {
			if superseded == name || !slices.Contains(names, superseded) {
				failures = append(failures, fmt.Errorf("%s: supersedes names %q, expected the file name of another entry", name, superseded))
			}
		}
		entries = append(entries, parsed)
	}
	return entries, errors.Join(failures...)
}

func buildIndex(files fs.FS) ([]byte, error) {
	entries, err := readEntries(files)
	if err != nil {
		return nil, err
	}
	successorLinks := map[string][]string{}
	for _, successor := range entries {
		for _, name := range successor.Supersedes {
			successorLinks[name] = append(successorLinks[name], fmt.Sprintf("[%s](%s)", strings.TrimSuffix(successor.name, ".md"), successor.name))
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.Area, b.Area) })
	index := bytes.NewBufferString(introduction)
	for _, kind := range kinds {
		fmt.Fprintf(index, "\n## %ss\n\n| Area | Entry | Status |\n|---|---|---|\n", strings.ToUpper(kind[:1])+kind[1:])
		for _, listed := range entries {
			if listed.Kind != kind {
				continue
			}
			if links := successorLinks[listed.name]; links != nil {
				listed.Status = "superseded by " + strings.Join(links, ", ")
			}
			fmt.Fprintf(index, "| %s | [%s](%s) | %s |\n", listed.Area, strings.ReplaceAll(listed.title, "|", `\|`), listed.name, listed.Status)
		}
	}
	return index.Bytes(), nil
}
