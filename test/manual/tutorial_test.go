//go:build external

package manual_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const (
	// installScript is the only block that does not run, because it would replace the developer's binary.
	installScript = "go install ./cmd/onelog\nexport PATH=\"$(go env GOPATH)/bin:$PATH\"\n"
	devScript     = "onelog dev\n"

	defaultBasePort = 7401
	nodeCount       = 5
	portsPerNode    = 3
)

var (
	defaultAddressPattern = regexp.MustCompile(`127\.0\.0\.1:74\d\d`)
	// stepPattern matches a command, its indented continuation lines, and its output.
	stepPattern = regexp.MustCompile(`(?m)^\$ (.*\n(?: .*\n)*)((?:[^$].*\n)*)`)
	// singleAttemptPattern matches the commands that do not retry through an election or a stall by themselves.
	singleAttemptPattern = regexp.MustCompile(`^(curl|onelog status|onelog verify)\b`)
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

// terminal runs the commands of a page in one directory, with free ports in place of the default ones.
type terminal struct {
	t                 *testing.T
	binary, directory string
	basePort          int
	dev               *exec.Cmd
}

func newTerminal(t *testing.T) *terminal {
	// The reservation includes the ports of ten further nodes.
	basePort := netip.MustParseAddrPort(devtest.ReserveAddresses(t)[0]).Port()
	m := &terminal{t: t, binary: devtest.BuildBinary(t), directory: t.TempDir(), basePort: int(basePort)}
	t.Cleanup(m.stopDev)
	return m
}

func (m *terminal) formatAddress(portOffset int) string {
	return fmt.Sprint("127.0.0.1:", m.basePort+portOffset)
}

func (m *terminal) replaceAddresses(text string) string {
	return defaultAddressPattern.ReplaceAllStringFunc(text, func(address string) string {
		return m.formatAddress(int(netip.MustParseAddrPort(address).Port()) - defaultBasePort)
	})
}

// newCommand returns a shell in which onelog has the test's timeout and endpoints.
func (m *terminal) newCommand(script string) *exec.Cmd {
	var endpoints []string
	for index := range nodeCount {
		endpoints = append(endpoints, m.formatAddress(index*portsPerNode))
	}
	function := fmt.Sprintf(`onelog() { "$BINARY" "$@" --timeout %s; }; `, devtest.GetTimeout(m.t))
	command := exec.CommandContext(m.t.Context(), "bash", "-o", "pipefail", "-c", function+script)
	command.Dir = m.directory
	command.Env = append(os.Environ(), "BINARY="+m.binary, "ONELOG_ENDPOINTS="+strings.Join(endpoints, ","))
	return command
}

// restartDev stops a running dev command as Ctrl-C does, and waits until a new one is ready.
func (m *terminal) restartDev() {
	m.stopDev()
	output, err := os.Create(filepath.Join(m.t.TempDir(), "dev.log"))
	require.NoError(m.t, err)
	defer output.Close()
	dev := exec.Command(m.binary, "dev", "--base-port", strconv.Itoa(m.basePort), "--timeout", devtest.GetTimeout(m.t).String())
	dev.Dir, dev.Stdout, dev.Stderr = m.directory, output, output
	require.NoError(m.t, dev.Start())
	m.dev = dev
	devtest.WaitUntil(m.t, "dev prints Ready", func() bool {
		printed, err := os.ReadFile(output.Name())
		require.NoError(m.t, err)
		require.NotRegexp(m.t, `(?m)^onelog: `, string(printed))
		return strings.Contains(string(printed), "Ready")
	})
}

func (m *terminal) stopDev() {
	if dev := m.dev; dev != nil {
		m.dev = nil
		require.NoError(m.t, dev.Process.Signal(os.Interrupt))
		require.NoError(m.t, dev.Wait())
	}
}

// runStep requires that script prints expectedOutput, in which a line "..." stands for any lines.
// The script must fail if, and only if, that output is an error message.
func (m *terminal) runStep(script, expectedOutput string) {
	pattern := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(expectedOutput), "\\.\\.\\.\n", "(?:.*\n)*") + "$")
	var logOnce sync.Once
	devtest.WaitUntil(m.t, script, func() bool {
		output, err := m.newCommand(script).CombinedOutput()
		if len(output) > 0 && !bytes.HasSuffix(output, []byte("\n")) {
			output = append(output, '\n') // get ends a value with a newline only on a terminal.
		}
		if pattern.Match(output) && (err != nil) == strings.HasPrefix(expectedOutput, "onelog: ") {
			return true
		}
		mismatch := fmt.Sprintf("$ %sprinted:\n%swith error %v, expected:\n%s", script, output, err, expectedOutput)
		require.True(m.t, singleAttemptPattern.MatchString(script), mismatch)
		logOnce.Do(func() { m.t.Log(mismatch) })
		return false
	})
}

func (m *terminal) runConsoleBlock(block string) {
	require.Empty(m.t, stepPattern.ReplaceAllString(block, ""), "text without a command")
	for _, step := range stepPattern.FindAllStringSubmatch(m.replaceAddresses(block), -1) {
		m.runStep(step[1], step[2])
	}
}

func TestExternalTutorial_PrintsWhatItShows(t *testing.T) {
	m, consoleBlockCount := newTerminal(t), 0
	for _, block := range codeBlockPattern.FindAllStringSubmatch(readFile(t, repository, "docs/tutorial.md"), -1) {
		switch language, text := block[1], block[2]; {
		case language == "console":
			m.runConsoleBlock(text)
			consoleBlockCount++
		case text == devScript:
			m.restartDev()
		default:
			require.Equal(t, installScript, text, "a block that the test cannot run")
		}
	}
	require.Positive(t, consoleBlockCount)
}

func TestExternalREADME_PrintsWhatItShows(t *testing.T) {
	m, consoleBlockCount := newTerminal(t), 0
	m.restartDev()
	for _, block := range codeBlockPattern.FindAllStringSubmatch(readFile(t, repository, "README.md"), -1) {
		if block[1] == "console" {
			m.runConsoleBlock(block[2])
			consoleBlockCount++
		}
	}
	require.Positive(t, consoleBlockCount)
}
