package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The log and the tables may be volumes, and a start with another store's would change the half that belongs
// to this one, and record it as damaged. So each has a label: an empty file with the store ID in its name.

const storeLabelPrefix = "store-"

func isStoreLabel(name string) bool { return strings.HasPrefix(name, storeLabelPrefix) }

// errEmptySubdirectory is damage that a later start may not find, because a volume was not mounted yet.
var errEmptySubdirectory = fmt.Errorf("the store's own directory is missing or empty: %w", disk.ErrCorrupt)

func formatStoreLabel(storeID uint64) string {
	return fmt.Sprintf("%s%016x", storeLabelPrefix, storeID)
}

// checkStoreLabels returns errEmptySubdirectory if a subdirectory has the label of a store outside storeIDs.
func (d directory) checkStoreLabels(storeIDs ...uint64) error {
	isOtherLabel := func(name string) bool {
		return isStoreLabel(name) && !slices.ContainsFunc(storeIDs, func(storeID uint64) bool { return name == formatStoreLabel(storeID) })
	}
	for _, subdirectory := range []string{LogName, TablesName} {
		names, err := d.listSubdirectory(subdirectory)
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(names, isOtherLabel); index >= 0 {
			return fmt.Errorf("%s belongs to %s; restart the node with its own volume, or empty this one if no cluster needs it: %w",
				d.joinPath(subdirectory), names[index], errEmptySubdirectory)
		}
	}
	return nil
}

// checkSubdirectories precedes any change of a store, so that half of one stays intact.
func (d directory) checkSubdirectories(identity *nodev1.Identity) error {
	if err := d.checkStoreLabels(identity.StoreId); err != nil {
		return err
	}
	for _, subdirectory := range []string{LogName, TablesName} {
		if names, err := d.listSubdirectory(subdirectory); err != nil {
			return err
		} else if len(slices.DeleteFunc(names, isStoreLabel)) == 0 {
			return fmt.Errorf("%s: %w", d.joinPath(subdirectory), errEmptySubdirectory)
		}
	}
	return nil
}

// prepareErasure returns an error if a subdirectory belongs to a store outside storeIDs.
// Otherwise it removes the labels, because eraseStore accepts only that of the identity.
func (d directory) prepareErasure(storeIDs []uint64) error {
	if err := d.checkStoreLabels(storeIDs...); err != nil {
		return err
	}
	return errors.Join(d.removeStoreLabels(LogName), d.removeStoreLabels(TablesName))
}

func (d directory) removeStoreLabels(subdirectory string) error {
	names, err := d.listSubdirectory(subdirectory)
	labels := slices.DeleteFunc(names, func(name string) bool { return !isStoreLabel(name) })
	if err != nil || len(labels) == 0 {
		return err
	}
	return directory{d.fs, d.joinPath(subdirectory)}.removeFiles(labels...)
}

// addStoreLabels follows the opening of the store, because a volume without a label may be another store's.
func (d directory) addStoreLabels(identity *nodev1.Identity) error {
	for _, subdirectory := range []string{LogName, TablesName} {
		name := d.fs.PathJoin(subdirectory, formatStoreLabel(identity.StoreId))
		found, err := d.hasFile(name)
		if err == nil && !found {
			err = disk.IgnoreFullDisk(createEmptyFile(d.fs, d.joinPath(name)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// createEmptyFile uses no temporary file, because the open log deletes those of an earlier process in the background.
func createEmptyFile(fs disk.FS, path string) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), disk.SyncDirectory(fs, fs.PathDir(path)))
}
