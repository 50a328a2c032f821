package security

import (
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestParsePrincipal_GrantsNothingForMalformedRoles(t *testing.T) {
	for _, text := range []string{"onelog:read", "onelog:write?prefix=%zz", "onelog:read?prefx=a", "onelog://node", "other:admin"} {
		uri, err := url.Parse(text)
		require.NoError(t, err)
		require.Zero(t, *parsePrincipal(&x509.Certificate{URIs: []*url.URL{uri}}), text)
	}
}

func TestGetPrincipal_GrantsNothingWithoutVerifiedCertificate(t *testing.T) {
	unverified := &x509.Certificate{URIs: (&Principal{IsNode: true}).encodeRoles()}
	require.Zero(t, *GetPrincipal(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{unverified}}))
}
