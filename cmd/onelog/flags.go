package main

import (
	"encoding/json"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/network"
	"github.com/dorellpay/onelog/internal/rpc"
	"github.com/dorellpay/onelog/internal/security"
	"github.com/dorellpay/onelog/internal/settings"
)

// defaultEndpoints are the first five nodes of the local dev cluster.
const defaultEndpoints = "127.0.0.1:7401,127.0.0.1:7404,127.0.0.1:7407,127.0.0.1:7410,127.0.0.1:7413"

// clientFlags are the flags of every command that connects to a cluster.
type clientFlags struct {
	endpoints []string
	json      bool
	tlsFiles  security.Files
}

// addClientFlags adds the client flags to command and its subcommands.
func addClientFlags(command *cobra.Command) *clientFlags {
	flags := new(clientFlags)
	endpoints := os.Getenv("ONELOG_ENDPOINTS")
	if endpoints == "" {
		endpoints = defaultEndpoints
	}
	set := command.PersistentFlags()
	set.StringSliceVar(&flags.endpoints, "endpoints", strings.Split(endpoints, ","), "client addresses of one or more nodes (also ONELOG_ENDPOINTS)")
	set.BoolVar(&flags.json, "json", false, "print one JSON document on standard output")
	settings.AddTLSFlags(set, &flags.tlsFiles)
	return flags
}

func (f *clientFlags) getEndpoints() []string {
	var endpoints []string
	for _, endpoint := range f.endpoints {
		if endpoint = strings.TrimSpace(endpoint); endpoint != "" {
			endpoints = append(endpoints, endpoint)
		}
	}
	return endpoints
}

func (f *clientFlags) getDialer() (rpc.Dialer, error) {
	config, err := f.getClientConfig()
	return rpc.Dialer{Network: network.TCP{}, TLS: config.TLS}, err
}

func (f *clientFlags) getClientConfig() (client.Config, error) {
	tlsConfig, err := f.tlsFiles.LoadClientConfig()
	return client.Config{Endpoints: f.getEndpoints(), TLS: tlsConfig}, err
}

// printJSON writes value as one indented JSON document.
func printJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// sizeValue is a flag for a byte count such as "1MiB".
type sizeValue = settings.Size
