package cluster

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"

	"github.com/dorellpay/onelog/internal/request"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
)

// gzipMagic begins no protobuf message, because its first byte has an invalid wire type.
const gzipMagic = "\x1f\x8b"

// encodePlan compresses only a plan that exceeds a record.
// The replica IDs and versions of recovered shards make a plan several times larger.
func encodePlan(plan *adminv1.Plan) ([]byte, error) {
	value, err := plan.MarshalVT()
	if err != nil || len(value) <= request.MaxValueSize {
		return value, err
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err = writer.Write(value)
	err = errors.Join(err, writer.Close())
	return compressed.Bytes(), err
}

func decodePlan(value []byte, plan *adminv1.Plan) error {
	if bytes.HasPrefix(value, []byte(gzipMagic)) {
		reader, err := gzip.NewReader(bytes.NewReader(value))
		if err != nil {
			return err
		}
		if value, err = io.ReadAll(reader); err != nil {
			return err
		}
	}
	return plan.UnmarshalVT(value)
}
