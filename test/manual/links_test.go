// Package manual_test checks the manual: its links, its runbooks and the commands of its tutorial.
package manual_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern = regexp.MustCompile("(?ms)^ *```(\\w*)\n(.*?)^ *```$")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// anchorOmissionPattern matches what GitHub omits from a heading's anchor.
	anchorOmissionPattern = regexp.MustCompile(`[^\w\- ]`)
	pagePathPattern       = regexp.MustCompile(`(?:^|[\s("']|\.\./)(docs/[\w/-]+\.md)`)
)

func readFile(t *testing.T, files fs.FS, name string) string {
	content, err := fs.ReadFile(files, name)
	require.NoError(t, err)
	return string(content)
}

// listFiles returns the files in or under roots that have one of extensions.
func listFiles(t *testing.T, extensions []string, roots ...string) (names []string) {
	for _, root := range roots {
		require.NoError(t, fs.WalkDir(repository, root, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Name() == "node_modules" {
				return fs.SkipDir
			}
			if slices.Contains(extensions, path.Ext(name)) {
				names = append(names, name)
			}
			return err
		}))
	}
	require.NotEmpty(t, names)
	return names
}

func listPages(t *testing.T, roots ...string) []string {
	return listFiles(t, []string{".md"}, roots...)
}

// link is a relative link. Its file is relative to the repository's root, and its anchor may be empty.
type link struct{ file, anchor string }

func listLinks(t *testing.T, files fs.FS, page string) (links []link) {
	prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(readFile(t, files, page), ""), "")
	for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
		file, anchor, _ := strings.Cut(match[1], "#")
		if file == "" {
			links = append(links, link{page, anchor})
		} else if !strings.Contains(file, "://") {
			links = append(links, link{path.Join(path.Dir(page), file), anchor})
		}
	}
	return links
}

func listAnchors(t *testing.T, files fs.FS, page string) (anchors []string) {
	prose := codeBlockPattern.ReplaceAllString(readFile(t, files, page), "")
	for _, match := range headingPattern.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorOmissionPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func findBrokenLinks(t *testing.T, files fs.FS, page string) []link {
	return slices.DeleteFunc(listLinks(t, files, page), func(target link) bool {
		_, err := fs.Stat(files, target.file)
		return err == nil && (target.anchor == "" || slices.Contains(listAnchors(t, files, target.file), target.anchor))
	})
}

func TestFindBrokenLinks_ReportsMissingFilesAndAnchors(t *testing.T) {
	files := fstest.MapFS{
		"b.md": {Data: []byte("# Run `init`, once\n```sh\n# comment\n```\n")},
		"part/a.md": {Data: []byte("# A\n[1](../b.md#run-init-once) [2](#a) [3](https://example.com/c.md) `[4](code.md)`\n" +
			"[5](b.md) [6](../b.md#comment) [`7`](#b)\n")},
	}
	expected := []link{{"part/b.md", ""}, {"b.md", "comment"}, {"part/a.md", "b"}}
	require.Equal(t, expected, findBrokenLinks(t, files, "part/a.md"))
}

func TestLinks_LeadToExistingFilesAndHeadings(t *testing.T) {
	for _, page := range listPages(t, "README.md", "CONTRIBUTING.md", "CHANGELOG.md", "docs", "examples", "bench", "tools") {
		assert.Empty(t, findBrokenLinks(t, repository, page), page)
	}
}

func TestSources_NameOnlyExistingPages(t *testing.T) {
	extensions := []string{".go", ".proto", ".py", ".sh", ".txt", ".yaml", ".yml"}
	for _, source := range listFiles(t, extensions, "bench", "client", "cmd", "deploy", "examples", "internal", "proto", "test", "tools") {
		for line := range strings.Lines(readFile(t, repository, source)) {
			if !strings.Contains(line, "docs/") {
				continue
			}
			for _, match := range pagePathPattern.FindAllStringSubmatch(line, -1) {
				_, err := fs.Stat(repository, match[1])
				assert.NoError(t, err, source)
			}
		}
	}
}

func TestPages_AreReachableFromTheREADME(t *testing.T) {
	reached := []string{"README.md"}
	for index := 0; index < len(reached); index++ {
		for _, target := range listLinks(t, repository, reached[index]) {
			if strings.HasPrefix(target.file, "docs/") && path.Ext(target.file) == ".md" && !slices.Contains(reached, target.file) {
				reached = append(reached, target.file)
			}
		}
	}
	assert.ElementsMatch(t, listPages(t, "README.md", "docs"), reached)
}

func TestUserPages_DoNotLinkIntoTheJournal(t *testing.T) {
	for _, page := range listPages(t, "README.md", "docs", "examples") {
		for _, target := range listLinks(t, repository, page) {
			assert.True(t, strings.HasPrefix(page, "docs/internals/") || !strings.HasPrefix(target.file, "journal"), "%s links to %s", page, target.file)
		}
	}
}
