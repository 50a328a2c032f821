package main

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
)

const maxCertificateFileSize = 1 << 20

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke FILE",
		Short: "Refuse a certificate on the whole cluster, and close its connections",
		Long: `Refuse the first certificate of the PEM file FILE on every port of every node, and close its connections.
A revocation cannot be undone. It needs an administrator's certificate, and not the CA's key.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addAdminFlags(command, changeTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		certificate, err := loadRevocableCertificate(arguments[0], flags)
		if err != nil {
			return err
		}
		return revokeCertificate(command, flags, certificate)
	}
	return command
}

// loadRevocableCertificate refuses a certificate that the cluster would not accept anyway, which is probably the wrong file.
func loadRevocableCertificate(path string, flags *clientFlags) (*x509.Certificate, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxCertificateFileSize))
	if err != nil {
		return nil, err
	}
	block, rest := pem.Decode(content)
	for block != nil && block.Type != "CERTIFICATE" {
		block, rest = pem.Decode(rest)
	}
	if block == nil {
		return nil, fmt.Errorf("%s contains no PEM certificate, expected a file such as certs/NAME.crt", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	config, err := flags.tlsFiles.LoadClientConfig()
	if err != nil {
		return nil, err
	}
	if config == nil {
		return nil, errors.New("cert revoke requires --tls-ca, --tls-cert and --tls-key of an administrator")
	}
	options := x509.VerifyOptions{
		Roots: config.RootCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}, CurrentTime: certificate.NotAfter,
	}
	options.Intermediates.AppendCertsFromPEM(rest)
	_, err = certificate.Verify(options)
	if _, isForeign := errors.AsType[x509.UnknownAuthorityError](err); isForeign {
		return nil, fmt.Errorf("%s was not issued by a CA in %s; append its intermediate certificates, if it has any", path, flags.tlsFiles.CA)
	}
	return certificate, nil
}

func revokeCertificate(command *cobra.Command, flags *clientFlags, certificate *x509.Certificate) error {
	tolerateOutputErrors(command)
	admin, err := connectAdmin(command, flags)
	if err != nil {
		return err
	}
	defer admin.Close()
	plan, err := admin.RevokeCertificate(command.Context(), certificate)
	if err != nil {
		return err
	}
	survey, pendingIDs := admin.WaitForTopology(command.Context()), []uint32{}
	for _, descriptor := range plan.Topology.Nodes {
		if survey.Statuses[descriptor.Id].GetTopologyVersion() < plan.Topology.Version {
			pendingIDs = append(pendingIDs, descriptor.Id)
		}
	}
	name, serialNumber := certificate.Subject.CommonName, fmt.Sprintf("%X", certificate.SerialNumber.Bytes())
	if flags.json {
		return printJSON(command.OutOrStdout(), map[string]any{"name": name, "serial_number": serialNumber, "pending_node_ids": pendingIDs})
	}
	message := fmt.Sprintf("Revoked certificate %q with serial number %s.", name, serialNumber)
	if len(pendingIDs) > 0 {
		message += fmt.Sprintf(" Nodes %s have not confirmed it, and learn it when they reach the cluster.", formatIDs(pendingIDs))
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), message)
	return err
}
