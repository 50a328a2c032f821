package router

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"strings"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// observeCertificate returns a configuration for one connection, whose handshake stores the common name of
// the client's certificate in name. It stores none if config cannot change its certificate.
func observeCertificate(config *tls.Config, name *atomic.Pointer[string]) *tls.Config {
	if config == nil || config.GetClientCertificate == nil {
		return config
	}
	observed := config.Clone()
	// A resumed handshake would use an earlier certificate without asking for it.
	observed.ClientSessionCache = nil
	observed.GetClientCertificate = func(info *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := config.GetClientCertificate(info)
		if err != nil || certificate == nil || len(certificate.Certificate) == 0 {
			return certificate, err
		}
		leaf, err := x509.ParseCertificate(certificate.Certificate[0])
		if err == nil {
			name.Store(&leaf.Subject.CommonName)
		}
		return certificate, err
	}
	return observed
}

// IsCertificateAlert reports whether err is a node's TLS alert about the client's certificate. Package tls exports no type for it.
func IsCertificateAlert(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "remote error" && strings.Contains(failure.Err.Error(), "certificate")
}

// findCertificateRefusal returns nil unless a replica refuses the client's certificate, and none is connected.
// A forwarder's certificate is not that of its caller, for which another node can succeed.
func (s *shard) findCertificateRefusal() (refusal *onelogv1.Error) {
	table := s.router.table.Load()
	for _, id := range table.getReplicas(s.id) {
		l := table.links[id]
		if l.socket.Load() != nil || s.router.config.IsForwarder {
			return nil
		}
		if alert := l.certificateRefusal.Load(); alert != nil {
			refusal = request.NewError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
				"node %d refuses the client's certificate, which may be revoked or expired: %v", id, *alert)
		}
	}
	return refusal
}

// bindSessions precedes the sending of attempts on a connection whose certificate has name, which may be nil.
// Nodes keep separate sessions for each name, so an attempt under another name finds no earlier result.
func bindSessions(attempts []attempt, name *string) {
	if name == nil {
		return
	}
	for _, a := range attempts {
		if c := a.call; c.hasSession && !c.certificateName.CompareAndSwap(nil, name) && *c.certificateName.Load() != *name {
			c.shard.rebindSession(a, name)
		}
	}
}

// rebindSession moves a call to another certificate name, or ends it if an earlier attempt may have taken effect.
func (s *shard) rebindSession(a attempt, name *string) {
	c := a.call
	s.mutex.Lock()
	mustEnd := a.isCurrent() && c.isUnknown
	if mustEnd {
		c.withdrawAttempt()
		s.finishCall(c, request.NewRefusal(0, request.NewError(onelogv1.ErrorCode_ERROR_CODE_SESSION_EXPIRED,
			"the session belongs to the certificate name %q, which has changed to %q", *c.certificateName.Load(), *name)))
	} else if a.isCurrent() {
		c.certificateName.Store(name)
	}
	s.mutex.Unlock()
	if mustEnd {
		c.done(c.response)
	}
}
