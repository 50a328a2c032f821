package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"time"
)

// backdating lets a host whose clock is up to a day behind accept a new certificate.
const backdating = 25 * time.Hour

// KeyPair is a certificate and its private key, in PEM.
type KeyPair struct {
	Certificate, Key []byte
	ExpiresAt        time.Time
}

// CreateAuthority creates a self-signed CA.
func CreateAuthority(name string, validity time.Duration) (KeyPair, error) {
	return createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, validity, nil)
}

// IssueCertificate creates a certificate with principal's name and roles. hosts
// are the DNS names and IP addresses of a node. The certificate expires no later
// than authority.
func IssueCertificate(authority KeyPair, principal Principal, hosts []string, validity time.Duration) (KeyPair, error) {
	issuer, err := tls.X509KeyPair(authority.Certificate, authority.Key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("load CA: %w", err)
	}
	if !issuer.Leaf.IsCA || time.Now().After(issuer.Leaf.NotAfter) {
		return KeyPair{}, fmt.Errorf("certificate %q is not a CA or has expired", issuer.Leaf.Subject.CommonName)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: principal.Name},
		URIs:                  principal.encodeRoles(),
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if principal.IsNode {
		if len(hosts) == 0 {
			return KeyPair{}, errors.New("a node certificate requires at least one host")
		}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return KeyPair{}, fmt.Errorf("host %q is not a DNS name or IP address without a port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return createKeyPair(template, validity, &issuer)
}

// createKeyPair signs template with issuer, or with its own key if issuer is nil.
func createKeyPair(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (KeyPair, error) {
	if validity <= 0 {
		return KeyPair{}, fmt.Errorf("validity %v is not positive", validity)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, err
	}
	now := time.Now().UTC().Truncate(time.Second)
	template.NotBefore, template.NotAfter = now.Add(-backdating), now.Add(validity)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	if template.NotAfter.After(issuer.Leaf.NotAfter) {
		template.NotAfter = issuer.Leaf.NotAfter
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, &key.PublicKey, issuer.PrivateKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
		ExpiresAt:   template.NotAfter,
	}, err
}
