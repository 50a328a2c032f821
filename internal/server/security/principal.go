// Package security implements mutual TLS: certificates, their reloading, and the
// roles that they carry.
//
// Roles are URI subject alternative names, so any CA can issue them:
// "onelog:node", "onelog:admin", "onelog:backup", "onelog:read?prefix=P" and "onelog:write?prefix=P".
package security

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"math/big"
	"net/url"
	"slices"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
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
	for _, uri := range certificate.URIs {
		if uri.Scheme != roleScheme {
			continue
		}
		// A malformed or missing prefix grants nothing: the empty prefix is all keys.
		query, _ := url.ParseQuery(uri.RawQuery)
		switch uri.Opaque {
		case roleNode:
			principal.IsNode = true
		case roleAdministrator:
			principal.IsAdministrator = true
		case roleBackup:
			principal.IsBackup = true
		case roleRead:
			principal.ReadPrefixes = append(principal.ReadPrefixes, query[prefixParameter]...)
		case roleWrite:
			principal.WritePrefixes = append(principal.WritePrefixes, query[prefixParameter]...)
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

// Authorize checks a validated request. An operation whose result can reveal a
// value, or that names versions, needs read permission too. The check precedes deduplication, so it also
// guards stored replies.
func (p *Principal) Authorize(message *onelogv1.Request) *onelogv1.Error {
	if p.IsPrivileged() {
		return nil
	}
	if message.Scan != nil {
		return p.checkPrefix(roleRead, p.ReadPrefixes, message.Scan.Prefix)
	}
	beginsImport := message.Operations[0].Imported.GetVersionCounter() == request.MinVersionCounter
	// An idempotency key would read and write a stored result in the partition of the key.
	resumesImport := message.Operations[0].Type == request.Resume && message.Operations[0].ImportId != 0 && message.Idempotency == nil
	if (beginsImport || resumesImport || message.ImportPosition.GetEndsImport()) && len(p.WritePrefixes) > 0 {
		return nil // The key only selects a shard.
	}
	return p.authorizeOperations(message.Operations)
}

func (p *Principal) authorizeOperations(operations []*onelogv1.Operation) *onelogv1.Error {
	for _, operation := range operations {
		if operation.Type == request.Resume {
			return request.NewError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "a resume requires an administrator certificate, and %q is not one", p.Name)
		}
		if operation.Imported != nil {
			return request.NewError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
				"importing a version or an idempotency record requires an administrator certificate, and %q is not one", p.Name)
		}
		if operation.Type == request.Erase && !slices.Contains(p.WritePrefixes, "") {
			// Any text can precede a partition key, so no other prefix covers its keys.
			return request.NewError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
				"erasing a partition requires the write permission for all keys, which certificate %q lacks", p.Name)
		}
		var failure *onelogv1.Error
		if !request.IsReadOperation(operation) {
			failure = p.checkPrefix(roleWrite, p.WritePrefixes, operation.Key)
		}
		if failure == nil && (operation.Type == request.Check || request.RevealsValue(operation) || len(operation.ExpectedVersions) > 0) {
			failure = p.checkPrefix(roleRead, p.ReadPrefixes, operation.Key)
		}
		if failure == nil && len(operation.OnExpiry) > 0 {
			failure = p.authorizeOperations(request.DecodeOnExpiry(operation.OnExpiry))
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}

// RestrictResolve limits a resolve to the outcome, unless the principal may read every key. A stored result does
// not name its keys, and any text can precede their partition key, so no other prefix covers them.
func (p *Principal) RestrictResolve(message *onelogv1.Request) {
	if len(message.Operations) == 1 && message.Operations[0].Type == request.Resolve && !p.IsPrivileged() && !slices.Contains(p.ReadPrefixes, "") {
		message.Operations[0].OmitsResults = true
	}
}

func (p *Principal) checkPrefix(role string, prefixes []string, key []byte) *onelogv1.Error {
	if slices.ContainsFunc(prefixes, func(prefix string) bool { return bytes.HasPrefix(key, []byte(prefix)) }) {
		return nil
	}
	return request.NewError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "certificate %q has no %s permission for key %q", p.Name, role, key)
}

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
