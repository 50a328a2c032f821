// Package settings sets a command's flags from the environment and from a
// configuration file. The flags are the only definition of the settings.
package settings

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const (
	// FileFlag is the name of the flag that holds the configuration file's path.
	FileFlag = "config"

	variablePrefix    = "ONELOG_"
	tlsVariablePrefix = variablePrefix + "TLS_"
)

// clientVariables configure client commands, and may be set in the same shell.
var clientVariables = []string{"ONELOG_ENDPOINTS"}

// serviceVariable matches the entries that Kubernetes sets for a Service whose name is onelog or starts with "onelog-".
var serviceVariable = regexp.MustCompile(`^ONELOG_(\w+_)?(SERVICE_HOST=|SERVICE_PORT(_\w+)?=|PORT=(tcp|udp|sctp)://|PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?=)`)

// getVariableName returns the environment variable of a flag.
func getVariableName(flagName string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// getFlagName returns the flag of a key, which may have underscores.
func getFlagName(key string) string { return strings.ReplaceAll(key, "_", "-") }

// Apply sets the flags that the command line has not set, from environment ("NAME=VALUE") and then from the
// file that FileFlag names. The TLS variables come last, because a shell may have an operator's certificate in them.
// An unknown ONELOG_ variable or key is an error, and so is a path that CheckPathFlags refuses.
func Apply(flags *pflag.FlagSet, environment []string) error {
	isTLSVariable := func(entry string) bool { return strings.HasPrefix(entry, tlsVariablePrefix) }
	if err := applyEnvironment(flags, slices.DeleteFunc(slices.Clone(environment), isTLSVariable)); err != nil {
		return err
	}
	if path := flags.Lookup(FileFlag).Value.String(); path != "" {
		if err := applyFile(flags, path); err != nil {
			return fmt.Errorf("configuration file %s: %w", path, err)
		}
	}
	// The other variables have set their flags, so they change nothing here.
	return applyEnvironment(flags, environment)
}

func applyEnvironment(flags *pflag.FlagSet, environment []string) error {
	for _, entry := range environment {
		variable, value, _ := strings.Cut(entry, "=")
		name, hasPrefix := strings.CutPrefix(variable, variablePrefix)
		if !hasPrefix || slices.Contains(clientVariables, variable) || serviceVariable.MatchString(entry) {
			continue
		}
		if err := setFlag(flags, strings.ToLower(name), value); err != nil {
			return fmt.Errorf("environment variable %s: %w", variable, err)
		}
	}
	return CheckPathFlags(flags)
}

func applyFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var values map[string]string
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	if err := decoder.Decode(&values); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF) {
		return errors.New("expected one YAML document")
	}
	keysByFlag := make(map[string]string)
	for _, name := range slices.Sorted(maps.Keys(values)) {
		flagName := getFlagName(name)
		if other, found := keysByFlag[flagName]; found {
			return fmt.Errorf("keys %q and %q are the same setting", other, name)
		}
		keysByFlag[flagName] = name
		if name == FileFlag {
			return fmt.Errorf("%s cannot be set in a file", FileFlag)
		}
		if err := setFlag(flags, name, values[name]); err != nil {
			return err
		}
	}
	return nil
}

// setFlag sets a flag unless a source of higher precedence has set it.
func setFlag(flags *pflag.FlagSet, name, value string) error {
	flag := flags.Lookup(getFlagName(name))
	if flag == nil || flag.Name == "help" {
		return fmt.Errorf("unknown setting %q", name)
	}
	if flag.Changed {
		return nil
	}
	return flags.Set(flag.Name, value)
}
