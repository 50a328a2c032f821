package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestIssueCertificate_RoundTripsAnyPrefixAndEndsWithAuthority(t *testing.T) {
	authority, err := CreateAuthority("test", time.Hour)
	require.NoError(t, err)
	expected := Principal{Name: "client", ReadPrefixes: []string{"", "{a b}+&prefix=#?"}, WritePrefixes: []string{"\xff\x00ключ%"}}
	pair, err := IssueCertificate(authority, expected, nil, 2*time.Hour)
	require.NoError(t, err)
	require.Equal(t, authority.ExpiresAt, pair.ExpiresAt)
	parsed, err := tls.X509KeyPair(pair.Certificate, pair.Key)
	require.NoError(t, err)
	require.Equal(t, expected, *parsePrincipal(parsed.Leaf))
	require.NotContains(t, parsed.Leaf.ExtKeyUsage, x509.ExtKeyUsageServerAuth)

	_, err = IssueCertificate(pair, expected, nil, time.Hour)
	require.ErrorContains(t, err, "not a CA")
}

// createCertificate has uri without the normalization of package url.
func createCertificate(t *testing.T, uri string) *x509.Certificate {
	names, err := asn1.Marshal([]asn1.RawValue{{Class: asn1.ClassContextSpecific, Tag: uriTag, Bytes: []byte(uri)}})
	require.NoError(t, err)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{ExtraExtensions: []pkix.Extension{{Id: subjectAlternativeNameID, Value: names}}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return certificate
}

func TestParsePrincipal_GrantsNothingForMalformedRoles(t *testing.T) {
	for _, uri := range []string{
		"onelog:read", "onelog:write?prefix=%zz", "onelog:read?prefx=a", "onelog://node", "onelog:read?prefix", "onelog:read?prefix=#", "onelog:read?prefix=#a",
		"onelog:write?prefix=a#b", "onelog:write?prefix=&a", "onelog:read?prefix=a&prefix", "onelog:admin?prefix=a", "onelog:node#", "onelog:backup?",
	} {
		principal := parsePrincipal(createCertificate(t, uri))
		require.Equal(t, Principal{MalformedRoles: []string{uri}}, *principal)
		require.Contains(t, principal.Authorize(&onelogv1.Request{Scan: &onelogv1.ScanRequest{}}).GetMessage(), uri)
	}
	require.Zero(t, *parsePrincipal(createCertificate(t, "other:admin")))
	require.Equal(t, Principal{ReadPrefixes: []string{"{a}", "b=c"}}, *parsePrincipal(createCertificate(t, "ONELOG:read?prefix=%7Ba}&prefix=b=c")))
}

func TestGetPrincipal_GrantsNothingWithoutVerifiedCertificate(t *testing.T) {
	require.Zero(t, *GetPrincipal(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{createCertificate(t, "onelog:node")}}))
}
