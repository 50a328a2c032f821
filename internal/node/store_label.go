package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The log and the tables may be volumes, and a start with another store's would change the half that belongs
// to this one, and record it as damaged. So each has a label: an empty file with the store ID in its name.
// Earlier releases write no label. So the data directory gets the same label once both are durable,
// and from then on a volume without a label is another store's.

const (
	storeLabelPrefix = "store-"
	// rootName is the data directory itself, in place of a subdirectory.
	rootName = "."
)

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
			return d.newOtherStoreError(subdirectory, names[index])
		}
	}
	return nil
}

func (d directory) newOtherStoreError(subdirectory, owner string) error {
	return fmt.Errorf("%s belongs to %s; restart the node with its own volume, or empty this one if no cluster needs it: %w",
		d.joinPath(subdirectory), owner, errEmptySubdirectory)
}

// checkUnlabeledVolumes returns errEmptySubdirectory if the data directory has the label of storeID,
// and a subdirectory has a log or tables without any.
func (d directory) checkUnlabeledVolumes(storeID uint64) error {
	if isLabeled, err := d.hasFile(formatStoreLabel(storeID)); err != nil || !isLabeled {
		return err
	}
	for _, subdirectory := range []string{LogName, TablesName} {
		if names, err := d.listSubdirectory(subdirectory); err != nil {
			return err
		} else if (logstore.HasLog(names) || engine.HasDatabase(names)) && !slices.ContainsFunc(names, isStoreLabel) {
			return d.newOtherStoreError(subdirectory, "a store of an earlier release")
		}
	}
	return nil
}

// checkSubdirectories precedes any change of a store, so that half of one stays intact.
func (d directory) checkSubdirectories(identity *nodev1.Identity) error {
	if err := d.checkStoreLabels(identity.StoreId); err != nil {
		return err
	}
	if err := d.checkUnlabeledVolumes(identity.StoreId); err != nil {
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

// prepareErasure returns an error if a subdirectory belongs to a store outside storeIDs, whose first is the erased one.
// Otherwise it removes the labels, because eraseStore accepts only that of the identity.
func (d directory) prepareErasure(storeIDs []uint64) error {
	if err := d.checkStoreLabels(storeIDs...); err != nil {
		return err
	}
	if err := d.checkUnlabeledVolumes(storeIDs[0]); err != nil {
		return err
	}
	if err := d.removeStoreLabels(rootName); err != nil {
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
	label := formatStoreLabel(identity.StoreId)
	if isLabeled, err := d.hasFile(label); err != nil || isLabeled {
		return err
	}
	logError, tablesError := d.addLabel(LogName, label), d.addLabel(TablesName, label)
	if logError != nil || tablesError != nil {
		return errors.Join(disk.IgnoreFullDisk(logError), disk.IgnoreFullDisk(tablesError))
	}
	return disk.IgnoreFullDisk(d.addLabel(rootName, label))
}

// addLabel also syncs an existing label, whose creator may have crashed before that.
func (d directory) addLabel(subdirectory, label string) error {
	name := d.fs.PathJoin(subdirectory, label)
	found, err := d.hasFile(name)
	if err == nil && !found {
		err = createEmptyFile(d.fs, d.joinPath(name))
	}
	if err != nil {
		return err
	}
	return disk.SyncDirectory(d.fs, d.joinPath(subdirectory))
}

// forgetRemovedLabels follows the closing of the store, which may have written into a subdirectory after that was emptied.
func (d directory) forgetRemovedLabels(storeID uint64) error {
	if err := d.checkUnlabeledVolumes(storeID); !errors.Is(err, errEmptySubdirectory) {
		return err
	}
	return d.removeStoreLabels(rootName)
}

// createEmptyFile uses no temporary file, because the open log deletes those of an earlier process in the background.
func createEmptyFile(fs disk.FS, path string) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
