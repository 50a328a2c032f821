//go:build external

package conformance_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestConnect_ChecksCertificatesAndTheClusterID(t *testing.T) {
	directory, otherDirectory := t.TempDir(), t.TempDir()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, TLS: true, DataDirectory: directory})
	valid := newTarget(cluster)
	valid.tls = devcluster.GetCertificateFiles(directory, "payments")
	for arguments, output := range map[string]string{"ca": otherDirectory, "client payments --read {a} --write {a}": filepath.Dir(valid.tls.CA)} {
		message, err := exec.CommandContext(t.Context(), devtest.BuildBinary(t), strings.Fields("cert --dir "+output+" "+arguments)...).CombinedOutput()
		require.NoError(t, err, "%s", message)
	}
	otherCA, otherCluster, otherHost, expired := valid, valid, valid, valid
	message, err := exec.CommandContext(t.Context(), devtest.BuildBinary(t), "cert", "--dir", filepath.Dir(valid.tls.CA), "client", "expired", "--validity", "1s").CombinedOutput()
	require.NoError(t, err, "%s", message)
	time.Sleep(2 * time.Second)
	expired.tls = devcluster.GetCertificateFiles(directory, "expired")
	otherCA.tls.CA = filepath.Join(otherDirectory, "ca.crt")
	otherCluster.clusterID++
	otherHost = otherHost.addProxiesAt(t, "127.0.0.2") // The certificates of the nodes do not name this address.
	otherHost.endpoints = []string{otherHost.proxies.getAddress(valid.endpoints[0])}
	t.Run("refusals", func(t *testing.T) {
		runForEachLibrary(t, func(t *testing.T, current library) {
			for expected, to := range map[string]target{"(?i)certif": otherCA, "expected": otherCluster, `127\.0\.0\.2`: otherHost} {
				_, err := current.connect(t, to)
				require.Error(t, err, expected)
				require.Regexp(t, expected, err.Error())
			}
			if current.language != "" {
				expired := expired
				expired.timeout = time.Minute
				_, err := current.connect(t, expired)
				require.ErrorContains(t, err, "connect to the cluster: ", "the connect ends before its timeout")
			}
		})
	})
	// One running endpoint suffices.
	require.NoError(t, cluster.Pause(1))
	runForEachLibrary(t, func(t *testing.T, current library) {
		d, value := current.startDriver(t, valid), strings.Repeat("v", 1<<20)
		d.requireApplied(newOperation(request.Put, "{a}"+current.name, value))
		d.requireValue(value, "{a}"+current.name)
		d.requireError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, newRequest(newGet("{b}")))
	})
}

// The program "lifecycle" of each language tests closing, cancellation and invalid arguments.
func TestLifecycle_PassesInEachLanguage(t *testing.T) {
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ServerArguments: []string{"--memory-budget", "8GiB"}})
	runForEachLanguage(t, func(t *testing.T, current library) {
		output, err := current.newCommand(t, newTarget(cluster), "lifecycle").CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}

func TestCall_NamesARevokedCertificate(t *testing.T) {
	checkRevokedCertificate(t, 3, time.Second, func(*testing.T, *onelogv1.Error) {})
}

// A write can fail before the alert of the node is read. With one node, no other connection can explain a timeout.
func TestCall_DoesNotReportARefusedHandshakeAsATimeout(t *testing.T) {
	checkRevokedCertificate(t, 1, 300*time.Millisecond, func(t *testing.T, failure *onelogv1.Error) {
		if failure.GetCode() == onelogv1.ErrorCode_ERROR_CODE_TIMEOUT {
			require.NotContains(t, failure.Message, "certificate")
		}
	})
}

// checkRevokedCertificate passes checkError the result of each call after the revocation.
func checkRevokedCertificate(t *testing.T, nodeCount int, timeout time.Duration, checkError func(*testing.T, *onelogv1.Error)) {
	directory := t.TempDir()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: nodeCount, ReplicaCount: nodeCount, ShardCount: 1, TLS: true, DataDirectory: directory})
	runForEachLibrary(t, func(t *testing.T, current library) {
		to, revokeCertificate := issueCertificate(t, cluster, directory, current)
		d := current.startDriver(t, to)
		d.requireApplied(newGet("{a}"))
		revokeCertificate()
		message := newRequest(newIncrement("{a}", 1))
		message.TimeoutMs = uint32(timeout.Milliseconds())
		devtest.WaitUntil(t, "a call names the certificate", func() bool {
			response := d.execute(message)
			t.Log(response)
			checkError(t, response.Error)
			return response.Outcome == request.NotApplied && response.Error.Code == onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED &&
				strings.Contains(response.Error.Message, "revoked")
		})
	})
}

// issueCertificate returns a target with a new certificate for the prefix "{a}". directory is the cluster's DataDirectory.
func issueCertificate(t *testing.T, cluster *devcluster.Cluster, directory string, current library) (_ target, revokeCertificate func()) {
	administrator := devcluster.GetCertificateFiles(directory, "admin")
	runCommand := func(arguments ...string) ([]byte, error) {
		return exec.CommandContext(t.Context(), devtest.BuildBinary(t), arguments...).CombinedOutput()
	}
	to := newTarget(cluster)
	name := "client-" + current.name
	to.tls = devcluster.GetCertificateFiles(directory, name)
	output, err := runCommand("cert", "--dir", filepath.Dir(to.tls.CA), "client", name, "--read", "{a}", "--write", "{a}")
	require.NoError(t, err, "%s", output)
	return to, func() {
		devtest.WaitUntil(t, "the certificate is revoked", func() bool {
			output, err := runCommand("cert", "revoke", to.tls.Certificate, "--endpoints", strings.Join(to.endpoints, ","), "--cluster-id", fmt.Sprint(to.clusterID),
				"--tls-ca", administrator.CA, "--tls-cert", administrator.Certificate, "--tls-key", administrator.Key)
			t.Logf("%s", output)
			return err == nil
		})
	}
}

func TestFeed_NamesARevokedCertificate(t *testing.T) {
	directory := t.TempDir()
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: 1, TLS: true, DataDirectory: directory,
		ServerArguments: []string{"--memory-budget", "8GiB"}}) // The number of feeds depends on it.
	runForEachLibrary(t, func(t *testing.T, current library) {
		to, revokeCertificate := issueCertificate(t, cluster, directory, current)
		to.timeout = 20 * time.Second
		feed := current.startConsumer(t, to, &onelogv1.ChangesRequest{Prefix: []byte("{a}")})
		_, first := feed.waitForBatches(t, 0)
		require.Nil(t, first.Failure)
		revokeCertificate()
		_, last := feed.waitForBatches(t, 1)
		require.Equal(t, "permission_denied", last.Failure.GetCode(), last)
		require.Contains(t, last.Failure.Message, "revoked")
	})
}
