//go:build external

// Package objectstorage_test runs the S3 client and the commands against SeaweedFS on loopback.
package objectstorage_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/objectstore"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const bucket, accessKey, secretKey = "backups", "test-access-key", "test-secret-key-4f1c"

func TestMain(m *testing.M) { devtest.RunMain(m) }

// startServer starts SeaweedFS with one bucket, and points the AWS variables of the test and its processes to it alone.
func startServer(t *testing.T) {
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`,
		accessKey, secretKey), 0o600))
	arguments := []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=100MiB", "-s3", "-s3.config=" + configPath, "-s3.port.iceberg=0",
		// An absolute path can exceed the 107 bytes of a socket address.
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	var addresses []string
	for range 3 {
		reserved := devtest.ReserveAddresses(t)
		addresses = append(addresses, reserved[:]...)
	}
	for index, name := range []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		_, port, _ := net.SplitHostPort(addresses[index])
		arguments = append(arguments, fmt.Sprintf("-%s=%s", name, port))
	}
	logPath := filepath.Join(t.TempDir(), "server.log")
	output, err := os.Create(logPath)
	require.NoError(t, err)
	defer output.Close()
	server := exec.CommandContext(t.Context(), "weed", arguments...)
	server.Dir, server.Env, server.Stderr = directory, []string{"HOME=" + directory, "TMPDIR=" + directory}, output
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, server.Start())
	runningCtx, reportExit := context.WithCancelCause(context.Background())
	go func() { reportExit(server.Wait()) }()
	t.Cleanup(func() {
		<-runningCtx.Done()
		// The server has a socket in /tmp for each gRPC port, which only its regular exit removes.
		for _, address := range addresses {
			_, port, _ := net.SplitHostPort(address)
			paths, _ := filepath.Glob("/tmp/seaweedfs-*-" + port + ".sock")
			for _, path := range paths {
				_ = os.Remove(path)
			}
		}
		if text, _ := os.ReadFile(logPath); t.Failed() {
			t.Logf("end of the log of SeaweedFS:\n%s", text[max(len(text)-4096, 0):])
		}
	})

	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": "http://" + addresses[0], "AWS_ENDPOINT_URL_S3": "", "AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey,
		"AWS_SESSION_TOKEN": "", "AWS_REGION": "", "AWS_DEFAULT_REGION": "", "AWS_EC2_METADATA_DISABLED": "true", "AWS_WEB_IDENTITY_TOKEN_FILE": "",
		"AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	admin, err := minio.New(addresses[0], &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	store, err := objectstore.Open(nil, "s3://"+bucket)
	require.NoError(t, err)
	devtest.WaitUntil(t, "the bucket takes an object", func() bool {
		require.NoError(t, context.Cause(runningCtx), "SeaweedFS has exited")
		ctx, cancel := context.WithTimeout(runningCtx, 10*time.Second)
		defer cancel()
		_ = admin.MakeBucket(ctx, bucket, minio.MakeBucketOptions{})
		return store.Create(ctx, "probe", func(output io.Writer) error {
			_, err := output.Write([]byte("probe"))
			return err
		}) == nil
	})
	requireOnlyLoopbackSockets(t, server.Process.Pid)
}

//nolint:staticcheck // The replacement of NetTCP needs another module.
func requireOnlyLoopbackSockets(t *testing.T, processID int) {
	fs, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	process, err := fs.Proc(processID)
	require.NoError(t, err)
	targets, err := process.FileDescriptorTargets()
	require.NoError(t, err)
	sockets, err := fs.NetTCP()
	require.NoError(t, err)
	otherSockets, _ := fs.NetTCP6()
	socketCount := 0
	for _, socket := range append(sockets, otherSockets...) {
		if slices.Contains(targets, fmt.Sprintf("socket:[%d]", socket.Inode)) {
			socketCount++
			require.True(t, socket.LocalAddr.IsLoopback(), "a socket of the server has the address %s:%d", socket.LocalAddr, socket.LocalPort)
		}
	}
	require.Positive(t, socketCount, strings.Join(targets, " "))
}
