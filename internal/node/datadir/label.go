package datadir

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

// HasStoreLabel reports whether the directory itself has the label of storeID.
func (d Directory) HasStoreLabel(storeID uint64) (bool, error) {
	return d.hasFile(formatStoreLabel(storeID))
}

// checkStoreLabels returns errEmptySubdirectory if a subdirectory has the label of a store outside storeIDs.
func (d Directory) checkStoreLabels(storeIDs ...uint64) error {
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

func (d Directory) newOtherStoreError(subdirectory, owner string) error {
	return fmt.Errorf("%s belongs to %s; restart the node with its own volume, or empty this one if no cluster needs it: %w",
		d.JoinPath(subdirectory), owner, errEmptySubdirectory)
}

// isUnlabeled reports whether a subdirectory has a log or tables, but no label.
func (d Directory) isUnlabeled(subdirectory string) (bool, error) {
	names, err := d.listSubdirectory(subdirectory)
	return (logstore.HasLog(names) || engine.HasDatabase(names)) && !slices.ContainsFunc(names, isStoreLabel), err
}

// requireLabels returns errEmptySubdirectory if a subdirectory has a log or tables without a label.
func (d Directory) requireLabels() error {
	for _, subdirectory := range []string{LogName, TablesName} {
		if isUnlabeled, err := d.isUnlabeled(subdirectory); err != nil {
			return err
		} else if isUnlabeled {
			return d.newOtherStoreError(subdirectory, "a store without a label, which no rebuild erases")
		}
	}
	return nil
}

// checkUnlabeledVolumes applies requireLabels if the data directory has the label of storeID.
func (d Directory) checkUnlabeledVolumes(storeID uint64) error {
	if isLabeled, err := d.HasStoreLabel(storeID); err != nil || !isLabeled {
		return err
	}
	return d.requireLabels()
}

// CheckSubdirectories precedes any change of a store, so that half of one stays intact.
func (d Directory) CheckSubdirectories(identity *nodev1.Identity) error {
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
			return fmt.Errorf("%s: %w", d.JoinPath(subdirectory), errEmptySubdirectory)
		}
	}
	return nil
}

// CheckErasure returns errEmptySubdirectory unless every log and all tables have a label of storeIDs.
func (d Directory) CheckErasure(storeIDs []uint64) error {
	if err := d.checkStoreLabels(storeIDs...); err != nil {
		return err
	}
	return d.requireLabels()
}

// DescribeDamage extends the cause of the damage by an unlabeled volume, which blocks the rebuild.
func (d Directory) DescribeDamage(cause error) string {
	if err := d.requireLabels(); err != nil && err.Error() != cause.Error() {
		return cause.Error() + "; " + err.Error()
	}
	return cause.Error()
}

func (d Directory) removeStoreLabels(subdirectory string) error {
	names, err := d.listSubdirectory(subdirectory)
	labels := slices.DeleteFunc(names, func(name string) bool { return !isStoreLabel(name) })
	if err != nil || len(labels) == 0 {
		return err
	}
	return Directory{d.fs, d.JoinPath(subdirectory)}.removeFiles(labels...)
}

// labelNewStore precedes the creation of the log and the tables.
func (d Directory) labelNewStore(storeID uint64) error {
	if err := errors.Join(disk.MakeDirectory(d.fs, d.JoinPath(LogName)), disk.MakeDirectory(d.fs, d.JoinPath(TablesName))); err != nil {
		return err
	}
	return d.AddStoreLabels(storeID)
}

// AddStoreLabels labels the log, the tables and then the directory. The caller must know that both belong to storeID.
func (d Directory) AddStoreLabels(storeID uint64) error {
	label := formatStoreLabel(storeID)
	if err := errors.Join(d.addLabel(LogName, label), d.addLabel(TablesName, label)); err != nil {
		return err
	}
	return d.addLabel(rootName, label)
}

// addLabel also syncs an existing label, whose creator may have crashed before that.
func (d Directory) addLabel(subdirectory, label string) error {
	name := d.fs.PathJoin(subdirectory, label)
	found, err := d.hasFile(name)
	if err == nil && !found {
		err = createEmptyFile(d.fs, d.JoinPath(name))
	}
	if err != nil {
		return err
	}
	return disk.SyncDirectory(d.fs, d.JoinPath(subdirectory))
}

// RestoreLabels follows the closing of a store, which may have written into a subdirectory after that was emptied.
// With the label of the data directory, the store has opened only its own volumes.
func (d Directory) RestoreLabels(storeID uint64) error {
	if err := d.checkUnlabeledVolumes(storeID); !errors.Is(err, errEmptySubdirectory) {
		return err
	}
	var failure error
	for _, subdirectory := range []string{LogName, TablesName} {
		isUnlabeled, err := d.isUnlabeled(subdirectory)
		if isUnlabeled {
			err = d.addLabel(subdirectory, formatStoreLabel(storeID))
		}
		failure = errors.Join(failure, err)
	}
	return failure
}

// createEmptyFile uses no temporary file, because the open log deletes those of an earlier process in the background.
func createEmptyFile(fs disk.FS, path string) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
