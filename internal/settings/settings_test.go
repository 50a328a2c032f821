package settings_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/settings"
)

func applySettings(t *testing.T, fileContent string, environment []string, arguments ...string) (*pflag.FlagSet, error) {
	path := filepath.Join(t.TempDir(), "onelog.yaml")
	require.NoError(t, os.WriteFile(path, []byte(fileContent), 0o600))
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	for _, name := range []string{settings.FileFlag, "from-flag", "from-environment", "from-file", "tls-cert", "tls-key"} {
		flags.String(name, "", "")
	}
	flags.Var(new(settings.Size), "size", "")
	require.NoError(t, flags.Parse(arguments))
	return flags, settings.Apply(flags, append(environment, "ONELOG_CONFIG="+path, "HOME=/", "ONELOG_ENDPOINTS=ignored"))
}

func TestApply_PrefersFlagThenEnvironmentThenFile(t *testing.T) {
	flags, err := applySettings(t, "\uFEFFfrom-flag: file\r\nfrom-environment: file\r\nfrom_file: 010\r\nsize: 1536KiB # comment\r\n",
		[]string{"ONELOG_FROM_FLAG=environment", "ONELOG_FROM_ENVIRONMENT=a=b"}, "--from-flag=flag")
	require.NoError(t, err)
	for name, expected := range map[string]string{"from-flag": "flag", "from-environment": "a=b", "from-file": "010", "size": "1536KiB"} {
		require.Equal(t, expected, flags.Lookup(name).Value.String())
	}
}

func TestApply_PrefersTheFileToTheTLSVariables(t *testing.T) {
	flags, err := applySettings(t, "tls-cert: node.crt\n", []string{"ONELOG_TLS_CERT=operator.crt", "ONELOG_TLS_KEY=mounted.key"})
	require.NoError(t, err)
	require.Equal(t, "node.crt", flags.Lookup("tls-cert").Value.String())
	require.Equal(t, "mounted.key", flags.Lookup("tls-key").Value.String())
}

func TestApply_AcceptsFileWithoutSettings(t *testing.T) {
	_, err := applySettings(t, "# comment\n", nil)
	require.NoError(t, err)
}

func TestApply_RefusesInvalidFile(t *testing.T) {
	for content, message := range map[string]string{
		"sise: 1":                    `unknown setting "sise"`,
		"size: large":                "not a size",
		"size: 9EiB":                 "not a size",
		"size: 1\nsize: 2":           "already defined",
		"size: 1,5GiB":               "has a comma",
		"from-file: a\nfrom_file: b": "are the same setting",
		"size: [1]":                  "line 1",
		"config: other":              "cannot be set in a file",
		"size: 1\n---\nunknown: 1":   "one YAML document",
	} {
		_, err := applySettings(t, content, nil)
		require.ErrorContains(t, err, message)
		require.ErrorContains(t, err, "onelog.yaml")
	}
}
