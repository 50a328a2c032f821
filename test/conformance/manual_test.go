//go:build external

package conformance_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// newPageCommand returns the command that runs the first program of the library's page against endpoint.
func (l library) newPageCommand(t *testing.T, endpoint string) *exec.Cmd {
	directory := t.TempDir()
	readProgram := func(language string) string {
		return strings.Replace(clustertest.ReadCodeBlocks(t, "../../docs/develop/"+l.name+".md", language)[0], "127.0.0.1:7401", endpoint, 1)
	}
	writeProgram := func(name, source string) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(source), 0o600))
		return filepath.Join(directory, name)
	}
	programs := filepath.Join(installDirectory, l.language, "programs")
	switch l.name {
	case "python":
		command := l.newCommand(t, target{}, strings.TrimSuffix(writeProgram("page.py", readProgram("python")), ".py"))
		command.Env = append(command.Env, "PYTHONPATH="+programs)
		return command
	case "java":
		imports, body, _ := strings.Cut(readProgram("java"), "\n")
		return l.newCommand(t, target{}, writeProgram("Page.java", imports+
			"import java.time.Duration; import java.util.List; class Page { public static void main(String[] arguments) throws Exception {"+body+"}}"))
	case "node":
		require.NoError(t, installErrors[l.language]())
		require.NoError(t, os.Symlink(filepath.Join(programs, "node_modules"), filepath.Join(directory, "node_modules")))
		return exec.CommandContext(devtest.NewContext(t), "node", writeProgram("page.mjs", readProgram("ts")))
	}
	return exec.CommandContext(devtest.NewContext(t), "go", "run", writeProgram("page.go", `package main
		import ("context"; "errors"; "fmt"; "github.com/dorellpay/onelog/client")
		func main() { _ = sendPayment(context.Background()) }
		func sendPayment(ctx context.Context) error {
		`+readProgram("go")+`
		if err == nil { fmt.Println(records[0].Counter) }
		return err }`))
}

func TestManual_RunsThePaymentOfEachLanguagePage(t *testing.T) {
	pages := slices.DeleteFunc(slices.Clone(libraries), func(current library) bool { return current.name == "asyncio" })
	runForEach(t, pages, func(t *testing.T, current library) {
		c := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 4})
		c.RequireSuccess("put", "{acct:7}/balance", "100")
		for range 2 {
			// A program whose timeout ends says so, and is repeated.
			devtest.WaitUntil(t, "the program prints the new balance", func() bool {
				command := current.newPageCommand(t, c.Endpoints[0])
				command.Env = slices.DeleteFunc(command.Env, func(variable string) bool { return strings.HasPrefix(variable, "ONELOG_") })
				output, err := command.CombinedOutput()
				require.NoError(t, err, "%s", output)
				require.NotContains(t, string(output), "declined")
				return strings.HasPrefix(string(output), "75")
			})
			require.Equal(t, "75", c.RequireSuccess("get", "{acct:7}/balance"))
		}
	})
}
