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

// RepeatHandshakes follows a rise of the format version without a reservation, so a peer may run the previous release.
// The next ticks close each connection whose hello precedes this call, including one that is not attached yet.
func (t *Transport) RepeatHandshakes() { t.minHelloTime.Store(int64(t.getElapsedTime()) + 1) }

func (c *connection) hasOutdatedHello() bool {
	return int64(c.helloTime) < c.peer.transport.minHelloTime.Load()
}
