package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/dorellpay/onelog/internal/retry"
)

// defaultRetryTimeout applies under a context without a retry.Policy.
const defaultRetryTimeout = time.Minute

// These codes come with a status of 4xx.
var (
	transientCodes = []string{"RequestTimeout", "ExpiredToken", "ExpiredTokenException", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled", "SlowDown"}
	regionCodes    = []string{minio.AuthorizationHeaderMalformed, minio.InvalidRegion, minio.AccessDenied}
)

type bucketStore struct {
	client         *minio.Core
	bucket, prefix string
}

func openBucket(location string) (Store, error) {
	bucket, prefix, err := parseURL(location)
	if err != nil {
		return nil, err
	}
	client, err := newClient()
	return &bucketStore{client, bucket, prefix}, err
}

// convertError names the object, and marks a refusal as permanent.
func (b *bucketStore) convertError(operation, name string, err error, isFirstAttempt bool) error {
	if err == nil {
		return nil
	}
	response, _ := errors.AsType[minio.ErrorResponse](err)
	switch {
	case response.Code == minio.NoSuchKey:
		err = os.ErrNotExist
	case response.StatusCode == http.StatusPreconditionFailed:
		err = ErrExists
	case response.StatusCode == http.StatusForbidden || response.StatusCode == http.StatusUnauthorized:
		err = fmt.Errorf("%w (check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and the bucket's policy)", err)
	}
	err = fmt.Errorf("%s %s%s/%s%s: %w", operation, s3Scheme, b.bucket, b.prefix, name, err)
	// The client has corrected its guess of the region if the first response names one.
	isTransient := slices.Contains(transientCodes, response.Code) || isFirstAttempt && response.Region != "" && slices.Contains(regionCodes, response.Code) ||
		slices.Contains([]int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}, response.StatusCode)
	if response.StatusCode/100 == 4 && !isTransient || response.StatusCode/100 == 3 || response.StatusCode == http.StatusNotImplemented {
		return retry.MarkPermanent(err)
	}
	return err
}

// sendRequest is the only retry loop of a bucket. The stallTransport ends an attempt that makes no progress.
func (b *bucketStore) sendRequest(ctx context.Context, operation, name string, attempt func() error) error {
	policy := retry.GetPolicy(ctx)
	policy.Timeout = cmp.Or(policy.Timeout, defaultRetryTimeout)
	attemptCount := 0
	return retry.MarkPermanent(retry.RunWithPolicy(retry.WithPolicy(ctx, policy), func() error {
		attemptCount++
		return b.convertError(operation, name, attempt(), attemptCount == 1)
	}))
}

func (b *bucketStore) CreateRoot() error { return nil }

func (b *bucketStore) Replace(ctx context.Context, name string, data []byte) error {
	return b.putObject(ctx, name, data, minio.PutObjectOptions{})
}

func (b *bucketStore) CreateExclusive(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return b.putObject(ctx, name, data, options)
}

func (b *bucketStore) CheckExclusiveCreation(ctx context.Context, existingName string) error {
	data, err := ReadObject(ctx, b, existingName, partSize)
	if err != nil {
		return err
	}
	if err = b.CreateExclusive(ctx, existingName, data); err == nil {
		return retry.MarkPermanent(errors.New("the server ignores If-None-Match"))
	} else if errors.Is(err, ErrExists) {
		return nil
	}
	return err
}

func (b *bucketStore) putObject(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	options.DisableMultipart, options.SendContentMd5 = true, true
	return b.sendRequest(ctx, "create", name, func() error {
		_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

// objectReader continues a response that breaks with a request for the remainder of the same object.
type objectReader struct {
	ctx   context.Context
	store *bucketStore
	name  string
	// body is nil after a failure.
	body io.ReadCloser
	// endOffset is 0 for the end of the object.
	offset, endOffset int64
}

func (r *objectReader) openBody() error {
	var options minio.GetObjectOptions
	if r.endOffset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", r.offset, r.endOffset-1))
	} else if r.offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", r.offset))
	}
	body, _, header, err := r.store.client.GetObject(r.ctx, r.store.bucket, r.store.prefix+r.name, options)
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.StatusCode == http.StatusRequestedRangeNotSatisfiable {
		body, err = http.NoBody, nil
	} else if err == nil && r.offset > 0 && header.Get("Content-Range") == "" {
		_ = body.Close()
		return retry.MarkPermanent(errors.New("the server ignores the header Range"))
	}
	r.body = body
	return err
}

// readBody returns no error with data, and keeps no body that has failed.
func (r *objectReader) readBody(data []byte) (int, error) {
	size, err := r.body.Read(data)
	r.offset += int64(size)
	if err == nil || errors.Is(err, io.EOF) {
		return size, err
	}
	if _ = r.Close(); size > 0 {
		return size, nil
	}
	// The cause is not wrapped, because a caller takes io.ErrUnexpectedEOF for the end of the object.
	return 0, fmt.Errorf("the response ends at offset %d: %s", r.offset, err.Error())
}

func (r *objectReader) Read(data []byte) (size int, err error) {
	if r.endOffset > 0 {
		if r.offset == r.endOffset {
			return 0, io.EOF
		}
		data = data[:min(int64(len(data)), r.endOffset-r.offset)]
	}
	if failure := r.store.sendRequest(r.ctx, "read", r.name, func() error {
		if r.body == nil {
			if err := r.openBody(); err != nil {
				return err
			}
		}
		if size, err = r.readBody(data); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}); failure != nil {
		return 0, failure
	}
	return size, err
}

func (r *objectReader) Close() (err error) {
	if r.body != nil {
		err, r.body = r.body.Close(), nil
	}
	return err
}

func (b *bucketStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return b.OpenRange(ctx, name, 0, 0)
}

func (b *bucketStore) OpenRange(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	reader := &objectReader{ctx: ctx, store: b, name: name, offset: offset, endOffset: offset + size}
	if err := b.sendRequest(ctx, "read", name, reader.openBody); err != nil {
		return nil, err
	}
	return reader, nil
}

func (b *bucketStore) List(ctx context.Context, prefix string, names NameRange) (objects []Object, _ error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix}
	if names.StartAfter != "" {
		options.StartAfter = b.prefix + names.StartAfter
	}
	err := b.sendRequest(ctx, "list", prefix, func() error {
		previousKey := options.StartAfter
		for info := range b.client.ListObjectsIter(ctx, b.bucket, options) {
			name := strings.TrimPrefix(info.Key, b.prefix)
			switch {
			case info.Err != nil && options.StartAfter != previousKey:
				return retry.MarkProgress(info.Err)
			case info.Err != nil:
				return info.Err
			case names.endsBefore(name):
				return nil
			case name != "":
				// A console creates an empty object for each directory.
				objects = append(objects, Object{strings.TrimSuffix(name, "/"), info.Size})
			}
			// The subdirectories of a page follow its objects.
			options.StartAfter = max(options.StartAfter, info.Key)
		}
		// The iterator ends without an error when ctx does.
		return ctx.Err()
	})
	return slices.Compact(sortObjects(objects)), err
}

func (b *bucketStore) Remove(ctx context.Context, name string) (keepsVersion bool, _ error) {
	ctx = withResponseObserver(ctx, func(response *http.Response) { keepsVersion = response.Header.Get("X-Amz-Delete-Marker") == "true" })
	err := b.sendRequest(ctx, "remove", name, func() error {
		return b.client.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{})
	})
	return keepsVersion, err
}
