package settings

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/dorellpay/onelog/internal/discovery"
	"github.com/dorellpay/onelog/internal/server/security"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// pathFlagNames are the flags of all commands whose value is a local path.
var pathFlagNames = []string{
	FileFlag, "data-dir", "dir", "output-dir", "cluster-file", "checkpoint", "cursor-file", "tls-ca", "tls-cert", "tls-key",
}

// CheckPathFlags applies disk.CheckPath to the path flags of set, including values from the environment.
func CheckPathFlags(set *pflag.FlagSet) error {
	for _, name := range pathFlagNames {
		if flag := set.Lookup(name); flag != nil {
			if err := disk.CheckPath(flag.Value.String()); err != nil {
				return fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	return nil
}

// AddTLSFlags adds --tls-ca, --tls-cert and --tls-key, with defaults from the environment.
func AddTLSFlags(set *pflag.FlagSet, files *security.Files) {
	addFlag := func(path *string, name, usage string) {
		variable := getVariableName(name)
		set.StringVar(path, name, os.Getenv(variable), usage+" (also "+variable+")")
	}
	addFlag(&files.CA, "tls-ca", "PEM `file` with the cluster's CA certificates")
	addFlag(&files.Certificate, "tls-cert", "PEM `file` with the certificate to present")
	addFlag(&files.Key, "tls-key", "PEM `file` with the certificate's private key")
}

// Size is a pflag.Value for a byte count such as "1MiB". Use it as
// flags.Var((*Size)(&size), ...), where size is an int64.
type Size int64

// Set implements pflag.Value.
func (v *Size) Set(text string) error {
	// ParseBytes drops commas, so it would read 1,5GiB as 15GiB.
	if strings.Contains(text, ",") {
		return fmt.Errorf("size %q has a comma: write it like 1.5GiB or 1536MiB", text)
	}
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 64MiB", text)
	}
	*v = Size(size)
	return nil
}

// String returns the largest binary unit that represents the size exactly.
func (v *Size) String() string {
	count, unit := int64(*v), ""
	for _, larger := range []string{"KiB", "MiB", "GiB", "TiB"} {
		if count == 0 || count%1024 != 0 {
			break
		}
		count, unit = count/1024, larger
	}
	return strconv.FormatInt(count, 10) + unit
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

// ClusterID is a pflag.Value for a cluster ID. The empty text is 0, which names no cluster.
type ClusterID uint64

// Set implements pflag.Value.
func (v *ClusterID) Set(text string) error {
	id, err := discovery.ParseClusterID(text)
	*v = ClusterID(id)
	return err
}

// String implements pflag.Value.
func (v *ClusterID) String() string {
	if *v == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(*v), 10)
}

// Type implements pflag.Value.
func (*ClusterID) Type() string { return "ID" }
