// Package datadir owns the layout of a node's data directory: its identity, topology and labels, and the creation
// and erasure of its store. The content of the log and of the tables belongs to the storage packages.
//
// The log and the tables may be volumes, and one may be mounted on the wrong node. So each has a label: an empty
// file with the store ID in its name. The data directory gets the same label once both are durable.
//
// Invariants:
//   - The directory has a store if it has an identity and no discard marker. The marker is durable before a creation
//     or an erasure changes anything, and is removed last. A start that finds it erases the store, so both are atomic.
//   - The identity and the topology each have a copy, which replaces a damaged file.
//   - A store with recorded damage never runs again.
//   - A log or tables are erased only if their label names a store that the discard marker lists.
//   - A new store is labeled before its first file, and an erasure removes the label last. So no crash leaves
//     a log or tables of this release without a label.
//   - An unlabeled store is labeled only once every replica is confirmed current. Until then a volume may be
//     another store's, which the label would make erasable.
//   - If the data directory has the label, a start opens no volume without it.
package datadir

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/disk"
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
	// ClockLeadsName holds the result of transport.Transport.EncodeClockLeads.
	ClockLeadsName = "clock-leads"
	// StoredTimeName holds a storedTimePayload.
	StoredTimeName = "cluster-time"
	// PurgeName holds the progress of package purge.
	PurgeName = "purge"
	// trustName lists the stores to which this one has been connected since an operator last trusted it.
	trustName = "trusted"
	// discardName exists while a store is being created or erased. A start that
	// finds it deletes the store, which makes both steps atomic. It lists the store IDs that may be erased.
	discardName = "discard"
	// preparedJoinName holds the request of PrepareJoin until the store first runs.
	preparedJoinName = "join"

	// lostAndFoundName belongs to the file system of a subdirectory that is a volume.
	lostAndFoundName = "lost+found"

	fileFormatVersion = 1
)

// Directory is a data directory. The caller must serialize the calls that change one file.
type Directory struct {
	fs   disk.FS
	path string
}

// Open creates and locks the directory, and restores damaged files from their copies. The caller must close lock.
func Open(fs disk.FS, path string, logger *slog.Logger) (d Directory, lock io.Closer, err error) {
	d = Directory{fs, path}
	if err := disk.MakeDirectory(fs, path); err != nil {
		return d, nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err = fs.Lock(d.JoinPath(LockName))
	if err != nil {
		return d, nil, fmt.Errorf("data directory %s is locked by another process: %w", path, err)
	}
	if err := d.restoreFiles(logger); err != nil {
		return d, nil, errors.Join(err, lock.Close())
	}
	return d, lock, nil
}

// JoinPath returns the path of a name in the directory.
func (d Directory) JoinPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d Directory) hasFile(name string) (bool, error) {
	_, err := d.fs.Stat(d.JoinPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (d Directory) writeFile(name string, payload []byte) error {
	return disk.WriteFile(d.fs, d.JoinPath(name), fileFormatVersion, payload)
}

func (d Directory) writeMessage(name string, message interface{ MarshalVT() ([]byte, error) }) error {
	payload, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return d.writeFile(name, payload)
}

func (d Directory) readMessage(name string, message interface{ UnmarshalVT([]byte) error }) error {
	payload, err := disk.ReadFile(d.fs, d.JoinPath(name), fileFormatVersion)
	if err != nil {
		return err
	}
	if err := message.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode %s: %w: %w", d.JoinPath(name), err, disk.ErrCorrupt)
	}
	return nil
}

func (d Directory) removeFiles(names ...string) error {
	for _, name := range names {
		if err := d.fs.RemoveAll(d.JoinPath(name)); err != nil {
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
func (d Directory) listSubdirectory(name string) ([]string, error) {
	names, err := d.fs.List(d.JoinPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(entry string) bool { return entry == lostAndFoundName }), err
}

// restoreFiles replaces a damaged identity or topology with its copy.
func (d Directory) restoreFiles(logger *slog.Logger) error {
	for _, name := range []string{identityName, topologyName} {
		if isRestored, err := disk.RestoreFromCopy(d.fs, d.JoinPath(name)); err != nil {
			return err
		} else if isRestored {
			logger.Warn("restored a damaged file from its copy", "path", d.JoinPath(name))
		}
	}
	return nil
}

// UpdateCopies precedes each opening of the store, which an earlier release or a crash may have left without current copies.
func (d Directory) UpdateCopies() error {
	return errors.Join(disk.UpdateCopy(d.fs, d.JoinPath(identityName)), disk.UpdateCopy(d.fs, d.JoinPath(topologyName)))
}
