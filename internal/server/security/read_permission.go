package security

import (
	"bytes"
	"slices"
)

// MayRead reports whether the principal has read permission for key.
func (p *Principal) MayRead(key []byte) bool {
	return p.IsPrivileged() || slices.ContainsFunc(p.ReadPrefixes, func(prefix string) bool { return bytes.HasPrefix(key, []byte(prefix)) })
}
