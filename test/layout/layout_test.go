// Package layout tests the direction of the imports.
package layout

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/dorellpay/onelog/"

// layers lists the packages under internal from the bottom up. A package imports only from
// its own layer and lower ones. The longest matching directory decides.
var layers = [][]string{
	{"admission", "budget", "clock", "fifo", "format", "keyspace", "leaders", "network", "prefetch", "priority", "request", "retry", "shardtime", "wakeup", "wire"},
	{"eventloop", "discovery", "jsonapi", "router", "rpc", "server/security"},
	{"storage", "txn"},
	{"kv", "mesh", "snapshot", "transport"},
	{"consensus"},
	{"shard", "archive"},
	{"node/datadir", "node/health", "node/transfer"},
	{"node/parts", "node/repair"},
	{"node"},
	{"cluster"},
	{"logreader"},
	{"backup"},
	{"feed", "recovery"},
	{"server"},
	{"daemon", "servercmd", "settings"},
	{"devcluster", "testkit/history"},
	{"bench", "chaos"},
	{"testkit"},
}

func findLayer(t *testing.T, path string) int {
	layer, matchedSize := -1, 0
	for index, directories := range layers {
		for _, directory := range directories {
			if strings.HasPrefix(path+"/", modulePrefix+"internal/"+directory+"/") && len(directory) > matchedSize {
				layer, matchedSize = index, len(directory)
			}
		}
	}
	require.GreaterOrEqual(t, layer, 0, "package %s is in no layer", path)
	return layer
}

// listPackages returns a field of each package that matches pattern, by import path.
func listPackages(t *testing.T, field, pattern string) map[string][]string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, modulePrefix+pattern).Output()
	require.NoError(t, err)
	packages := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		packages[paths[0]] = paths[1:]
	}
	require.NotEmpty(t, packages)
	return packages
}

func TestImports_PointDownward(t *testing.T) {
	for path, imports := range listPackages(t, "Imports", "internal/...") {
		layer := findLayer(t, path)
		for _, imported := range imports {
			if strings.HasPrefix(imported, modulePrefix+"internal/") {
				require.LessOrEqual(t, findLayer(t, imported), layer, "%s imports %s", path, imported)
			}
		}
	}
}

func TestConsensus_DoesNotDependOnRequests(t *testing.T) {
	dependencies := listPackages(t, "Deps", "internal/consensus")[modulePrefix+"internal/consensus"]
	require.True(t, slices.Contains(dependencies, "go.etcd.io/raft/v3"))
	require.NotContains(t, dependencies, modulePrefix+"internal/kv")
	require.NotContains(t, dependencies, modulePrefix+"internal/request")
}

func TestClient_LinksNoLibraryOfTheServer(t *testing.T) {
	dependencies := listPackages(t, "Deps", "client")[modulePrefix+"client"]
	require.Contains(t, dependencies, modulePrefix+"internal/router")
	for _, dependency := range dependencies {
		require.NotRegexp(t, `^(go\.etcd\.io/raft|github\.com/cockroachdb/pebble|github\.com/minio|filippo\.io)`, dependency)
	}
}
