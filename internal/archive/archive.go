// Package archive defines the objects of a backup and of its log, and builds the shards of a restore point from them.
// It needs no cluster, so nodes and commands share it. docs/internals/formats.md has the layout.
//
// An archive has snapshots of shards, each taken at its own moment, and a sequence of segments with the committed entries
// of all shards. A manifest names one snapshot per shard, and the segment at whose end they reach one cut. Each later
// segment that ends at a cut is a further restore point of that manifest. A backup is an archive with one manifest.
//
// Invariants:
//   - No object but the end marker changes. A snapshot has a random name. Segments and manifests are created exclusively,
//     each under a name that follows from its predecessor, and a manifest by the writer of its last segment. So concurrent
//     writers continue one sequence of each, and need neither a lock nor a clock.
//   - Each snapshot of a manifest is that of the previous manifest, or has a higher FirstSegment.
//   - An object is durable before any other one names it. Prune deletes manifests first.
//   - A snapshot is valid for a segment if that has its history number, and a LogRange that began before the
//     snapshot did. All its later entries are then in the segments from ShardFile.FirstSegment on.
//   - FindDamage is the one check that snapshots and a log exist and fit. It precedes each adoption, restore and prune.
//   - A writer needs only manifests and segment headers, which are not encrypted, and so no private key.
//   - A reader checks every checksum and that entries are consecutive. It never omits an object that it needs.
package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
)

const (
	// LockName is the file whose lock excludes a second backup in one directory.
	LockName  = "backup" + disk.LockSuffix
	labelName = "ARCHIVE"
	// FirstFormatVersion is the first format version with segments, compression and encryption.
	FirstFormatVersion = 5
	// maxMetadataSize bounds a manifest and a segment's header.
	maxMetadataSize = 64 << 20
)

var (
	// ErrDamaged reports a backup that is incomplete or fails a checksum.
	ErrDamaged = errors.New("damaged or incomplete backup")
	// ErrConflict means that another process has extended the archive.
	ErrConflict = errors.New("another process is writing to the destination")
)

// Archive is the set of objects at one location. It is safe for concurrent use.
type Archive struct {
	store    objectstore.Store
	location string
	keys     parsedKeys
	// label is the last one that was read, or nil.
	label atomic.Pointer[Label]
}

// Open takes an s3:// URL or a directory of fs. It does no I/O there.
func Open(fs disk.FS, location string, keys Keys) (*Archive, error) {
	parsed, err := keys.parseKeys()
	if err != nil {
		return nil, err
	}
	a := &Archive{location: strings.TrimSuffix(location, "/"), keys: parsed}
	store, err := objectstore.Open(fs, location)
	a.store = nestedStore{store, &a.label, !objectstore.IsURL(location)}
	return a, err
}

// IsEncrypted reports whether the objects that a writes are encrypted.
func (a *Archive) IsEncrypted() bool { return len(a.keys.recipients) > 0 }

func (a *Archive) newDamageError(name string, cause error) error {
	if errors.Is(cause, io.EOF) {
		// A caller would take io.EOF for a regular end.
		cause = io.ErrUnexpectedEOF
	}
	return retry.MarkPermanent(fmt.Errorf("%w: %s/%s: %w", ErrDamaged, a.location, name, cause))
}

// Label is the first object of an archive.
type Label struct {
	// ArchiveID is random. Segments and manifests repeat it, so that the objects of two archives cannot be mixed.
	ArchiveID  uint64   `json:"archive_id,string"`
	ClusterID  uint64   `json:"cluster_id,string"`
	Recipients []string `json:"recipients,omitempty"`
	// HasNestedLog selects the paths of a nestedStore. The label then has a format version that earlier writers refuse.
	HasNestedLog bool `json:"has_nested_log,omitempty"`
}

// CreateRoot fails unless the location is empty. It ignores the lock, and a temporary file of the label.
func (a *Archive) CreateRoot(ctx context.Context) error {
	objects, err := a.store.List(ctx, "", objectstore.NameRange{})
	if slices.ContainsFunc(objects, func(object objectstore.Object) bool {
		return object.Name != LockName && !strings.HasPrefix(object.Name, labelName+".")
	}) {
		return retry.MarkPermanent(fmt.Errorf("backup destination %s is not empty", a.location))
	} else if err != nil {
		return err
	}
	return a.store.CreateRoot()
}

// CreateLabel makes an empty location an archive of a cluster, or returns the label of that archive.
func (a *Archive) CreateLabel(ctx context.Context, clusterID uint64, formatVersion uint32) (*Label, error) {
	label, err := a.ReadLabel(ctx, clusterID)
	if !errors.Is(err, os.ErrNotExist) {
		return label, err
	}
	if err = a.CreateRoot(ctx); err == nil {
		label = &Label{ArchiveID: max(rand.Uint64(), 1), ClusterID: clusterID, Recipients: a.keys.publicKeys}
		version := uint32(FirstFormatVersion)
		if formatVersion >= nestedFormatVersion && !objectstore.IsURL(a.location) {
			label.HasNestedLog, version = true, nestedFormatVersion
		}
		err = a.createJSON(ctx, labelName, version, label)
	}
	// Another process may have created it meanwhile.
	if label, readErr := a.ReadLabel(ctx, clusterID); !errors.Is(readErr, os.ErrNotExist) || err == nil {
		return label, readErr
	}
	return nil, err
}

// ReadLabel fails unless the archive is of the cluster, and is encrypted to the recipients with which it was opened.
func (a *Archive) ReadLabel(ctx context.Context, clusterID uint64) (*Label, error) {
	label := &Label{}
	err := a.readJSON(ctx, labelName, label)
	switch {
	case err != nil:
		return nil, err
	case label.ClusterID != clusterID:
		err = fmt.Errorf("backup destination %s is not empty: it has an archive or incomplete backup of another cluster", a.location)
	case !slices.Equal(label.Recipients, a.keys.publicKeys):
		err = fmt.Errorf("%s is encrypted to the public keys %.80q, not %.80q: use the same --encrypt-to, or a new destination",
			a.location, label.Recipients, a.keys.publicKeys)
	default:
		a.label.Store(label)
	}
	return label, retry.MarkPermanent(err)
}

// CheckExclusiveCreation fails for a storage on which two writers could overwrite each other's segments.
func (a *Archive) CheckExclusiveCreation(ctx context.Context) error {
	if err := a.store.CheckExclusiveCreation(ctx, labelName); err != nil {
		return fmt.Errorf("an archive needs the exclusive creation of objects in %s: %w", a.location, err)
	}
	return nil
}

// createObject is idempotent, because a reply may be lost. It returns ErrConflict for an object with other data.
func (a *Archive) createObject(ctx context.Context, name string, data []byte) error {
	err := a.store.CreateExclusive(ctx, name, data)
	if !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	stored, err := objectstore.ReadObject(ctx, a.store, name, int64(len(data))+1)
	if err == nil && !bytes.Equal(stored, data) {
		return retry.MarkPermanent(fmt.Errorf("create %s/%s: %w", a.location, name, ErrConflict))
	}
	return err
}

func (a *Archive) createJSON(ctx context.Context, name string, version uint32, value any) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return retry.MarkPermanent(err)
	}
	return a.createObject(ctx, name, disk.EncodeFile(version, payload))
}

// readJSON returns an error that wraps both ErrDamaged and os.ErrNotExist for an absent object.
func (a *Archive) readJSON(ctx context.Context, name string, value any) error {
	data, err := objectstore.ReadObject(ctx, a.store, name, maxMetadataSize)
	if err != nil {
		return a.convertOpenError(name, err)
	}
	payload, err := a.decodeEnvelope(name, data)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(payload, value); err != nil {
		return a.newDamageError(name, err)
	}
	return nil
}

func (a *Archive) convertOpenError(name string, err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return a.newDamageError(name, os.ErrNotExist)
	}
	return err
}

func (a *Archive) decodeEnvelope(name string, data []byte) ([]byte, error) {
	payload, _, err := disk.DecodeFile(a.location+"/"+name, data, format.CurrentVersion)
	if errors.Is(err, disk.ErrCorrupt) {
		// disk.ErrCorrupt would tell a node that its own disk is damaged.
		return nil, a.newDamageError(name, errors.New("checksum mismatch"))
	}
	return payload, retry.MarkPermanent(err)
}
