package security

import (
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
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

// The stored result would make a resolve of the partition's owner report a write as applied that never was.
func TestAuthorize_RefusesAResumeThatStoresAResultInAnotherPartition(t *testing.T) {
	principal := &Principal{WritePrefixes: []string{"{acct:9}/"}}
	message := &onelogv1.Request{Operations: []*onelogv1.Operation{{Type: request.Resume, Key: []byte("{acct:7}/balance"), ImportId: 1}}}
	require.Nil(t, principal.Authorize(message))
	message.Idempotency = &onelogv1.Idempotency{Key: []byte("payment/19")}
	require.Equal(t, onelogv1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, principal.Authorize(message).GetCode())
}
