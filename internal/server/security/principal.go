// Package security implements mutual TLS: certificates, their reloading, and the
// roles that they carry.
//
// Roles are URI subject alternative names, so any CA can issue them:
// "onelog:node", "onelog:admin", "onelog:backup", "onelog:read?prefix=P" and "onelog:write?prefix=P".
package security

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"math/big"
	"net/url"
	"strings"
)

const (
	roleScheme        = "onelog"
	roleNode          = "node"
	roleAdministrator = "admin"
	roleBackup        = "backup"
	roleRead          = "read"
	roleWrite         = "write"
	prefixParameter   = "prefix"
)

// Principal is a caller and its roles.
type Principal struct {
	// Name is the certificate's common name.
	Name                    string
	IsNode, IsAdministrator bool
	// IsBackup allows the administrative calls that only read.
	IsBackup                    bool
	ReadPrefixes, WritePrefixes []string
	// MalformedRoles are URIs that grant nothing.
	MalformedRoles []string
	// SerialNumber is set for a caller with a certificate.
	SerialNumber *big.Int

	// IsUnauthenticated marks a caller of a listener without TLS.
	IsUnauthenticated bool
}

// GetPrincipal returns the caller on a connection. state is nil for a listener
// without TLS, whose callers are administrators.
func GetPrincipal(state *tls.ConnectionState) *Principal {
	switch {
	case state == nil:
		return &Principal{Name: "unauthenticated", IsAdministrator: true, IsUnauthenticated: true}
	case len(state.VerifiedChains) == 0:
		return new(Principal)
	}
	return parseCaller(state.VerifiedChains[0][0])
}

func parseCaller(certificate *x509.Certificate) *Principal {
	principal := parsePrincipal(certificate)
	principal.SerialNumber = certificate.SerialNumber
	return principal
}

func parsePrincipal(certificate *x509.Certificate) *Principal {
	principal := &Principal{Name: certificate.Subject.CommonName}
	for _, uri := range listURIs(certificate) {
		if scheme, role, _ := strings.Cut(uri, ":"); strings.EqualFold(scheme, roleScheme) && !principal.addRole(role) {
			principal.MalformedRoles = append(principal.MalformedRoles, uri)
		}
	}
	return principal
}

// encodeRoles is the inverse of parsePrincipal.
func (p *Principal) encodeRoles() []*url.URL {
	var uris []*url.URL
	addRole := func(role string, prefixes []string) {
		uris = append(uris, &url.URL{Scheme: roleScheme, Opaque: role, RawQuery: url.Values{prefixParameter: prefixes}.Encode()})
	}
	if p.IsNode {
		addRole(roleNode, nil)
	}
	if p.IsAdministrator {
		addRole(roleAdministrator, nil)
	}
	if p.IsBackup {
		addRole(roleBackup, nil)
	}
	for _, prefix := range p.ReadPrefixes {
		addRole(roleRead, []string{prefix})
	}
	for _, prefix := range p.WritePrefixes {
		addRole(roleWrite, []string{prefix})
	}
	return uris
}

// IsPrivileged reports whether the principal may administer the cluster and
// access every key.
func (p *Principal) IsPrivileged() bool { return p.IsNode || p.IsAdministrator }

// MayBeNode reports whether the principal is a node, or cannot be told from one.
func (p *Principal) MayBeNode() bool { return p.IsNode || p.IsUnauthenticated }

// BindClientID maps a session's client ID into the principal's own ID space. A
// shard returns a stored session result for the ID and sequence number alone, so
// without this a caller could fetch or discard another caller's results. A node
// forwards IDs that are bound already.
func (p *Principal) BindClientID(clientID uint64) uint64 {
	if p.MayBeNode() {
		return clientID
	}
	digest := sha256.Sum256(append(binary.LittleEndian.AppendUint64(nil, clientID), p.Name...))
	return max(binary.LittleEndian.Uint64(digest[:]), 1)
}
