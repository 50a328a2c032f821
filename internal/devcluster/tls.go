package devcluster

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/dorellpay/onelog/internal/server/security"
)

const certificateValidity = 10 * 365 * 24 * time.Hour

// GetCertificateFiles returns the files of "ca", "node" or "admin" in a cluster
// with TLS. Their directory has the layout of "onelog cert --dir".
func GetCertificateFiles(dataDirectory, name string) security.Files {
	base := filepath.Join(dataDirectory, "certs", name)
	return security.Files{CA: filepath.Join(filepath.Dir(base), "ca.crt"), Certificate: base + ".crt", Key: base + ".key"}
}

// createCertificates creates a CA, one certificate for all nodes and one for an
// administrator, unless they exist.
func createCertificates(dataDirectory string) error {
	administratorFiles := GetCertificateFiles(dataDirectory, "admin")
	if _, err := os.Stat(administratorFiles.Key); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	authority, err := security.CreateAuthority("OneLog dev CA", certificateValidity)
	if err != nil {
		return err
	}
	node, nodeErr := security.IssueCertificate(authority, security.Principal{Name: "node", IsNode: true}, []string{"127.0.0.1", "localhost"}, certificateValidity)
	administrator, administratorErr := security.IssueCertificate(authority, security.Principal{Name: "admin", IsAdministrator: true}, nil, certificateValidity)
	if err := errors.Join(nodeErr, administratorErr, os.MkdirAll(filepath.Dir(administratorFiles.Key), 0o700)); err != nil {
		return err
	}
	writePair := func(name string, pair security.KeyPair) error {
		files := GetCertificateFiles(dataDirectory, name)
		if err := errors.Join(os.WriteFile(files.Certificate, pair.Certificate, 0o644), os.WriteFile(files.Key+".tmp", pair.Key, 0o600)); err != nil {
			return err
		}
		// The administrator's key marks the set as complete, so it must not be partial.
		return os.Rename(files.Key+".tmp", files.Key)
	}
	if err := errors.Join(writePair("ca", authority), writePair("node", node)); err != nil {
		return err
	}
	return writePair("admin", administrator)
}
