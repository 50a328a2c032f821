package cluster

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/server/security"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	// maxRevokedCount keeps the list below 50 kB.
	maxRevokedCount = 1000
	// pruningThreshold is the length of the list from which every revocation polls the nodes' clocks.
	pruningThreshold = 900
	// revocationMargin keeps an entry after its expiry, for a node whose clock is behind.
	revocationMargin = 24 * time.Hour
)

func (s *adminService) RevokeCertificate(ctx context.Context, request *adminv1.RevokeCertificateRequest) (*adminv1.Plan, error) {
	certificate, err := x509.ParseCertificate(request.Certificate)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "parse certificate: %v", err)
	}
	if err := checkRevokingCaller(ctx, certificate); err != nil {
		return nil, convertRefusal(err)
	}
	var statuses map[uint32]*nodev1.NodeStatus
	inspect := func(connections *Connections, topology *nodev1.Topology) error {
		// A node that hangs delays a poll by statusTimeout, during which the certificate would stay valid.
		if security.IsNodeCertificate(certificate) || len(topology.RevokedCertificates) >= pruningThreshold {
			statuses = pollTopology(ctx, topology, connections.GetStatus).Statuses
		}
		return nil
	}
	return s.editPlan(ctx, 1, inspect, func(plan *adminv1.Plan) error {
		return addRevocation(plan.Topology, statuses, certificate, time.Now())
	})
}

// RevokeCertificate commits the revocation of certificate, without waiting for a node that hangs.
func (c *Client) RevokeCertificate(ctx context.Context, certificate *x509.Certificate) (*adminv1.Plan, error) {
	c.findLeader(ctx, keyspace.MetadataShard)
	return c.CallAdmin(ctx, func(ctx context.Context, admin adminv1.AdminClient) (*adminv1.Plan, error) {
		return admin.RevokeCertificate(ctx, &adminv1.RevokeCertificateRequest{Certificate: certificate.Raw})
	})
}

func checkRevokingCaller(ctx context.Context, certificate *x509.Certificate) error {
	remote, _ := peer.FromContext(ctx)
	info, isTLS := remote.AuthInfo.(credentials.TLSInfo)
	switch {
	case !isTLS:
		return errors.New("the cluster runs without TLS, so it checks no certificate")
	case security.GetFingerprint(info.State.PeerCertificates[0]) == security.GetFingerprint(certificate):
		return fmt.Errorf(`certificate %q is the caller's own; create another with "onelog cert admin", and run the command with that`, certificate.Subject.CommonName)
	}
	return nil
}

// addRevocation also removes the entries that have expired by now, and by both clocks of every node that has answered.
// Without statuses it removes none.
func addRevocation(topology *nodev1.Topology, statuses map[uint32]*nodev1.NodeStatus, certificate *x509.Certificate, now time.Time) error {
	fingerprint, name := security.GetFingerprint(certificate), certificate.Subject.CommonName
	switch {
	case certificate.IsCA:
		return fmt.Errorf("certificate %q is a CA, which cannot be revoked; replace the CA instead", name)
	case slices.ContainsFunc(topology.RevokedCertificates, func(entry *nodev1.RevokedCertificate) bool { return bytes.Equal(entry.Fingerprint, fingerprint[:]) }):
		return nil
	}
	var userIDs []uint32
	earliestMs := now.UnixMilli()
	for nodeID, nodeStatus := range statuses {
		if bytes.Equal(nodeStatus.CertificateFingerprint, fingerprint[:]) {
			userIDs = append(userIDs, nodeID)
		}
		if nodeStatus.ClusterTimeMs != 0 {
			earliestMs = min(earliestMs, nodeStatus.WallClockMs, int64(nodeStatus.ClusterTimeMs))
		}
	}
	if len(userIDs) > 0 {
		slices.Sort(userIDs)
		return fmt.Errorf("nodes %v use certificate %q; give them a new one first, or stop them", userIDs, name)
	}
	topology.RevokedCertificates = slices.DeleteFunc(topology.RevokedCertificates, func(entry *nodev1.RevokedCertificate) bool {
		return len(statuses) > 0 && entry.ExpiresAtMs < earliestMs-revocationMargin.Milliseconds()
	})
	if len(topology.RevokedCertificates) >= maxRevokedCount {
		return fmt.Errorf("%d revoked certificates have not expired yet, which is the limit; replace the CA instead", maxRevokedCount)
	}
	topology.RevokedCertificates = append(topology.RevokedCertificates,
		&nodev1.RevokedCertificate{Fingerprint: fingerprint[:], ExpiresAtMs: certificate.NotAfter.UnixMilli()})
	return nil
}
