package main

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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
	addTLSFlags(set, &flags.tlsFiles)
	return flags
}

func addTLSFlags(set *pflag.FlagSet, files *security.Files) {
	addFlag := func(path *string, name, usage string) {
		variable := settings.GetVariableName(name)
		set.StringVar(path, name, os.Getenv(variable), usage+" (also "+variable+")")
	}
	addFlag(&files.CA, "tls-ca", "PEM `file` with the cluster's CA certificates")
	addFlag(&files.Certificate, "tls-cert", "PEM `file` with the certificate to present")
	addFlag(&files.Key, "tls-key", "PEM `file` with the certificate's private key")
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

// sizeValue is a pflag.Value for a byte count such as "1MiB". Use it as
// flags.Var((*sizeValue)(&size), ...), where size is an int64.
type sizeValue int64

func (v *sizeValue) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 64MiB", text)
	}
	*v = sizeValue(size)
	return nil
}

// String returns the largest binary unit that represents the size exactly.
func (v *sizeValue) String() string {
	count, unit := int64(*v), ""
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if count == 0 || count%1024 != 0 {
			break
		}
		count, unit = count/1024, larger
	}
	return strconv.FormatInt(count, 10) + unit
}

func (*sizeValue) Type() string { return "size" }
