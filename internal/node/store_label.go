package node

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The log and the tables may be volumes, and a start with another store's would change the half that belongs
// to this one, and record it as damaged. So each has a label: an empty file with the store ID in its name.

const storeLabelPrefix = "store-"

func isStoreLabel(name string) bool { return strings.HasPrefix(name, storeLabelPrefix) }

// errEmptySubdirectory is damage that a later start may not find, because a volume was not mounted yet.
var errEmptySubdirectory = fmt.Errorf("the store's own directory is missing or empty: %w", disk.ErrCorrupt)

// checkSubdirectories precedes any change of a store, so that half of one stays intact. It then adds the missing labels.
func (d directory) checkSubdirectories() error {
	identity := &nodev1.Identity{}
	if err := d.readMessage(identityName, identity); err != nil {
		return err
	}
	label := fmt.Sprintf("%s%016x", storeLabelPrefix, identity.StoreId)
	// A crash can leave the label with a temporary suffix.
	isOtherLabel := func(name string) bool { return isStoreLabel(name) && !strings.HasPrefix(name, label) }
	var missingPaths []string
	for _, subdirectory := range []string{LogName, TablesName} {
		names, err := d.listSubdirectory(subdirectory)
		if err != nil {
			return err
		}
		path := d.joinPath(subdirectory)
		if index := slices.IndexFunc(names, isOtherLabel); index >= 0 {
			return fmt.Errorf("%s belongs to %s, expected %s: %w", path, names[index], label, errEmptySubdirectory)
		}
		if !slices.Contains(names, label) {
			missingPaths = append(missingPaths, d.fs.PathJoin(path, label))
		}
		if len(slices.DeleteFunc(names, isStoreLabel)) == 0 {
			return fmt.Errorf("%s: %w", path, errEmptySubdirectory)
		}
	}
	for _, path := range missingPaths {
		if err := disk.IgnoreFullDisk(disk.ReplaceFile(d.fs, path, nil)); err != nil {
			return err
		}
	}
	return nil
}
