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

	"github.com/minio/minio-go/v7"

	"github.com/dorellpay/onelog/internal/retry"
)

// partSize is the memory of one Create. With S3's 10,000 parts, an object has at most 156 GiB.
const partSize = 16 << 20

// errWriteFailed ends an upload. The client would take an io.ErrUnexpectedEOF of the writer for the end of the object.
var errWriteFailed = errors.New("the writer of the object has failed")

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
func (b *bucketStore) convertError(operation, name string, err error) error {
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
	isTransient := response.Code == "RequestTimeout" ||
		slices.Contains([]int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}, response.StatusCode)
	if response.StatusCode/100 == 4 && !isTransient {
		return retry.MarkPermanent(err)
	}
	return err
}

func (b *bucketStore) Create(ctx context.Context, name string, write func(io.Writer) error) error {
	reader, writer := io.Pipe()
	uploaded := make(chan error, 1)
	go func() {
		_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, reader, -1, minio.PutObjectOptions{PartSize: partSize, SendContentMd5: true})
		err = b.convertError("write", name, err)
		_ = reader.CloseWithError(err)
		uploaded <- err
	}()
	if err := write(writer); err != nil {
		_ = writer.CloseWithError(errWriteFailed)
		return cmp.Or(err, <-uploaded)
	}
	_ = writer.Close()
	return <-uploaded
}

func (b *bucketStore) Replace(ctx context.Context, name string, data []byte) error {
	return b.putObject(ctx, name, data, minio.PutObjectOptions{})
}

func (b *bucketStore) CreateExclusive(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	return b.putObject(ctx, name, data, options)
}

func (b *bucketStore) putObject(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	options.DisableMultipart, options.SendContentMd5 = true, true
	_, err := b.client.Client.PutObject(ctx, b.bucket, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return b.convertError("create", name, err)
}

// objectReader continues a response that breaks with a request for the remainder of the same object.
type objectReader struct {
	io.ReadCloser
	openAt       func(offset int64) (io.ReadCloser, error)
	offset, size int64
}

func (r *objectReader) Read(data []byte) (int, error) {
	for attemptCount := 1; r.offset < r.size; attemptCount++ {
		size, err := r.ReadCloser.Read(data)
		if r.offset += int64(size); size > 0 || err == nil {
			return size, nil
		}
		if attemptCount == maxAttemptCount {
			// The cause is not wrapped, because a caller takes io.EOF for the end of the object.
			return 0, fmt.Errorf("the response ends at offset %d of %d bytes: %s", r.offset, r.size, err.Error())
		}
		body, err := r.openAt(r.offset)
		if err != nil {
			return 0, err
		}
		_ = r.Close()
		r.ReadCloser = body
	}
	return 0, io.EOF
}

func (b *bucketStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return b.openObject(ctx, name, 0, minio.GetObjectOptions{})
}

func (b *bucketStore) OpenRange(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	reader, err := b.openObject(ctx, name, offset, options)
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return http.NoBody, nil
	}
	return reader, err
}

// openObject takes options whose range begins at firstOffset.
func (b *bucketStore) openObject(ctx context.Context, name string, firstOffset int64, options minio.GetObjectOptions) (io.ReadCloser, error) {
	body, info, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, options)
	if err != nil {
		return nil, b.convertError("read", name, err)
	}
	return &objectReader{ReadCloser: body, size: info.Size, openAt: func(offset int64) (io.ReadCloser, error) {
		var options minio.GetObjectOptions
		if err := options.SetRange(firstOffset+offset, firstOffset+info.Size-1); err != nil {
			return nil, err
		}
		body, _, _, err := b.client.GetObject(ctx, b.bucket, b.prefix+name, options)
		return body, b.convertError("read", name, err)
	}}, nil
}

func (b *bucketStore) List(ctx context.Context, prefix, startAfter string) (objects []Object, _ error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix}
	if startAfter != "" {
		options.StartAfter = b.prefix + startAfter
	}
	for info := range b.client.ListObjectsIter(ctx, b.bucket, options) {
		if info.Err != nil {
			return nil, b.convertError("list", prefix, info.Err)
		}
		// A console creates an empty object for each directory.
		if name := strings.TrimPrefix(info.Key, b.prefix); name != "" {
			objects = append(objects, Object{strings.TrimSuffix(name, "/"), info.Size})
		}
	}
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	// The iterator ends without an error when ctx does.
	return objects, ctx.Err()
}

func (b *bucketStore) Remove(ctx context.Context, name string) error {
	return b.convertError("remove", name, b.client.RemoveObject(ctx, b.bucket, b.prefix+name, minio.RemoveObjectOptions{}))
}
