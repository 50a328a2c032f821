// Package monitoring_test checks the metrics, the alert rules and the status
// page against real node processes.
package monitoring_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

// fetchPath returns the body of a reply with expectedStatus.
func fetchPath(t *testing.T, expectedStatus int, node devcluster.Node, config *tls.Config, path string) string {
	httpClient := devtest.NewHTTPClient(node.HTTPAddress, config)
	defer httpClient.Client.CloseIdleConnections()
	return httpClient.RequireStatus(t, expectedStatus, "GET", path, "").Body
}

// sumMetrics returns the sum over nodes of each series, by name with labels.
func sumMetrics(t *testing.T, config *tls.Config, nodes ...devcluster.Node) map[string]float64 {
	sums := map[string]float64{}
	for _, node := range nodes {
		addSeries(t, sums, fetchPath(t, http.StatusOK, node, config, "/metrics"))
	}
	return sums
}

// addSeries adds each series of text, which has the Prometheus text format, to sums.
func addSeries(t *testing.T, sums map[string]float64, text string) {
	for line := range strings.Lines(text) {
		if separator := strings.LastIndexByte(line, ' '); line[0] != '#' {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[separator:]), 64)
			require.NoError(t, err, line)
			sums[line[:separator]] += value
		}
	}
}

// startSecureCluster returns a cluster with TLS, and a loader of its certificates by name.
func startSecureCluster(t *testing.T) (*clustertest.Cluster, func(name string) *tls.Config) {
	directory := t.TempDir()
	nodes := clustertest.Start(t, devcluster.Options{DataDirectory: directory, NodeCount: 3, ReplicaCount: 3, TLS: true})
	nodes.RequireSuccess("cert", "client", "reader", "--dir", filepath.Join(directory, "certs"), "--read", "a")
	return nodes, func(name string) *tls.Config {
		config, err := devcluster.GetCertificateFiles(directory, name).LoadClientConfig()
		require.NoError(t, err)
		return config
	}
}

var (
	selectorPattern = regexp.MustCompile(`\b((?:onelog|process)_\w+)(\{[^}]*\})?`)
	matcherPattern  = regexp.MustCompile(`(\w+)=~?"([^"]*)"`)
)

func TestAlertRulesAndManual_NameOnlyExistingSeries(t *testing.T) {
	nodes, loadConfig := startSecureCluster(t)
	sums, archiveAddress := sumMetrics(t, loadConfig("reader"), nodes.GetNodes()[0]), devtest.ReserveAddresses(t)[0]
	source := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 1})
	archiver := source.StartCommand("archive", t.TempDir(), "--metrics-address", archiveAddress)
	devtest.WaitUntil(t, "the archive has a backup", func() bool { return strings.Contains(archiver.ReadOutput(), "a backup is complete") })
	addSeries(t, sums, fetchPath(t, http.StatusOK, devcluster.Node{HTTPAddress: archiveAddress}, nil, "/metrics"))
	series := slices.Collect(maps.Keys(sums))
	pages, err := filepath.Glob("../../docs/*/*.md")
	require.NoError(t, err)
	requiredPaths := []string{"../../deploy/alerts.yml", "../../docs/reference/metrics.md"}
	for _, path := range append(pages, requiredPaths...) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		selectors := selectorPattern.FindAllStringSubmatch(string(content), -1)
		if slices.Contains(requiredPaths, path) {
			require.NotEmpty(t, selectors, path)
		}
		for _, selector := range selectors {
			if selector[0] == "process_id" {
				continue // It is a field of the framed protocol.
			}
			matching := slices.DeleteFunc(slices.Clone(series), func(candidate string) bool {
				name, _, _ := strings.Cut(candidate, "{")
				// The manual names a histogram without a suffix.
				return name != selector[1] && (name != selector[1]+"_bucket" || filepath.Ext(path) != ".md")
			})
			assert.NotEmpty(t, matching, "%s in %s", selector[0], path)
			for _, matcher := range matcherPattern.FindAllStringSubmatch(selector[2], -1) {
				for value := range strings.SplitSeq(matcher[2], "|") {
					assert.Contains(t, strings.Join(matching, "\n"), fmt.Sprintf("%s=%q", matcher[1], value), "%s in %s", selector[0], path)
				}
			}
		}
	}
}

const stageMetric = "onelog_request_stage_duration_seconds"

func getStage(sums map[string]float64, suffix, requestType, stage string) float64 {
	return sums[fmt.Sprintf("%s_%s{stage=%q,type=%q}", stageMetric, suffix, stage, requestType)]
}

// sendWritesAndScans sends count requests of each type.
func sendWritesAndScans(ctx context.Context, t *testing.T, store *client.Client, count int) {
	for range count {
		_, err := store.Increment(ctx, "{a}/counter", 1)
		require.NoError(t, err)
		_, err = store.ScanPage(ctx, "{a}/", "", 1, client.WithConsistency(client.Linearizable))
		require.NoError(t, err)
	}
}

// During an election or a stall a client also probes for the leader, which is a read
// without this stage. So the exact count needs simulated time.
func TestMetrics_CountAnEngineReadForEveryScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		simulated := clustertest.StartSimulatedNode(t, 1)
		sendWritesAndScans(t.Context(), t, simulated.Client, 2000)
		recorder := httptest.NewRecorder()
		promhttp.HandlerFor(simulated.Registry, promhttp.HandlerOpts{}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		sums := map[string]float64{}
		addSeries(t, sums, recorder.Body.String())
		require.Positive(t, getStage(sums, "count", "read", "total"))
		require.Equal(t, getStage(sums, "count", "read", "total"), getStage(sums, "count", "read", "engine_read"))
	})
}

func TestMetrics_FollowLoadAndALostMajority(t *testing.T) {
	const shardCount = 8
	nodes := clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: shardCount})
	store, ctx := nodes.NewClient(), devtest.NewContext(t)
	var sums map[string]float64
	devtest.WaitUntil(t, "a sampled write, a sampled scan and one leader per shard", func() bool {
		sendWritesAndScans(ctx, t, store, 100)
		sums = sumMetrics(t, nil, nodes.GetNodes()...)
		return getStage(sums, "count", "write", "total") > 0 && getStage(sums, "count", "read", "engine_read") > 0 && sums["onelog_leaders"] == shardCount+1
	})
	// A scrape is not atomic, and a probe or a repeated attempt can finish during one.
	devtest.WaitUntil(t, "two scrapes with equal stages", func() bool {
		previous := sums
		sums = sumMetrics(t, nil, nodes.GetNodes()...)
		for name, value := range sums {
			if strings.HasPrefix(name, stageMetric) && value != previous[name] {
				return false
			}
		}
		return true
	})

	for requestType, stages := range map[string][]string{"write": {"queue", "commit"}, "read": {"queue", "read_confirmation"}} {
		stageSum := 0.0
		for _, stage := range []string{"queue", "engine_read", "commit", "read_confirmation"} {
			stageSum += getStage(sums, "sum", requestType, stage)
		}
		require.InEpsilon(t, getStage(sums, "sum", requestType, "total"), stageSum, 1e-6, requestType)
		for _, stage := range stages {
			require.Equal(t, getStage(sums, "count", requestType, "total"), getStage(sums, "count", requestType, stage), "%s %s", requestType, stage)
		}
	}
	require.Zero(t, getStage(sums, "count", "write", "read_confirmation"))
	require.EqualValues(t, 3*(shardCount+1), sums["onelog_replicas"])
	require.EqualValues(t, 3*(shardCount+1), sums["onelog_cluster_shards"])
	require.Zero(t, sums[`onelog_device_written_bytes_total{cause="engine_wal"}`])
	for _, name := range []string{
		`onelog_device_written_bytes_total{cause="log_payload"}`, "onelog_log_sync_batch_bytes_sum", "onelog_log_sync_duration_seconds_sum",
		"onelog_log_size_bytes", "onelog_log_replay_bytes", "onelog_elections_total",
	} {
		require.Positive(t, sums[name], name)
	}

	require.NoError(t, nodes.Kill(2))
	require.NoError(t, nodes.Kill(3))
	devtest.WaitUntil(t, "every shard is reported as leaderless", func() bool {
		return sumMetrics(t, nil, nodes.GetNodes()[0])["onelog_leaderless_shards"] == shardCount+1
	})
}

func TestStatusPage_RequiresAnAdministratorUnderTLS(t *testing.T) {
	nodes, loadConfig := startSecureCluster(t)
	fetchPath(t, http.StatusForbidden, nodes.GetNodes()[0], loadConfig("reader"), "/")
	// The page shows one poll, in which a stalled node is unreachable.
	devtest.WaitUntil(t, "the page shows no unreachable node", func() bool {
		body := fetchPath(t, http.StatusOK, nodes.GetNodes()[0], loadConfig("admin"), "/")
		require.Contains(t, body, nodes.GetNodes()[2].ClientAddress)
		return !strings.Contains(body, "unreachable")
	})
}
