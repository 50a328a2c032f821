package security

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Authorize checks a request by what it can store and reveal. It precedes validation, so the request
// may be malformed. It also precedes deduplication, so it guards stored replies.
//
// Invariant: every key of an authorized request is under a prefix of the principal. One that may not write
// the key of its first operation, whose partition has the result, is limited to Idempotency.replays_only.
func (p *Principal) Authorize(message *onelogv1.Request) *onelogv1.Error {
	if p.IsPrivileged() {
		return nil
	}
	if message.Scan != nil {
		return p.checkPrefix(roleRead, p.ReadPrefixes, message.Scan.Prefix)
	}
	for _, operation := range message.Operations {
		if failure := p.authorizeOperation(operation); failure != nil {
			return failure
		}
		for _, nested := range request.DecodeOnExpiry(operation.OnExpiry) {
			if failure := p.authorizeOperation(nested); failure != nil {
				return failure
			}
		}
	}
	if message.Idempotency != nil && !request.IsRead(message) && !hasPrefix(p.WritePrefixes, message.Operations[0].Key) {
		// Release 992f56b7 has applied such requests, so a denial of their repeat would hide a payment.
		message.Idempotency.ReplaysOnly = true
	}
	return nil
}

func (p *Principal) authorizeOperation(operation *onelogv1.Operation) *onelogv1.Error {
	switch {
	case operation.Type > request.Erase:
		return p.NewDenial("operation type %v requires an administrator certificate, and %q is not one", operation.Type, p.Name)
	case operation.Imported != nil && operation.Imported.VersionCounter != request.MinVersionCounter:
		return p.NewDenial("importing a version or an idempotency record requires an administrator certificate, and %q is not one", p.Name)
	case operation.Type == request.Erase && !slices.Contains(p.WritePrefixes, ""):
		// Any text can precede a partition key, so no other prefix covers its keys.
		return p.NewDenial("erasing a partition requires the write permission for all keys, which certificate %q lacks", p.Name)
	case !request.IsReadOperation(operation) && !hasPrefix(p.WritePrefixes, operation.Key):
		return p.checkPrefix(roleWrite, p.WritePrefixes, operation.Key)
	case operation.Type == request.Check || request.RevealsValue(operation) || len(operation.ExpectedVersions) > 0:
		return p.checkPrefix(roleRead, p.ReadPrefixes, operation.Key)
	default:
		return nil
	}
}

// RestrictResolve limits a resolve to the outcome, unless the principal may read every key. A stored result does
// not name its keys, and any text can precede their partition key, so no other prefix covers them.
func (p *Principal) RestrictResolve(message *onelogv1.Request) {
	if len(message.Operations) == 1 && message.Operations[0].Type == request.Resolve && !p.IsPrivileged() && !slices.Contains(p.ReadPrefixes, "") {
		message.Operations[0].OmitsResults = true
	}
}

// MayRead reports whether the principal has read permission for key.
func (p *Principal) MayRead(key []byte) bool {
	return p.IsPrivileged() || hasPrefix(p.ReadPrefixes, key)
}

func hasPrefix(prefixes []string, key []byte) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix })
}

func (p *Principal) checkPrefix(role string, prefixes []string, key []byte) *onelogv1.Error {
	if hasPrefix(prefixes, key) {
		return nil
	}
	return p.NewDenial("certificate %q has no %s permission for key %.128q", p.Name, role, key)
}

// NewDenial returns an error that also names the certificate's malformed roles.
func (p *Principal) NewDenial(format string, arguments ...any) *onelogv1.Error {
	message := fmt.Sprintf(format, arguments...)
	if len(p.MalformedRoles) > 0 {
		message += fmt.Sprintf("; its malformed roles %.256q grant nothing", strings.Join(p.MalformedRoles, " "))
	}
	return request.NewError(onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "%s", message)
}
