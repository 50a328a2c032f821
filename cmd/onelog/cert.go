package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/server/security"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

const (
	authorityName       = "ca"
	authorityValidity   = 10 * 365 * 24 * time.Hour
	certificateValidity = 365 * 24 * time.Hour
)

func init() { rootCommand.AddCommand(newCertificateCommand()) }

type certificateOptions struct {
	directory        string
	validity         time.Duration
	replaces, isJSON bool
	principal        security.Principal
	hosts            []string
}

func newCertificateCommand() *cobra.Command {
	options := new(certificateOptions)
	command := &cobra.Command{
		Use:   "cert",
		Short: "Create a CA and certificates for nodes, administrators and clients, or revoke one",
		Example: `  onelog cert ca
  onelog cert node node1 --host node1.example.com --host 10.0.0.1
  onelog cert admin operator
  onelog cert client payments --read '{acct:' --write '{acct:'
  onelog cert backup nightly
  onelog cert revoke certs/payments.crt`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("expected cert ca, node, admin, backup, client or revoke")
		},
	}
	flags := command.PersistentFlags()
	flags.StringVar(&options.directory, "dir", "certs", "directory with ca.crt and ca.key, which also receives NAME.crt and NAME.key")
	flags.DurationVar(&options.validity, "validity", 0, "lifetime (default: 10 years for the CA, else 1 year)")
	flags.BoolVar(&options.isJSON, "json", false, "print one JSON document on standard output")

	authority := &cobra.Command{Use: "ca", Short: "Create the CA", Args: cobra.NoArgs, RunE: options.createAuthority}
	node := options.newIssueCommand("node", "Create a node's certificate", &options.principal.IsNode)
	node.Flags().StringSliceVar(&options.hosts, "host", nil, "DNS name or IP address of the node (repeatable, required)")
	administrator := options.newIssueCommand("admin", "Create an administrator's certificate", &options.principal.IsAdministrator)
	client := options.newIssueCommand("client", "Create a client's certificate; without a prefix it can read only health and metrics", new(bool))
	client.Flags().StringArrayVar(&options.principal.ReadPrefixes, "read", nil, "allow reading keys with this `prefix` (repeatable; '' is all keys)")
	client.Flags().StringArrayVar(&options.principal.WritePrefixes, "write", nil, "allow writing keys with this `prefix` (repeatable; '' is all keys)")
	backup := options.newIssueCommand("backup", "Create a certificate that can run status, backup and export, and change nothing", &options.principal.IsBackup)
	command.AddCommand(authority, node, administrator, backup, client, newRevokeCommand())
	return command
}

func (o *certificateOptions) createAuthority(command *cobra.Command, _ []string) error {
	if !command.Flags().Changed("validity") {
		o.validity = authorityValidity
	}
	pair, err := security.CreateAuthority("OneLog CA", o.validity)
	if err != nil {
		return err
	}
	return o.writeKeyPair(command, authorityName, pair)
}

// newIssueCommand returns a command that sets role and issues the certificate.
func (o *certificateOptions) newIssueCommand(name, description string, role *bool) *cobra.Command {
	command := &cobra.Command{Use: name + " NAME", Short: description, Args: cobra.ExactArgs(1)}
	command.Flags().BoolVar(&o.replaces, "renew", false, "replace an existing certificate and key of this name")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		o.principal.Name, *role = arguments[0], true
		if !regexp.MustCompile(`^[A-Za-z0-9][\w.@-]{0,63}$`).MatchString(arguments[0]) || strings.EqualFold(arguments[0], authorityName) {
			return fmt.Errorf("name %q must be 1 to 64 letters, digits or . _ @ -, start with a letter or digit, and differ from %q", arguments[0], authorityName)
		}
		if !command.Flags().Changed("validity") {
			o.validity = certificateValidity
		}
		certificatePath, keyPath := o.getPaths(authorityName)
		certificate, certificateErr := os.ReadFile(certificatePath)
		key, keyErr := os.ReadFile(keyPath)
		if err := errors.Join(certificateErr, keyErr); err != nil {
			return fmt.Errorf("read the CA, which \"onelog cert ca\" creates: %w", err)
		}
		pair, err := security.IssueCertificate(security.KeyPair{Certificate: certificate, Key: key}, o.principal, o.hosts, o.validity)
		if err != nil {
			return err
		}
		return o.writeKeyPair(command, arguments[0], pair)
	}
	return command
}

func (o *certificateOptions) getPaths(name string) (certificatePath, keyPath string) {
	return filepath.Join(o.directory, name+".crt"), filepath.Join(o.directory, name+".key")
}

func (o *certificateOptions) writeKeyPair(command *cobra.Command, name string, pair security.KeyPair) error {
	tolerateOutputErrors(command)
	if err := disk.MakeDirectory(disk.NewOS(), o.directory); err != nil {
		return err
	}
	certificatePath, keyPath := o.getPaths(name)
	lock, err := disk.AcquireTemporaryLock(keyPath + disk.LockSuffix)
	if err != nil {
		return err
	}
	defer lock.Close()
	for _, path := range []string{certificatePath, keyPath} {
		if _, err := os.Lstat(path); err == nil && !o.replaces {
			return fmt.Errorf("%s exists; --renew replaces a certificate, and a new CA needs another --dir", path)
		}
	}
	if err := replacePEMFile(keyPath, pair.Key, 0o600); err != nil {
		return err
	}
	if err := replacePEMFile(certificatePath, pair.Certificate, 0o644); err != nil {
		return err
	}
	expiresAt := pair.ExpiresAt.Format(time.RFC3339)
	if o.isJSON {
		return printJSON(command.OutOrStdout(), map[string]string{"certificate": certificatePath, "key": keyPath, "expires_at": expiresAt})
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "wrote %s and %s, valid until %s\n", certificatePath, keyPath, expiresAt)
	return err
}

// replacePEMFile replaces path atomically. The content is never more accessible than mode.
func replacePEMFile(path string, content []byte, mode os.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".cert-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
