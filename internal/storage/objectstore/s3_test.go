package objectstore_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
)

func writeFailure(w http.ResponseWriter, statusCode int, code string) {
	w.WriteHeader(statusCode)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func TestBucket_ReadsAResponseWithoutContentLength(t *testing.T) {
	store := openMockBucket(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_ = http.NewResponseController(w).Flush()
		fmt.Fprint(w, "content")
	})
	actual, err := objectstore.ReadObject(t.Context(), store, "name", 100)
	require.NoError(t, err)
	require.Equal(t, "content", string(actual))
	_, err = store.OpenRange(t.Context(), "name", 2, 3)
	require.ErrorContains(t, err, "ignores the header Range")
}

func TestBucket_RefusesAServerThatIgnoresIfNoneMatch(t *testing.T) {
	var isIgnored atomic.Bool
	store := openMockBucket(t, func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			http.ServeContent(w, request, "", time.Unix(1, 0), strings.NewReader("label"))
		} else if request.Header.Get("If-None-Match") == "*" && !isIgnored.Load() {
			writeFailure(w, http.StatusPreconditionFailed, "PreconditionFailed")
		}
	})
	require.NoError(t, store.CheckExclusiveCreation(t.Context(), "name"))
	isIgnored.Store(true)
	require.ErrorContains(t, store.CheckExclusiveCreation(t.Context(), "name"), "ignores If-None-Match")
}

func TestBucket_FollowsTheCorrectionOfItsGuessedRegion(t *testing.T) {
	openMockBucket(t, func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("location") {
			writeFailure(w, http.StatusForbidden, "AccessDenied")
		} else if !strings.Contains(request.Header.Get("Authorization"), "/eu-west-1/") {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-1</Region></Error>")
		}
	})
	t.Setenv("AWS_DEFAULT_REGION", "")
	for region, isAccepted := range map[string]bool{"": true, "other": false} {
		t.Setenv("AWS_REGION", region)
		store, err := objectstore.Open(nil, "s3://bucket/prefix")
		require.NoError(t, err)
		err = store.Replace(t.Context(), "name", nil)
		require.Equal(t, isAccepted, err == nil, err)
		require.NotErrorIs(t, err, context.DeadlineExceeded)
	}
}

// Each distinct request is throttled several times, and the reply to the completion of the upload is lost.
func TestBucket_RepeatsOnlyTheRequestThatHasFailed(t *testing.T) {
	const failureCount, objectSize = 5, 17 << 20
	var mutex sync.Mutex
	counts := make(map[string]int)
	store := openMockBucket(t, func(w http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		query := request.URL.Query()
		key := strings.Join([]string{request.Method, query.Get("uploadId"), query.Get("partNumber"), query.Get("continuation-token") + query.Get("start-after")}, " ")
		mutex.Lock()
		defer mutex.Unlock()
		switch counts[key]++; {
		case counts[key] <= failureCount && request.Method != http.MethodHead:
			writeFailure(w, http.StatusServiceUnavailable, "SlowDown")
		case query.Has("uploads"):
			fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>id</UploadId></InitiateMultipartUploadResult>")
		case request.Method == http.MethodPost:
			writeFailure(w, http.StatusNotFound, "NoSuchUpload")
		case request.Method == http.MethodHead:
			http.ServeContent(w, request, "", time.Unix(1, 0), bytes.NewReader(make([]byte, objectSize)))
		case request.Method == http.MethodDelete:
			w.Header().Set("X-Amz-Delete-Marker", "true")
			w.WriteHeader(http.StatusNoContent)
		case request.Method == http.MethodGet && strings.HasSuffix(key, "prefix/a"):
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>prefix/b</Key></Contents></ListBucketResult>")
		case request.Method == http.MethodGet:
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>prefix/a</NextContinuationToken>",
				"<Contents><Key>prefix/a</Key></Contents></ListBucketResult>")
		}
	})
	require.NoError(t, store.Create(t.Context(), "name", func(output io.Writer) error {
		_, err := output.Write(make([]byte, objectSize))
		return err
	}))
	objects, err := store.List(t.Context(), "", objectstore.NameRange{})
	require.NoError(t, err)
	require.Equal(t, []objectstore.Object{{Name: "a"}, {Name: "b"}}, objects)
	keepsVersion, err := store.Remove(t.Context(), "name")
	require.NoError(t, err)
	require.True(t, keepsVersion)
	for _, key := range []string{"PUT id 1 ", "PUT id 2 ", "GET   "} {
		require.Equal(t, failureCount+1, counts[key], key)
	}
}

func TestBucket_EndsARequestThatHangsAndNamesTheStorage(t *testing.T) {
	store := openMockBucket(t, func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	err := store.Replace(retry.WithPolicy(ctx, retry.Policy{Timeout: time.Millisecond}), "name", []byte("data"))
	require.ErrorContains(t, err, "s3://bucket/prefix/name")
	require.ErrorContains(t, err, "has sent and accepted no byte")
}

func TestBucket_RepeatsACredentialProcessThatFails(t *testing.T) {
	store := openMockBucket(t, func(_ http.ResponseWriter, request *http.Request) {
		assert.Contains(t, request.Header.Get("Authorization"), "Credential=process/")
	})
	directory := t.TempDir()
	script := `mkdir "$0.ran" && exit 1; echo '{"Version": 1, "AccessKeyId": "process", "SecretAccessKey": "secret"}'`
	require.NoError(t, os.WriteFile(directory+"/script", []byte(script), 0o600))
	require.NoError(t, os.WriteFile(directory+"/credentials", []byte("[test]\ncredential_process = sh "+directory+"/script\n"), 0o600))
	for name, value := range map[string]string{"AWS_ACCESS_KEY_ID": "", "AWS_SHARED_CREDENTIALS_FILE": directory + "/credentials", "AWS_PROFILE": "test"} {
		t.Setenv(name, value)
	}
	require.NoError(t, store.Replace(t.Context(), "name", nil))
}

func TestBucket_KeepsValidCredentialsOfARoleAndSendsNoUnsignedRequest(t *testing.T) {
	objectstore.ForgetRole()
	var isFailing atomic.Bool
	var lifetime, refreshCount atomic.Int64
	store := openMockBucket(t, func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/credentials" {
			assert.Contains(t, request.Header.Get("Authorization"), "Credential=role/")
		} else if refreshCount.Add(1); isFailing.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		} else {
			expiry := time.Now().Add(time.Duration(lifetime.Load())).UTC().Format(time.RFC3339)
			fmt.Fprintf(w, `{"AccessKeyId": "role", "SecretAccessKey": "secret", "Expiration": %q}`, expiry)
		}
	})
	for _, name := range []string{
		"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI",
	} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", t.TempDir()+"/absent")
	ctx := retry.WithPolicy(t.Context(), retry.Policy{Timeout: time.Millisecond})
	require.ErrorContains(t, store.Replace(ctx, "name", nil), "no credentials")

	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", os.Getenv("AWS_ENDPOINT_URL_S3")+"/credentials")
	lifetime.Store(int64(-time.Minute))
	require.NoError(t, store.Replace(t.Context(), "name", nil))
	isFailing.Store(true)
	require.ErrorContains(t, store.Replace(ctx, "name", nil), "credentials of the role")

	isFailing.Store(false)
	lifetime.Store(int64(time.Hour))
	require.NoError(t, store.Replace(t.Context(), "name", nil))
	isFailing.Store(true)
	objectstore.ExpireRefreshTime()
	for previousCount := refreshCount.Load(); refreshCount.Load() < previousCount+2; time.Sleep(10 * time.Millisecond) {
		require.NoError(t, store.Replace(ctx, "name", nil))
	}
}
