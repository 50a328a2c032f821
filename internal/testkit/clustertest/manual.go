package clustertest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// ReadCodeBlocks returns the blocks in language of the Markdown file at path.
func ReadCodeBlocks(t *testing.T, path, language string) (blocks []string) {
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllSubmatch(page, -1) {
		blocks = append(blocks, string(match[1]))
	}
	return blocks
}

// RequireScript returns the standard output of a shell script whose commands must all succeed. In it, onelog has
// the cluster's endpoints and the test's timeout.
func (c *Cluster) RequireScript(directory, script string, variables ...string) string {
	c.t.Helper()
	function := fmt.Sprintf(`onelog() { "$BINARY" "$@" --timeout %s; }; `, devtest.GetTimeout(c.t))
	command := exec.CommandContext(devtest.NewContext(c.t), "bash", "-e", "-o", "pipefail", "-c", function+script)
	var diagnostics bytes.Buffer
	command.Dir, command.Stderr = directory, &diagnostics
	command.Env = slices.Concat(os.Environ(), variables, []string{"BINARY=" + c.getBinary(), "ONELOG_ENDPOINTS=" + strings.Join(c.Endpoints, ",")})
	output, err := command.Output()
	require.NoError(c.t, err, "%s%v\n%s%s", script, variables, output, &diagnostics)
	return string(output)
}
