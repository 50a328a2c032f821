package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/dorellpay/onelog/client"
)

// connectStore reads the same environment variables as the onelog command.
func connectStore(timeout time.Duration) (*client.Client, error) {
	tlsConfig, err := loadTLSConfig(os.Getenv("ONELOG_TLS_CA"), os.Getenv("ONELOG_TLS_CERT"), os.Getenv("ONELOG_TLS_KEY"))
	if err != nil {
		return nil, fmt.Errorf("load ONELOG_TLS_CA, ONELOG_TLS_CERT and ONELOG_TLS_KEY: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return client.New(ctx, client.Config{Endpoints: strings.Split(cmp.Or(os.Getenv("ONELOG_ENDPOINTS"), "127.0.0.1:7401"), ","), TLS: tlsConfig})
}

// loadTLSConfig returns nil if all paths are empty.
func loadTLSConfig(authorityPath, certificatePath, keyPath string) (*tls.Config, error) {
	if cmp.Or(authorityPath, certificatePath, keyPath) == "" {
		return nil, nil
	}
	authority, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s has no PEM certificate", authorityPath)
	}
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	return &tls.Config{RootCAs: authorities, Certificates: []tls.Certificate{certificate}}, err
}
