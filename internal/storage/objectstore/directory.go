package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// directoryStore has one file per object. Every error of the file system is permanent.
type directoryStore struct {
	fs   disk.FS
	root string
}

// fileWriter copies its argument, which vfs.File.Write may modify.
type fileWriter struct {
	file   vfs.File
	buffer []byte
}

func (w *fileWriter) Write(data []byte) (int, error) {
	w.buffer = append(w.buffer[:0], data...)
	size, err := w.file.Write(w.buffer)
	return size, retry.MarkPermanent(err)
}

func (d directoryStore) CreateRoot() error {
	return retry.MarkPermanent(disk.MakeDirectory(d.fs, d.root))
}

// createFile writes a temporary file, whose name no other process has, and lets publish give it the object's name.
func (d directoryStore) createFile(name string, write func(io.Writer) error, publish func(temporaryPath, finalPath string) error) error {
	finalPath := d.fs.PathJoin(d.root, name)
	directory, temporaryPath := d.fs.PathDir(finalPath), finalPath+"."+rand.Text()[:8]+disk.TemporarySuffix
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if errors.Is(err, os.ErrNotExist) {
		if _, err = d.fs.Stat(d.root); err == nil {
			err = disk.MakeDirectory(d.fs, directory)
		}
		if err == nil {
			file, err = d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
		}
	}
	if err != nil {
		return retry.MarkPermanent(err)
	}
	if err = write(&fileWriter{file: file}); err != nil {
		_ = file.Close()
	} else if err = retry.MarkPermanent(errors.Join(file.Sync(), file.Close())); err == nil {
		err = retry.MarkPermanent(publish(temporaryPath, finalPath))
	}
	_ = d.fs.Remove(temporaryPath)
	if err != nil {
		return err
	}
	return retry.MarkPermanent(disk.SyncDirectory(d.fs, directory))
}

func (d directoryStore) Create(_ context.Context, name string, write func(io.Writer) error) error {
	return d.createFile(name, write, d.fs.Rename)
}

func newDataWriter(data []byte) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := bytes.NewReader(data).WriteTo(output)
		return err
	}
}

func (d directoryStore) Replace(ctx context.Context, name string, data []byte) error {
	return d.Create(ctx, name, newDataWriter(data))
}

// errNotAtomic means that a file system can exclude only the creations that do not overlap.
var errNotAtomic = errors.New("the file system has neither hard links nor RENAME_NOREPLACE")

// publishAtomically fails if finalPath exists.
func (d directoryStore) publishAtomically(temporaryPath, finalPath string) error {
	err := d.fs.Link(temporaryPath, finalPath)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, os.ErrPermission) {
		if err = disk.RenameExclusive(d.fs, temporaryPath, finalPath); errors.Is(err, errors.ErrUnsupported) {
			return errNotAtomic
		}
	}
	return err
}

func (d directoryStore) CreateExclusive(_ context.Context, name string, data []byte) error {
	return d.createFile(name, newDataWriter(data), func(temporaryPath, finalPath string) error {
		err := d.publishAtomically(temporaryPath, finalPath)
		if errors.Is(err, errNotAtomic) {
			// That suffices for a backup, which holds a lock. An archive calls CheckExclusiveCreation.
			if _, err = d.fs.Stat(finalPath); errors.Is(err, os.ErrNotExist) {
				return d.fs.Rename(temporaryPath, finalPath)
			}
			err = cmp.Or(err, os.ErrExist)
		}
		if errors.Is(err, os.ErrExist) {
			return fmt.Errorf("create %s: %w", finalPath, ErrExists)
		}
		return err
	})
}

// CheckExclusiveCreation needs a new name, because Linux refuses an existing one before it asks the file system.
func (d directoryStore) CheckExclusiveCreation(ctx context.Context, existingName string) error {
	name := existingName + "." + rand.Text()[:8] + disk.TemporarySuffix
	err := d.createFile(name, newDataWriter(nil), d.publishAtomically)
	if err == nil {
		_, err = d.Remove(ctx, name)
	}
	return err
}

func (d directoryStore) Open(_ context.Context, name string) (io.ReadCloser, error) {
	file, err := d.fs.Open(d.fs.PathJoin(d.root, name))
	return file, retry.MarkPermanent(err)
}

func (d directoryStore) OpenRange(_ context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	file, err := d.fs.Open(d.fs.PathJoin(d.root, name))
	if err != nil {
		return nil, retry.MarkPermanent(err)
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, size), file}, nil
}

func (d directoryStore) List(_ context.Context, prefix string, nameRange NameRange) (objects []Object, _ error) {
	directory, _ := path.Split(prefix)
	names, err := d.fs.List(d.fs.PathJoin(d.root, directory))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, retry.MarkPermanent(err)
	}
	for _, name := range names {
		if name = directory + name; !strings.HasPrefix(name, prefix) || name <= nameRange.StartAfter || nameRange.endsBefore(name) {
			continue
		}
		info, err := d.fs.Stat(d.fs.PathJoin(d.root, name))
		if err == nil {
			objects = append(objects, Object{name, info.Size()})
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, retry.MarkPermanent(err)
		}
	}
	return sortObjects(objects), nil
}

// Remove is durable, so that a manifest does not return without its objects.
func (d directoryStore) Remove(_ context.Context, name string) (bool, error) {
	filePath := d.fs.PathJoin(d.root, name)
	err := d.fs.Remove(filePath)
	if err == nil {
		err = disk.SyncDirectory(d.fs, d.fs.PathDir(filePath))
	} else if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return false, retry.MarkPermanent(err)
}
