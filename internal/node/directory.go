package node

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// The names in a data directory.
const (
	LockName   = "LOCK"
	LogName    = "log"
	TablesName = "tables"

	identityName = "identity"
	topologyName = "topology"
	// damagedName holds the reason for which the store must never run again.
	damagedName = "damaged"
	// formerNodesName is written only by format version 4, for a fenced store.
	formerNodesName = "former-nodes"
	// clockLeadsName holds the result of transport.Transport.EncodeClockLeads.
	clockLeadsName = "clock-leads"
	// storedTimeName holds a storedTimePayload.
	storedTimeName = "cluster-time"
	// discardName exists while a store is being created or erased. A start that
	// finds it deletes the store, which makes both steps atomic. It lists the store IDs that may be erased.
	discardName = "discard"
	// preparedJoinName holds the request of PrepareJoin until the store first runs.
	preparedJoinName = "join"

	// lostAndFoundName belongs to the file system of a subdirectory that is a volume.
	lostAndFoundName = "lost+found"

	fileFormatVersion = 1
)

// directory is a node's data directory.
type directory struct {
	fs   disk.FS
	path string
}

func (d directory) joinPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) hasFile(name string) (bool, error) {
	_, err := d.fs.Stat(d.joinPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (d directory) writeFile(name string, payload []byte) error {
	return disk.WriteFile(d.fs, d.joinPath(name), fileFormatVersion, payload)
}

func (d directory) writeMessage(name string, message interface{ MarshalVT() ([]byte, error) }) error {
	payload, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return d.writeFile(name, payload)
}

func (d directory) readMessage(name string, message interface{ UnmarshalVT([]byte) error }) error {
	payload, err := disk.ReadFile(d.fs, d.joinPath(name), fileFormatVersion)
	if err != nil {
		return err
	}
	if err := message.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode %s: %w: %w", d.joinPath(name), err, disk.ErrCorrupt)
	}
	return nil
}

func (d directory) removeFiles(names ...string) error {
	for _, name := range names {
		if err := d.fs.RemoveAll(d.joinPath(name)); err != nil {
			return err
		}
	}
	handle, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

// listSubdirectory returns the store's entries in a subdirectory, which may be missing.
func (d directory) listSubdirectory(name string) ([]string, error) {
	names, err := d.fs.List(d.joinPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(entry string) bool { return entry == lostAndFoundName }), err
}

// clearSubdirectory removes the labels last. It keeps the subdirectory itself, which may be a mount point or a symbolic link.
func (d directory) clearSubdirectory(name string) error {
	names, err := d.listSubdirectory(name)
	if err != nil || len(names) == 0 {
		return err
	}
	subdirectory := directory{d.fs, d.joinPath(name)}
	if err := subdirectory.removeFiles(slices.DeleteFunc(names, isStoreLabel)...); err != nil {
		return err
	}
	return d.removeStoreLabels(name)
}

func (d directory) writeDiscardMarker(storeIDs ...uint64) error {
	return d.writeMessage(discardName, &nodev1.EraseStoreRequest{NodeStoreIds: storeIDs})
}

// eraseStore deletes the store. The discard marker must exist.
func (d directory) eraseStore() error {
	// A damaged marker lists no store, so the controller must repeat its request.
	marker := &nodev1.EraseStoreRequest{}
	if err := d.readMessage(discardName, marker); err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	// The volumes may have changed since the marker was written.
	if err := d.checkErasure(marker.NodeStoreIds); err != nil {
		return err
	}
	if err := errors.Join(d.clearSubdirectory(LogName), d.clearSubdirectory(TablesName), d.removeStoreLabels(rootName)); err != nil {
		return err
	}
	if err := d.removeFiles(identityName, topologyName, identityName+disk.CopySuffix, topologyName+disk.CopySuffix,
		identityName+disk.TemporarySuffix, topologyName+disk.TemporarySuffix, damagedName, clockLeadsName, storedTimeName, formerNodesName); err != nil {
		return err
	}
	return d.removeFiles(discardName)
}

// restoreFiles replaces a damaged identity or topology with its copy.
func (d directory) restoreFiles(logger *slog.Logger) error {
	for _, name := range []string{identityName, topologyName} {
		if isRestored, err := disk.RestoreFromCopy(d.fs, d.joinPath(name)); err != nil {
			return err
		} else if isRestored {
			logger.Warn("restored a damaged file from its copy", "path", d.joinPath(name))
		}
	}
	return nil
}

// updateCopies precedes each opening of the store, which an earlier release or a crash may have left without current copies.
func (d directory) updateCopies() error {
	return errors.Join(disk.UpdateCopy(d.fs, d.joinPath(identityName)), disk.UpdateCopy(d.fs, d.joinPath(topologyName)))
}

// checkSubdirectoriesAreEmpty applies to a directory without an identity.
func (d directory) checkSubdirectoriesAreEmpty() error {
	for _, name := range []string{LogName, TablesName} {
		if names, err := d.listSubdirectory(name); err != nil {
			return err
		} else if len(names) > 0 {
			return fmt.Errorf("%s has files, but %s does not exist: %w", d.joinPath(name), identityName, disk.ErrCorrupt)
		}
	}
	return nil
}

// loadIdentity returns nil if the directory has no store.
func (d directory) loadIdentity() (*nodev1.Identity, error) {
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
	if err := d.checkSubdirectoriesAreEmpty(); err != nil {
		return nil, err
	}
	for _, name := range []string{topologyName, damagedName} {
		if found, err := d.hasFile(name); err != nil {
			return nil, err
		} else if found {
			return nil, fmt.Errorf("%s exists, but %s does not: %w", d.joinPath(name), identityName, disk.ErrCorrupt)
		}
	}
	return nil, nil
}

// lostStateReason is part of the reason with which release 651ab25 condemns a store for one shard's lost state.
// Each start repeats that check, so the record is not needed. See journal/rollback-after-salvage.md.
const lostStateReason = ", but the tables have replica 0: "

// checkDamage returns disk.ErrCorrupt if an earlier process found damage.
func (d directory) checkDamage() error {
	reason, err := disk.ReadFile(d.fs, d.joinPath(damagedName), fileFormatVersion)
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
