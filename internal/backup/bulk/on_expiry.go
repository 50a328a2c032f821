package bulk

import (
	"fmt"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// setExtension gives an exported record the deadline and the operations of a stored one.
func (r *record) setExtension(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	var extension nodev1.RecordExtension
	err := extension.UnmarshalVTUnsafe(encoded)
	if err != nil {
		return fmt.Errorf("decode record extension of %d bytes: %w", len(encoded), err)
	}
	r.expiresAtMs, r.onExpiry = extension.DeadlineMs, extension.OnExpiry
	return nil
}
