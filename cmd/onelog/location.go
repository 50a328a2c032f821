package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dorellpay/onelog/internal/backup"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

const locationHelp = `The location is a directory or an s3://BUCKET/PREFIX URL, with the usual AWS_* variables.`

// locationFlags are the keys with which a command opens a backup.
type locationFlags struct {
	command      *cobra.Command
	recipients   []string
	identityPath string
}

// newLocationFlags adds --identity.
func newLocationFlags(command *cobra.Command) *locationFlags {
	flags := &locationFlags{command: command}
	command.Flags().StringVar(&flags.identityPath, "identity", "", "`file` with a private key of age, to read an encrypted backup")
	return flags
}

func (f *locationFlags) addRecipientFlag() {
	f.command.Flags().StringSliceVar(&f.recipients, "encrypt-to", nil, "public `keys` of age, such as age1...; each one's private key can read the backup")
}

func (f *locationFlags) getDirectory(location string) (backup.Directory, error) {
	directory := backup.Directory{FS: disk.NewOS(), Path: location, Logger: slog.New(slog.NewTextHandler(f.command.ErrOrStderr(), nil))}
	directory.Keys.Recipients = f.recipients
	switch {
	case f.command.Flags().Changed("encrypt-to") && len(f.recipients) == 0:
		return directory, errors.New("--encrypt-to is empty, expected a public key")
	case strings.Contains(f.identityPath, "AGE-SECRET-KEY-"):
		return directory, errors.New("--identity takes the path of a file, and not the key itself")
	case f.identityPath != "":
		identities, err := os.ReadFile(f.identityPath)
		if directory.Keys.Identities = string(identities); err != nil {
			return directory, fmt.Errorf("--identity: %w", err)
		}
	}
	_, err := directory.Open()
	return directory, err
}

// timeValue is a flag in RFC 3339.
type timeValue time.Time

func addUntilFlag(command *cobra.Command, until *time.Time) {
	command.Flags().Var((*timeValue)(until), "until", "use the last restore point at or before this time, such as 2030-01-31T14:05:00Z (default: the newest)")
}

// Set implements pflag.Value.
func (v *timeValue) Set(text string) error {
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(text, " ", "T", 1)))
	if err != nil || parsed.IsZero() {
		return errors.New("expected a time in RFC 3339 with its zone, such as 2030-01-31T14:05:00Z or 2030-01-31T15:05:00+01:00")
	}
	*v = timeValue(parsed)
	return nil
}

// String implements pflag.Value.
func (v *timeValue) String() string {
	if time.Time(*v).IsZero() {
		return ""
	}
	return time.Time(*v).Format(time.RFC3339Nano)
}

// Type implements pflag.Value.
func (*timeValue) Type() string { return "time" }
