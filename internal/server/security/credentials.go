package security

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/priority"
)

const reloadInterval = time.Second

// Files names the PEM files of one TLS identity. The zero Files means plaintext.
type Files struct {
	// CA holds one or more trusted certificates.
	CA, Certificate, Key string
}

// IsEnabled reports whether any file is named.
func (f Files) IsEnabled() bool { return f != Files{} }

// LoadClientConfig returns the TLS configuration of a client, or nil for plaintext.
func (f Files) LoadClientConfig() (*tls.Config, error) {
	if !f.IsEnabled() {
		return nil, nil
	}
	loaded, err := f.loadIdentity(nil, time.Now)
	if err != nil {
		return nil, err
	}
	config := loaded.newConfig()
	config.SessionTicketsDisabled = false
	return config, nil
}

// identity is the immutable content of Files.
type identity struct {
	// ticketKey is new with each identity, because a resumed session is not verified against a reloaded CA.
	ticketKey   [32]byte
	contents    [][]byte
	certificate tls.Certificate
	authorities *x509.CertPool
	// expiryTime is when the certificate or one of its issuers expires.
	expiryTime time.Time
}

// loadIdentity returns previous, which may be nil, if no file has changed.
func (f Files) loadIdentity(previous *identity, getTime func() time.Time) (*identity, error) {
	loaded := &identity{authorities: x509.NewCertPool()}
	for _, path := range []string{f.CA, f.Certificate, f.Key} {
		if path == "" {
			return nil, errors.New("TLS requires all of --tls-ca, --tls-cert and --tls-key")
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read TLS file: %w", err)
		}
		loaded.contents = append(loaded.contents, content)
	}
	if previous != nil && slices.EqualFunc(previous.contents, loaded.contents, bytes.Equal) {
		return previous, nil
	}
	rand.Read(loaded.ticketKey[:])
	if !loaded.authorities.AppendCertsFromPEM(loaded.contents[0]) {
		return nil, fmt.Errorf("CA file %s contains no PEM certificate", f.CA)
	}
	var err error
	if loaded.certificate, err = tls.X509KeyPair(loaded.contents[1], loaded.contents[2]); err == nil {
		loaded.expiryTime, err = loaded.verifyUsage(x509.ExtKeyUsageClientAuth, getTime())
	}
	if err != nil {
		return nil, fmt.Errorf("load certificate %s with key %s and CA %s: %w", f.Certificate, f.Key, f.CA, err)
	}
	return loaded, nil
}

// verifyUsage checks that the identity's own CA accepts its certificate at now, and returns until when.
func (i *identity) verifyUsage(usage x509.ExtKeyUsage, now time.Time) (expiryTime time.Time, err error) {
	intermediates := x509.NewCertPool()
	intermediates.AppendCertsFromPEM(i.contents[1])
	chains, err := i.certificate.Leaf.Verify(x509.VerifyOptions{Roots: i.authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}, CurrentTime: now})
	for _, chain := range chains {
		if first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(expiryTime) {
			expiryTime = first.NotAfter
		}
	}
	return expiryTime, err
}

// newConfig returns a configuration for either side. As a client it accepts only
// a node.
func (i *identity) newConfig() *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{i.certificate},
		RootCAs:          i.authorities,
		ClientCAs:        i.authorities,
		ClientAuth:       tls.RequireAndVerifyClientCert,
		VerifyConnection: requireNode,
		// Nodes do not resume their sessions with each other.
		SessionTicketsDisabled: true,
		// Small first records help only browsers, and cost a system call each.
		DynamicRecordSizingDisabled: true,
	}
}

func requireNode(state tls.ConnectionState) error {
	if principal := GetPrincipal(&state); !principal.IsNode {
		return fmt.Errorf("certificate %q is not a node certificate", principal.Name)
	}
	return nil
}

// A port starts at most handshakesPerCore handshakes per second, which leaves over half of the CPU to requests.
const handshakesPerCore, handshakeBurst = 1000, 256

// NodeCredentials is a node's TLS identity. Each handshake uses the latest valid
// content of its files.
type NodeCredentials struct {
	// AccessLog may be set before the first connection.
	AccessLog   *AccessLog
	revocations revocationList

	files   Files
	current atomic.Pointer[identity]
	// hosts must be covered by each certificate.
	hosts []string
	// getClusterTime is nil until SetClusterClock.
	getClusterTime atomic.Pointer[func() time.Time]
}

// LoadNodeCredentials loads files, which must hold a node certificate.
func LoadNodeCredentials(files Files) (*NodeCredentials, error) {
	credentials := &NodeCredentials{files: files}
	credentials.revocations.connections = make(map[*trackedConnection]*x509.Certificate)
	if _, err := credentials.reloadFiles(); err != nil {
		return nil, err
	}
	return credentials, nil
}

func (c *NodeCredentials) reloadFiles() (hasChanged bool, err error) {
	previous := c.current.Load()
	loaded, err := c.files.loadIdentity(previous, c.getTime)
	if err != nil || loaded == previous {
		return false, err
	}
	if _, err := loaded.verifyUsage(x509.ExtKeyUsageServerAuth, c.getTime()); err != nil || !parsePrincipal(loaded.certificate.Leaf).IsNode {
		return false, fmt.Errorf("%s is not a node certificate; create one with \"onelog cert node\"", c.files.Certificate)
	}
	if err := errors.Join(c.checkHosts(loaded), c.revocations.checkCertificate(loaded.certificate.Leaf)); err != nil {
		return false, err
	}
	c.current.Store(loaded)
	return true, nil
}

// RequireHost returns an error unless the certificate covers host, and makes reloads check that too. It must precede WatchFiles.
func (c *NodeCredentials) RequireHost(host string) error {
	c.hosts = append(c.hosts, host)
	return c.checkHosts(c.current.Load())
}

func (c *NodeCredentials) checkHosts(loaded *identity) error {
	for _, host := range c.hosts {
		if err := loaded.certificate.Leaf.VerifyHostname(host); err != nil {
			return fmt.Errorf("node certificate does not cover the advertised host: %w", err)
		}
	}
	return nil
}

// WatchFiles reloads changed files until ctx ends. Files that are invalid, as
// they are halfway through a replacement, leave the previous identity in use.
func (c *NodeCredentials) WatchFiles(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	for loggedError := ""; ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		hasChanged, err := c.reloadFiles()
		switch {
		case hasChanged:
			loggedError = ""
			logger.Info("reloaded TLS files", "certificate", c.files.Certificate, "expires_at", c.GetCertificate().NotAfter)
		case err != nil && err.Error() != loggedError:
			loggedError = err.Error()
			logger.Error("TLS files are invalid; the previous ones stay in use", "error", err)
		}
	}
}

// GetCertificate returns the node's current certificate.
func (c *NodeCredentials) GetCertificate() *x509.Certificate {
	return c.current.Load().certificate.Leaf
}

// NewServerConfig returns the configuration of a listener that accepts every
// unrevoked certificate of the CA. The server then checks roles per request.
// It bounds the rate of handshakes, and resumes sessions until the files change.
func (c *NodeCredentials) NewServerConfig() *tls.Config {
	handshakes := rate.NewLimiter(rate.Limit(handshakesPerCore*priority.GetCoreCount()), handshakeBurst)
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := handshakes.Wait(hello.Context()); err != nil {
			return nil, err
		}
		current := c.current.Load()
		config := c.newConnectionConfig(current, hello.Conn, nil)
		config.SessionTicketsDisabled = false
		config.SetSessionTicketKeys([][32]byte{current.ticketKey})
		return config, nil
	}}
}

func (c *NodeCredentials) newConnectionConfig(current *identity, connection net.Conn, verify func(tls.ConnectionState) error) *tls.Config {
	config := current.newConfig()
	config.VerifyConnection, config.Time = c.newVerifier(connection, verify), c.getTime
	return config
}

// WrapNetwork returns a network on which both ends of a connection are nodes.
func (c *NodeCredentials) WrapNetwork(base network.Network) network.Network {
	return nodeNetwork{base: base, credentials: c}
}

type nodeNetwork struct {
	base        network.Network
	credentials *NodeCredentials
}

func (n nodeNetwork) Listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := n.base.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	return tls.NewListener(n.credentials.TrackConnections(listener), &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return n.credentials.newConnectionConfig(n.credentials.current.Load(), hello.Conn, requireNode), nil
	}}), nil
}

func (n nodeNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	connection, err := n.base.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	connection = &trackedConnection{Conn: connection, list: &n.credentials.revocations}
	config := n.credentials.newConnectionConfig(n.credentials.current.Load(), connection, requireNode)
	// The gRPC port requires the protocol name, and the peer port ignores it.
	config.ServerName, config.NextProtos = host, []string{"h2"}
	secured := tls.Client(connection, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		connection.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", address, err)
	}
	return secured, nil
}
