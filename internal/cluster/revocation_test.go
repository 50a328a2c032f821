package cluster

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestAddRevocation_BoundsTheListAndRemovesOnlyExpiredEntries(t *testing.T) {
	now := time.Now()
	certificate := &x509.Certificate{RawTBSCertificate: []byte("new"), NotAfter: now.Add(time.Hour)}
	topology := &nodev1.Topology{}
	for range maxRevokedCount {
		topology.RevokedCertificates = append(topology.RevokedCertificates, &nodev1.RevokedCertificate{ExpiresAtMs: now.UnixMilli()})
	}
	require.ErrorContains(t, addRevocation(topology, nil, certificate, now.Add(time.Hour)), "limit")
	later := now.Add(2 * revocationMargin)
	behind := map[uint32]*nodev1.NodeStatus{1: {WallClockMs: later.UnixMilli(), ClusterTimeMs: uint64(now.UnixMilli())}}
	require.ErrorContains(t, addRevocation(topology, behind, certificate, later), "limit")
	require.ErrorContains(t, addRevocation(topology, nil, certificate, later), "limit")
	agreeing := map[uint32]*nodev1.NodeStatus{1: {WallClockMs: later.UnixMilli(), ClusterTimeMs: uint64(later.UnixMilli())}}
	require.ErrorContains(t, addRevocation(topology, agreeing, certificate, now.Add(time.Hour)), "limit")
	require.NoError(t, addRevocation(topology, agreeing, certificate, later))
	require.Len(t, topology.RevokedCertificates, 1)
}
