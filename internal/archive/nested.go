package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"path"
	"strings"
	"sync/atomic"

	"github.com/dorellpay/onelog/internal/storage/objectstore"
)

const (
	// nestedFormatVersion is the first format version whose labels have HasNestedLog.
	nestedFormatVersion = 6
	nestedPrefix        = "segments/"
	// directoryDigitCount leading digits of a segment's number name its directory, which so has 100,000 segments.
	directoryDigitCount = 7
)

// nestedStore spreads the segments of a directory over subdirectories, because the index of one directory on ext4 is
// full after four months of them. Callers create and open only names below segmentPrefix, where the first 99,999 really are.
//
// Invariant: all writers of an archive use the path that its label selects, so exclusive creation still excludes them.
// A reader tries both paths, and needs no label. That includes a bucket, to which an archive may have been copied.
type nestedStore struct {
	objectstore.Store
	// label is the last one that was read, or nil.
	label          *atomic.Pointer[Label]
	hasDirectories bool
}

// listPaths returns the paths that an object may have. There is one if the label is known.
func (s nestedStore) listPaths(name string) []string {
	match, label := segmentObjectPattern.FindStringSubmatch(name), s.label.Load()
	if match == nil || parseSequence(match[1][:directoryDigitCount]) == 0 || label != nil && !label.HasNestedLog {
		return []string{name}
	}
	nestedName := nestedPrefix + match[1][:directoryDigitCount] + "/" + path.Base(name)
	if label != nil {
		return []string{nestedName}
	}
	return []string{name, nestedName}
}

func (s nestedStore) CreateExclusive(ctx context.Context, name string, data []byte) error {
	return s.Store.CreateExclusive(ctx, s.listPaths(name)[0], data)
}

func (s nestedStore) openAnyPath(name string, open func(name string) (io.ReadCloser, error)) (reader io.ReadCloser, err error) {
	for _, name := range s.listPaths(name) {
		if reader, err = open(name); !errors.Is(err, os.ErrNotExist) {
			break
		}
	}
	return reader, err
}

func (s nestedStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return s.openAnyPath(name, func(name string) (io.ReadCloser, error) { return s.Store.Open(ctx, name) })
}

func (s nestedStore) OpenRange(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	return s.openAnyPath(name, func(name string) (io.ReadCloser, error) { return s.Store.OpenRange(ctx, name, offset, size) })
}

// List returns the real paths. It reads only the subdirectories that overlap names.
func (s nestedStore) List(ctx context.Context, prefix string, names objectstore.NameRange) ([]objectstore.Object, error) {
	objects, err := s.Store.List(ctx, prefix, names)
	if label := s.label.Load(); err != nil || prefix != segmentPrefix || label != nil && !label.HasNestedLog {
		return objects, err
	}
	directories, err := s.Store.List(ctx, nestedPrefix, objectstore.NameRange{})
	for _, directory := range directories {
		if first := segmentPrefix + path.Base(directory.Name); first+"~" < names.StartAfter || names.EndBefore != "" && first >= names.EndBefore {
			continue
		}
		nestedNames := objectstore.NameRange{StartAfter: directory.Name + "/" + strings.TrimPrefix(names.StartAfter, segmentPrefix)}
		if names.EndBefore != "" {
			nestedNames.EndBefore = directory.Name + "/" + strings.TrimPrefix(names.EndBefore, segmentPrefix)
		}
		nested, err := s.Store.List(ctx, directory.Name+"/", nestedNames)
		if err != nil {
			return nil, err
		}
		objects = append(objects, nested...)
	}
	return objects, err
}

// Remove also deletes a subdirectory that it has emptied. The newest segment always stays, and so does the writer's directory.
func (s nestedStore) Remove(ctx context.Context, name string) (bool, error) {
	keepsVersion, err := s.Store.Remove(ctx, name)
	if s.hasDirectories && strings.HasPrefix(name, nestedPrefix) {
		// The sync of the subdirectory fails if a concurrent call has deleted it.
		if _, _ = s.Store.Remove(ctx, path.Dir(name)); errors.Is(err, os.ErrNotExist) {
			err = nil
		}
	}
	return keepsVersion, err
}
