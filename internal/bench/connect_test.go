package bench

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

func TestConnect_VerifiesWorkloadsThroughEveryInterface(t *testing.T) {
	t.Parallel()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, TLS: true})
	application, err := client.New(t.Context(), client.Config{Endpoints: cluster.GetEndpoints(), TLS: cluster.GetDialer().TLS})
	require.NoError(t, err)
	defer application.Close()
	_, err = application.Put(t.Context(), "{acct:7}/balance", []byte("75"))
	require.NoError(t, err)
	for _, name := range Interfaces {
		t.Run(name, func(t *testing.T) {
			options := ConnectOptions{Client: client.Config{Endpoints: cluster.GetEndpoints(), TLS: cluster.GetDialer().TLS}, Interface: name, ClientCount: 1}
			if name == "stream" {
				options.ClientCount = 3
			}
			connection, err := Connect(t.Context(), options)
			require.NoError(t, err)
			defer connection.Close()
			if runtime.GOOS == "linux" {
				require.NoError(t, connection.MonitorNodes(cluster.GetFilePath()))
			}
			for _, workload := range []string{"payments", "authorize", "services", "scan", "large-value"} {
				report, err := Run(t.Context(), Config{Workload: workload, KeyCount: 50, MaxInFlight: 16, Duration: 500 * time.Millisecond}, connection.Target)
				require.NoError(t, err, workload)
				require.NoError(t, report.CheckVerified(), workload)
				require.Zero(t, report.ErrorCount, "%s: %v", workload, report.ErrorExamples)
				if report.Server != nil && report.WriteCount > 0 {
					require.Positive(t, report.Server.Counters["log_syncs"], workload)
					require.Positive(t, report.Server.PeakResidentBytes, workload)
				}
			}
		})
	}
	page, err := application.ScanPage(t.Context(), "{acct:7}/", "", 0)
	require.NoError(t, err)
	require.Len(t, page.Records, 1)
	require.Equal(t, "75", string(page.Records[0].Value))
}
