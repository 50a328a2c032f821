package api_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestCommands_RefuseAPathThatIsNotLocal(t *testing.T) {
	directory, addresses := t.TempDir(), devtest.ReserveAddresses(t)
	requireRefusal := func(t *testing.T, path, variable string, arguments ...string) {
		c := commandLine{environment: []string{"ONELOG_ENDPOINTS=" + addresses[0]}}
		if variable != "" {
			c.environment = append(c.environment, variable+"="+path)
		}
		command := c.newCommand(devtest.NewContext(t), t, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.Error(t, err, "%s %q", variable, arguments)
		require.Contains(t, string(output), `use a local path, or "./`+path+`"`, "%s %q", variable, arguments)
		created, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, created, "%s %q", variable, arguments)
	}
	server := []string{"server", "--client-address", addresses[0], "--http-address", addresses[1], "--peer-address", addresses[2]}
	for _, path := range []string{"unknown://bucket/name", "file:///backups", "~/backups", "-"} {
		commands := [][]string{
			{"backup"}, {"backup", "--check"}, {"restore"}, {"recover", "--backup"}, {"import", "-", "--checkpoint"}, {"inspect", "--data-dir"},
			{"dev", "--data-dir"}, {"cert", "ca", "--dir"}, {"chaos", "--output-dir"}, {"bench", "--cluster-file"}, {"status", "--tls-ca"},
			slices.Concat(server, []string{"--data-dir"}), slices.Concat(server, []string{"--config"}),
		}
		if path != "-" {
			commands = append(commands, []string{"export"}, []string{"import"}, []string{"txn"}, []string{"put", "key", "--file"})
		}
		for _, arguments := range commands {
			requireRefusal(t, path, "", append(arguments, path)...)
		}
		requireRefusal(t, path, "ONELOG_TLS_KEY", "get", "key")
		requireRefusal(t, path, "ONELOG_CONFIG", server...)
		requireRefusal(t, path, "ONELOG_DATA_DIR", server...)
		requireRefusal(t, path, "", slices.Concat(server, []string{"--config", writeFile(t, `data-dir: "`+path+`"`)})...)
	}
}
