package objectstore

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // S3 defines the header Content-MD5.
	"encoding/base64"
	"errors"
	"io"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// partSize is the memory of one Create. With S3's 10,000 parts, an object has at most 156 GiB.
	partSize = 16 << 20
	// abortTimeout bounds the one attempt to delete the parts of a failed upload.
	abortTimeout = 2 * time.Second
)

// multipartWriter keeps each part until the server has it, so a failed request repeats only that part.
type multipartWriter struct {
	ctx    context.Context
	store  *bucketStore
	name   string
	buffer bytes.Buffer
	// uploadID is empty before the first part.
	uploadID  string
	parts     []minio.CompletePart
	sizeBytes int64
}

func (b *bucketStore) Create(ctx context.Context, name string, write func(io.Writer) error) error {
	writer := &multipartWriter{ctx: ctx, store: b, name: name}
	err := write(writer)
	if err == nil {
		err = writer.completeUpload()
	}
	if err != nil && writer.uploadID != "" {
		abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = b.client.AbortMultipartUpload(abortCtx, b.bucket, b.prefix+name, writer.uploadID)
	}
	return err
}

func (w *multipartWriter) Write(data []byte) (writtenSize int, _ error) {
	for writtenSize < len(data) {
		if w.buffer.Len() == partSize {
			if err := w.uploadPart(); err != nil {
				return writtenSize, err
			}
		}
		size, _ := w.buffer.Write(data[writtenSize:min(len(data), writtenSize+partSize-w.buffer.Len())])
		writtenSize += size
	}
	return writtenSize, nil
}

func (w *multipartWriter) uploadPart() error {
	b, data := w.store, w.buffer.Bytes()
	sum := md5.Sum(data) //nolint:gosec // See the import.
	options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:])}
	return b.sendRequest(w.ctx, "write", w.name, func() (err error) {
		if w.uploadID == "" {
			if w.uploadID, err = b.client.NewMultipartUpload(w.ctx, b.bucket, b.prefix+w.name, minio.PutObjectOptions{}); err != nil {
				return err
			}
		}
		part, err := b.client.PutObjectPart(w.ctx, b.bucket, b.prefix+w.name, w.uploadID, len(w.parts)+1, bytes.NewReader(data), int64(len(data)), options)
		if err == nil {
			w.parts, w.sizeBytes = append(w.parts, minio.CompletePart{PartNumber: len(w.parts) + 1, ETag: part.ETag}), w.sizeBytes+int64(len(data))
			w.buffer.Reset()
		}
		return err
	})
}

func (w *multipartWriter) completeUpload() error {
	b := w.store
	if w.uploadID == "" {
		return b.Replace(w.ctx, w.name, w.buffer.Bytes())
	}
	if err := w.uploadPart(); err != nil {
		return err
	}
	return b.sendRequest(w.ctx, "write", w.name, func() error {
		_, err := b.client.CompleteMultipartUpload(w.ctx, b.bucket, b.prefix+w.name, w.uploadID, w.parts, minio.PutObjectOptions{})
		if response, _ := errors.AsType[minio.ErrorResponse](err); response.Code == minio.NoSuchUpload {
			// The reply to an earlier attempt may have been lost.
			if info, statErr := b.client.StatObject(w.ctx, b.bucket, b.prefix+w.name, minio.StatObjectOptions{}); statErr != nil || info.Size == w.sizeBytes {
				return statErr
			}
		}
		return err
	})
}
