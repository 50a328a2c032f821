package bench

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

// countingDriver counts the answers of a Driver, except refusals.
type countingDriver struct {
	Driver
	answerCount *atomic.Int64
}

func (d countingDriver) Submit(ctx context.Context, message *onelogv1.Request, done func(*onelogv1.Response)) {
	d.Driver.Submit(ctx, message, func(response *onelogv1.Response) {
		isRefused := classifyResponse(response) == resultRefused
		if done(response); !isRefused {
			d.answerCount.Add(1)
		}
	})
}

// runOnCluster saturates target until it has answered requestCount requests.
func runOnCluster(t *testing.T, target Target, workload string, requestCount int64) *Report {
	t.Helper()
	var answerCount atomic.Int64
	ctx, drivers := devtest.NewContext(t), target.Drivers
	target.Drivers = nil
	for _, driver := range drivers {
		target.Drivers = append(target.Drivers, countingDriver{driver, &answerCount})
	}
	load, err := Prepare(ctx, Config{Workload: workload, KeyCount: 50, MaxInFlight: 16, GeneratorCount: 2, Timeout: maxTimeout, TokenTTL: longTokenTTL, HoldTTL: 200 * time.Millisecond}, target)
	require.NoError(t, err, workload)
	defer load.Close()
	require.NoError(t, load.Start(ctx, "measure"))
	devtest.WaitUntil(t, "the answers of "+workload, func() bool { return answerCount.Load() >= requestCount })
	return load.Finish(ctx)
}

func TestConnect_VerifiesWorkloadsThroughEveryInterface(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, TLS: true})
	ctx := devtest.NewContext(t)
	application, err := client.New(ctx, client.Config{Endpoints: cluster.GetEndpoints(), TLS: cluster.GetDialer().TLS})
	require.NoError(t, err)
	defer application.Close()
	_, err = application.Put(ctx, "{acct:7}/balance", []byte("75"))
	require.NoError(t, err)
	for _, name := range Interfaces {
		t.Run(name, func(t *testing.T) {
			options := ConnectOptions{Client: client.Config{Endpoints: cluster.GetEndpoints(), TLS: cluster.GetDialer().TLS}, Interface: name, ClientCount: 1, Timeout: maxTimeout}
			if name == "stream" {
				options.ClientCount = 3
			}
			connection, err := Connect(ctx, options)
			require.NoError(t, err)
			defer connection.Close()
			if runtime.GOOS == "linux" {
				require.NoError(t, connection.MonitorNodes(cluster.GetFilePath()))
				connection.Monitor.counterTimeout = maxTimeout
			}
			for _, workload := range []string{"payments", "authorize", "services", "scan", "large-value", "transfer-hot", "transfer-rebate", "hold"} {
				requestCount := int64(2000)
				if workload == "large-value" || workloads[workload].conservesMoney {
					requestCount = 300
				}
				report := runOnCluster(t, connection.Target, workload, requestCount)
				require.NoError(t, report.CheckVerified(), workload)
				require.Zero(t, report.ErrorCount, "%s: %v", workload, report.ErrorExamples)
				if report.Server != nil && report.WriteCount > 0 {
					require.Positive(t, report.Server.Counters["log_syncs"], workload)
					require.Positive(t, report.Server.PeakResidentBytes, workload)
				}
			}
		})
	}
	page, err := application.ScanPage(ctx, "{acct:7}/", "", 0)
	require.NoError(t, err)
	require.Len(t, page.Records, 1)
	require.Equal(t, "75", string(page.Records[0].Value))
}
