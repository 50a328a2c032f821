package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// LoadIdentity returns nil if the directory has no store.
func (d Directory) LoadIdentity() (*nodev1.Identity, error) {
	if discard, err := d.hasFile(discardName); err != nil {
		return nil, err
	} else if discard {
		return nil, d.eraseStore()
	}
	identity := &nodev1.Identity{}
	err := d.readMessage(identityName, identity)
	if err == nil {
		return identity, nil
	} else if !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if err := d.CheckSubdirectoriesAreEmpty(); err != nil {
		return nil, err
	}
	for _, name := range []string{topologyName, damagedName} {
		if found, err := d.hasFile(name); err != nil {
			return nil, err
		} else if found {
			return nil, fmt.Errorf("%s exists, but %s does not: %w", d.JoinPath(name), identityName, disk.ErrCorrupt)
		}
	}
	return nil, nil
}

// CheckSubdirectoriesAreEmpty applies to a directory without an identity.
func (d Directory) CheckSubdirectoriesAreEmpty() error {
	for _, name := range []string{LogName, TablesName} {
		if names, err := d.listSubdirectory(name); err != nil {
			return err
		} else if len(names) > 0 {
			return fmt.Errorf("%s has files, but %s does not exist: %w", d.JoinPath(name), identityName, disk.ErrCorrupt)
		}
	}
	return nil
}

func (d Directory) writeDiscardMarker(storeIDs ...uint64) error {
	return d.writeMessage(discardName, &nodev1.EraseStoreRequest{NodeStoreIds: storeIDs})
}

// BeginCreation precedes the creation of the log and the tables. Until FinishCreation, LoadIdentity erases them.
func (d Directory) BeginCreation(storeID uint64) error {
	if err := d.writeDiscardMarker(storeID); err != nil {
		return err
	}
	return d.labelNewStore(storeID)
}

// FinishCreation requires that the log and the tables are durable.
func (d Directory) FinishCreation(identity *nodev1.Identity, topology *nodev1.Topology) error {
	if err := d.WriteTopology(topology); err != nil {
		return err
	}
	if err := d.writeMessage(identityName, identity); err != nil {
		return err
	}
	return d.removeFiles(discardName)
}

// BeginErasure makes the next LoadIdentity erase the store. storeIDs must have passed CheckErasure.
func (d Directory) BeginErasure(storeIDs []uint64) error {
	if err := d.writeDiscardMarker(storeIDs...); err == nil {
		return nil
	}
	// The store does not run again, and without its log the marker gets room on a full disk.
	if err := d.clearSubdirectory(LogName); err != nil {
		return err
	}
	return d.writeDiscardMarker(storeIDs...)
}

// eraseStore deletes the store. The discard marker must exist.
func (d Directory) eraseStore() error {
	// A damaged marker lists no store, so the controller must repeat its request.
	marker := &nodev1.EraseStoreRequest{}
	if err := d.readMessage(discardName, marker); err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	// The volumes may have changed since the marker was written.
	if err := d.CheckErasure(marker.NodeStoreIds); err != nil {
		return err
	}
	if err := errors.Join(d.clearSubdirectory(LogName), d.clearSubdirectory(TablesName), d.removeStoreLabels(rootName)); err != nil {
		return err
	}
	if err := d.removeFiles(identityName, topologyName, identityName+disk.CopySuffix, topologyName+disk.CopySuffix,
		identityName+disk.TemporarySuffix, topologyName+disk.TemporarySuffix, damagedName, ClockLeadsName, StoredTimeName, formerNodesName,
		PurgeName, PurgeName+disk.TemporarySuffix, trustName, trustName+disk.TemporarySuffix); err != nil {
		return err
	}
	return d.removeFiles(discardName)
}

// clearSubdirectory removes the labels last. It keeps the subdirectory itself, which may be a mount point or a symbolic link.
func (d Directory) clearSubdirectory(name string) error {
	names, err := d.listSubdirectory(name)
	if err != nil || len(names) == 0 {
		return err
	}
	subdirectory := Directory{d.fs, d.JoinPath(name)}
	if err := subdirectory.removeFiles(slices.DeleteFunc(names, isStoreLabel)...); err != nil {
		return err
	}
	return d.removeStoreLabels(name)
}

// RecordDamage keeps the store from running again, unless a later start may not find the cause. It keeps an earlier record.
func (d Directory) RecordDamage(cause error) error {
	needsRecord := !errors.Is(cause, errEmptySubdirectory) && d.CheckDamage() == nil
	if !needsRecord {
		return nil
	}
	return d.writeFile(damagedName, []byte(cause.Error()))
}

// lostStateReason is part of the reason with which release 651ab25 condemns a store for one shard's lost state.
// Each start repeats that check, so the record is not needed. See journal/rollback-after-salvage.md.
const lostStateReason = ", but the tables have replica 0: "

// CheckDamage returns disk.ErrCorrupt if an earlier process found damage.
func (d Directory) CheckDamage() error {
	reason, err := disk.ReadFile(d.fs, d.JoinPath(damagedName), fileFormatVersion)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if bytes.Contains(reason, []byte(lostStateReason)) {
		return d.removeFiles(damagedName)
	}
	return fmt.Errorf("found before this start: %s: %w", reason, disk.ErrCorrupt)
}
