package objectstore_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
	"github.com/dorellpay/onelog/internal/testkit/storetest"
)

func TestDirectory_KeepsTheContract(t *testing.T) {
	store, err := objectstore.Open(disk.NewOS(), t.TempDir()+"/absent")
	require.NoError(t, err)
	storetest.CheckContract(t, store, 8)
}

func TestDirectory_HasAnObjectWholeOrNotAtAllAfterAPowerLossAtEveryOperation(t *testing.T) {
	for crashNumber, isComplete := 1, false; !isComplete; crashNumber++ {
		device, operationCount := simdisk.New(1), 0
		device.SetHook(func(simdisk.Operation) error {
			if operationCount++; operationCount == crashNumber {
				device.Crash(simdisk.TornPowerLoss)
			}
			return nil
		})
		store, err := objectstore.Open(device.Mount(), "/root")
		require.NoError(t, err)
		isComplete = store.CreateRoot() == nil && store.CreateExclusive(t.Context(), "log/1", []byte("data")) == nil
		device.SetHook(nil)
		device.Crash(simdisk.PowerLoss)
		data, err := disk.ReadBytes(device.Mount(), "/root/log/1")
		if isComplete || err == nil {
			require.Equal(t, "data", string(data), "crash %d: %v", crashNumber, err)
		}
	}
}

func TestDirectory_CreatesNoRootForAnObject(t *testing.T) {
	root := t.TempDir() + "/unmounted"
	store, err := objectstore.Open(disk.NewOS(), root)
	require.NoError(t, err)
	require.ErrorIs(t, store.CreateExclusive(t.Context(), "log/1", nil), os.ErrNotExist)
	require.ErrorIs(t, store.Replace(t.Context(), "END", nil), os.ErrNotExist)
	require.NoDirExists(t, root)
}

// linklessFS has no hard links, like exFAT. As on Linux, an existing name fails first.
type linklessFS struct{ disk.FS }

func (fs linklessFS) Link(_, newName string) error {
	if _, err := fs.Stat(newName); err == nil {
		return syscall.EEXIST
	}
	return syscall.EPERM
}

// renamingFS is a linklessFS with RENAME_NOREPLACE, on which a plain rename would be a mistake.
type renamingFS struct{ linklessFS }

func (fs renamingFS) RenameExclusive(oldName, newName string) error {
	return disk.RenameExclusive(fs.FS, oldName, newName)
}

func (renamingFS) Link(string, string) error   { return syscall.EPERM }
func (renamingFS) Rename(string, string) error { return syscall.EIO }

func TestDirectory_WithoutHardLinksRenamesExclusivelyOrFailsItsCheck(t *testing.T) {
	fileSystems := map[disk.FS]bool{linklessFS{disk.NewOS()}: false}
	if runtime.GOOS == "linux" {
		fileSystems[renamingFS{linklessFS{disk.NewOS()}}] = true
	}
	for fs, isAtomic := range fileSystems {
		store, err := objectstore.Open(fs, t.TempDir())
		require.NoError(t, err)
		require.NoError(t, store.CreateExclusive(t.Context(), "name", []byte("first")))
		require.ErrorIs(t, store.CreateExclusive(t.Context(), "name", []byte("second")), objectstore.ErrExists)
		if err := store.CheckExclusiveCreation(t.Context(), "name"); isAtomic {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "neither hard links")
		}
		objects, err := store.List(t.Context(), "", objectstore.NameRange{})
		require.NoError(t, err)
		require.Equal(t, []objectstore.Object{{Name: "name", SizeBytes: 5}}, objects)
	}
}

func TestIsWithin(t *testing.T) {
	for _, test := range []struct {
		root, location string
		expected       bool
	}{
		{"/a", "/a", true}, {"/a/", "/a/b/", true}, {"/", "/a", true}, {"s3://bucket", "s3://bucket/b", true}, {"s3://bucket/a/", "s3://bucket/a", true},
		{"", "/a", false}, {"/a", "/ab", false}, {"/a", "/a/../b", false}, {"a", "a/b", false}, {"/a", "s3://bucket/a", false},
		{"s3://bucket", "s3://bucket2", false}, {"s3://bucket/a", "s3://bucket/ab", false}, {"s3://bucket/a", "s3://bucket/b/../a", false},
		{"s3://bucket", "s3:/bucket/a", false},
	} {
		require.Equal(t, test.expected, objectstore.IsWithin(test.root, test.location), "%s in %s", test.location, test.root)
	}
}

func TestCheckLocation_RefusesAMalformedURLWithoutQuotingAPassword(t *testing.T) {
	for location, expected := range map[string]string{
		"s3://": "bucket", "s3://key:pass/word@bucket": "has no user", "s3://key:password@bucket/a": "has no user", "s3://bucket//a": "empty",
		"s3://bucket/a?region=x": "query", "gs://bucket": "scheme is not supported", "s3:/bucket": "scheme is not supported", "~/a": "shell",
	} {
		err := objectstore.CheckLocation(location)
		require.ErrorContains(t, err, expected, location)
		require.NotContains(t, err.Error(), "key:")
	}
}

// openMockBucket returns a store whose requests all go to handler.
func openMockBucket(t *testing.T, handler http.HandlerFunc) objectstore.Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "test", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	store, err := objectstore.Open(nil, "s3://bucket/prefix")
	require.NoError(t, err)
	return store
}

// truncatingWriter breaks the connection after remainingSize bytes of the body.
type truncatingWriter struct {
	http.ResponseWriter
	remainingSize int
}

func (w *truncatingWriter) Write(data []byte) (int, error) {
	size, err := w.ResponseWriter.Write(data[:min(len(data), w.remainingSize)])
	if w.remainingSize -= size; size < len(data) {
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		panic(http.ErrAbortHandler)
	}
	return size, err
}

func TestBucket_ContinuesABrokenResponseAndNeverEndsAnObjectEarly(t *testing.T) {
	expected := []byte(strings.Repeat("0123456789", 100))
	var maxSize atomic.Int64
	store := openMockBucket(t, func(w http.ResponseWriter, request *http.Request) {
		http.ServeContent(&truncatingWriter{w, int(maxSize.Load())}, request, "", time.Unix(1, 0), bytes.NewReader(expected))
	})
	maxSize.Store(77)
	actual, err := objectstore.ReadObject(t.Context(), store, "name", 1<<20)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	reader, err := store.OpenRange(t.Context(), "name", 333, 200)
	require.NoError(t, err)
	defer reader.Close()
	actual, err = io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, expected[333:533], actual)
	maxSize.Store(0)
	_, err = objectstore.ReadObject(retry.WithPolicy(t.Context(), retry.Policy{Timeout: time.Millisecond}), store, "name", 1<<20)
	require.ErrorContains(t, err, "ends at offset 0")
	require.NotErrorIs(t, err, io.EOF)
}

func TestBucket_RepeatsEveryRequestButARefusedOne(t *testing.T) {
	for _, test := range []struct {
		code        string
		statusCode  int
		isPermanent bool
	}{{"NoSuchKey", 404, true}, {"NoSuchBucket", 404, true}, {"AccessDenied", 403, true}, {"ConditionalRequestConflict", 409, false}, {"SlowDown", 503, false},
		{"Throttling", 400, false}} {
		var requestCount atomic.Int64
		store := openMockBucket(t, func(w http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writeFailure(w, test.statusCode, test.code)
		})
		_, err := store.Open(retry.WithPolicy(t.Context(), retry.Policy{Timeout: time.Millisecond}), "name")
		require.ErrorContains(t, err, "s3://bucket/prefix/name")
		require.Equal(t, test.isPermanent, requestCount.Load() == 1, test.code)
		require.True(t, retry.IsPermanent(err), test.code)
		require.Equal(t, test.code == "NoSuchKey", errors.Is(err, os.ErrNotExist), test.code)
	}
}
