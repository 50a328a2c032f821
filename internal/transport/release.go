package transport

import (
	"fmt"

	"github.com/dorellpay/onelog/internal/format"
)

// The version in a hello keeps the releases before 992f56b7 out of a cluster. Such a release could run only in a cluster
// below format.PreviousVersion, where a node therefore accepts only this release. A node sends the previous
// protocol version only at format.PreviousVersion, so any two nodes of this release connect while the format version rises.

func (t *Transport) getSentVersion() uint64 {
	if t.config.GetStoredFormatVersion() == format.PreviousVersion {
		return previousProtocolVersion
	}
	return protocolVersion
}

func (t *Transport) checkRelease(remote hello) error {
	if remote.version == previousProtocolVersion && t.config.GetStoredFormatVersion() < format.PreviousVersion {
		return fmt.Errorf("%w: node %d runs an earlier release: %w", errIncompatible, remote.fromNodeID, format.ErrOlderRelease)
	}
	return nil
}
