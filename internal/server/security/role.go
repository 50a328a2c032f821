package security

import (
	"crypto/x509"
	"encoding/asn1"
	"net/url"
	"strings"
)

// uriTag marks a URI among the subject alternative names of RFC 5280.
const uriTag = 6

var subjectAlternativeNameID = asn1.ObjectIdentifier{2, 5, 29, 17}

// listURIs returns the URIs of a certificate as they were issued. Certificate.URIs
// drops a final "#", which would turn that prefix into the one of all keys.
func listURIs(certificate *x509.Certificate) (uris []string) {
	for _, extension := range certificate.Extensions {
		if !extension.Id.Equal(subjectAlternativeNameID) {
			continue
		}
		var names []asn1.RawValue
		// Package x509 has parsed the extension, and an error would only grant fewer roles.
		_, _ = asn1.Unmarshal(extension.Value, &names)
		for _, name := range names {
			if name.Class == asn1.ClassContextSpecific && name.Tag == uriTag {
				uris = append(uris, string(name.Bytes))
			}
		}
	}
	return uris
}

// addRole takes a URI without its scheme. It grants nothing unless all of it is well formed.
func (p *Principal) addRole(text string) (isValid bool) {
	role, query, _ := strings.Cut(text, "?")
	switch prefixes := parsePrefixes(query); {
	case text == roleNode:
		p.IsNode = true
	case text == roleAdministrator:
		p.IsAdministrator = true
	case text == roleBackup:
		p.IsBackup = true
	case role == roleRead && prefixes != nil:
		p.ReadPrefixes = append(p.ReadPrefixes, prefixes...)
	case role == roleWrite && prefixes != nil:
		p.WritePrefixes = append(p.WritePrefixes, prefixes...)
	default:
		return false
	}
	return true
}

// parsePrefixes returns nil unless query has only parameters "prefix=P". A lenient parser would shorten
// a prefix at an unescaped character, and a shorter one covers more keys.
func parsePrefixes(query string) (prefixes []string) {
	for parameter := range strings.SplitSeq(query, "&") {
		escaped, isPrefix := strings.CutPrefix(parameter, prefixParameter+"=")
		prefix, err := url.QueryUnescape(escaped)
		if !isPrefix || err != nil || strings.Contains(escaped, "#") {
			return nil
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes
}
