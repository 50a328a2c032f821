package security

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Fingerprint identifies a certificate.
type Fingerprint [sha256.Size]byte

// GetFingerprint omits the signature, because anyone can derive a second valid ECDSA signature from the first.
func GetFingerprint(certificate *x509.Certificate) Fingerprint {
	return sha256.Sum256(certificate.RawTBSCertificate)
}

// revocationList enforces Topology.revoked_certificates on the connections of one node, accepted or dialed.
//
// Invariants:
//   - One mutex orders each handshake's check and registration with each change of the list. So once
//     ApplyRevocations has returned, no open connection has a revoked certificate, and requests need no check.
//   - An older topology of the same cluster removes no entry.
type revocationList struct {
	mutex                      sync.Mutex
	clusterID, topologyVersion uint64
	revoked                    map[string]bool
	connections                map[*trackedConnection]*x509.Certificate
}

// trackedConnection lies below TLS, so that a revocation can close it without blocking.
type trackedConnection struct {
	net.Conn
	list *revocationList
	// list.mutex guards isClosed.
	isClosed bool
}

// NetConn lets an event loop find the socket.
func (c *trackedConnection) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http deliver a refusal before it closes the connection.
func (c *trackedConnection) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (c *trackedConnection) Close() error {
	c.list.mutex.Lock()
	c.isClosed = true
	delete(c.list.connections, c)
	c.list.mutex.Unlock()
	return c.Conn.Close()
}

type trackingListener struct {
	net.Listener
	list *revocationList
}

func (l trackingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &trackedConnection{Conn: connection, list: l.list}, nil
}

// TrackConnections must wrap each listener below a configuration from NewServerConfig.
func (c *NodeCredentials) TrackConnections(listener net.Listener) net.Listener {
	return trackingListener{listener, &c.revocations}
}

func findTrackedConnection(connection net.Conn) *trackedConnection {
	for {
		switch typed := connection.(type) {
		case *trackedConnection:
			return typed
		case interface{ NetConn() net.Conn }:
			connection = typed.NetConn()
		default:
			return nil
		}
	}
}

// hasCertificate requires l.mutex.
func (l *revocationList) hasCertificate(certificate *x509.Certificate) bool {
	fingerprint := GetFingerprint(certificate)
	return l.revoked[string(fingerprint[:])]
}

func (l *revocationList) checkCertificate(certificate *x509.Certificate) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hasCertificate(certificate) {
		return newRevokedError(certificate)
	}
	return nil
}

func newRevokedError(certificate *x509.Certificate) error {
	return fmt.Errorf("certificate %q with serial number %X is revoked", certificate.Subject.CommonName, certificate.SerialNumber.Bytes())
}

// registerConnection fails if certificate is revoked.
func (l *revocationList) registerConnection(connection net.Conn, certificate *x509.Certificate) error {
	tracked := findTrackedConnection(connection)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case tracked == nil:
		return errors.New("the listener does not come from TrackConnections")
	case tracked.isClosed:
		return net.ErrClosed
	case l.hasCertificate(certificate):
		return newRevokedError(certificate)
	}
	l.connections[tracked] = certificate
	return nil
}

// newVerifier returns the tls.Config.VerifyConnection of connection. verifyRole may be nil.
func (c *NodeCredentials) newVerifier(connection net.Conn, verifyRole func(tls.ConnectionState) error) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		var err error
		if verifyRole != nil {
			err = verifyRole(state)
		}
		if err == nil {
			err = c.revocations.registerConnection(connection, state.PeerCertificates[0])
		}
		if err != nil {
			c.AccessLog.LogEvent("connection refused", GetPrincipal(&state), connection.RemoteAddr().String(), slog.Any("error", err))
		}
		return err
	}
}

// ApplyRevocations refuses the certificates that topology lists, and closes their connections.
func (c *NodeCredentials) ApplyRevocations(topology *nodev1.Topology) {
	for connection, certificate := range c.revocations.replaceList(topology) {
		_ = connection.Close()
		c.AccessLog.LogEvent("closed a connection of a revoked certificate", parseCaller(certificate), connection.RemoteAddr().String())
	}
}

// replaceList returns the connections to close.
func (l *revocationList) replaceList(topology *nodev1.Topology) map[*trackedConnection]*x509.Certificate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasNewEntry := slices.ContainsFunc(topology.RevokedCertificates, func(entry *nodev1.RevokedCertificate) bool { return !l.revoked[string(entry.Fingerprint)] })
	if l.revoked == nil || topology.ClusterId != l.clusterID || topology.Version > l.topologyVersion {
		l.clusterID, l.topologyVersion, l.revoked = topology.ClusterId, topology.Version, make(map[string]bool)
	}
	for _, entry := range topology.RevokedCertificates {
		l.revoked[string(entry.Fingerprint)] = true
	}
	if !hasNewEntry {
		return nil
	}
	refused := make(map[*trackedConnection]*x509.Certificate)
	for connection, certificate := range l.connections {
		if l.hasCertificate(certificate) {
			refused[connection] = certificate
		}
	}
	return refused
}

// CheckValidity returns an error once the node's own certificate has expired or is revoked.
func (c *NodeCredentials) CheckValidity() error {
	return errors.Join(c.CheckExpiry(), c.revocations.checkCertificate(c.GetCertificate()))
}

// IsNodeCertificate reports whether a node could run with certificate.
func IsNodeCertificate(certificate *x509.Certificate) bool { return parsePrincipal(certificate).IsNode }
