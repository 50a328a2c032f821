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
// full after four months of them. Callers see only names below segmentPrefix, where the first 99,999 really are.
//
// Invariant: all writers of an archive use the path that its label selects, so exclusive creation still excludes them.
// A reader tries both paths, and needs no label.
type nestedStore struct {
	objectstore.Store
	hasNestedLog *atomic.Bool
}

// getNestedName returns "" for an object that has no nested path.
func getNestedName(name string) string {
	match := segmentObjectPattern.FindStringSubmatch(name)
	if match == nil || parseSequence(match[1][:directoryDigitCount]) == 0 {
		return ""
	}
	return nestedPrefix + match[1][:directoryDigitCount] + "/" + strings.TrimPrefix(name, segmentPrefix)
}

func (s nestedStore) CreateExclusive(ctx context.Context, name string, data []byte) error {
	if nestedName := getNestedName(name); nestedName != "" && s.hasNestedLog.Load() {
		name = nestedName
	}
	return s.Store.CreateExclusive(ctx, name, data)
}

func openEitherPath(name string, open func(name string) (io.ReadCloser, error)) (io.ReadCloser, error) {
	if nestedName := getNestedName(name); nestedName != "" {
		if reader, err := open(nestedName); !errors.Is(err, os.ErrNotExist) {
			return reader, err
		}
	}
	return open(name)
}

func (s nestedStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	return openEitherPath(name, func(name string) (io.ReadCloser, error) { return s.Store.Open(ctx, name) })
}

func (s nestedStore) OpenRange(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	return openEitherPath(name, func(name string) (io.ReadCloser, error) { return s.Store.OpenRange(ctx, name, offset, size) })
}

// List reads only the subdirectories that overlap names.
func (s nestedStore) List(ctx context.Context, prefix string, names objectstore.NameRange) ([]objectstore.Object, error) {
	objects, err := s.Store.List(ctx, prefix, names)
	if err != nil || prefix != segmentPrefix {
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
		for _, object := range nested {
			objects = append(objects, objectstore.Object{Name: segmentPrefix + path.Base(object.Name), SizeBytes: object.SizeBytes})
		}
	}
	return objects, err
}

// Remove also deletes a subdirectory that it has emptied. The newest segment always stays, and so does the writer's directory.
func (s nestedStore) Remove(ctx context.Context, name string) (bool, error) {
	if nestedName := getNestedName(name); nestedName != "" {
		// The sync of the subdirectory fails if a concurrent call has deleted it.
		if _, err := s.Store.Remove(ctx, nestedName); err != nil && !errors.Is(err, os.ErrNotExist) {
			return false, err
		}
		_, _ = s.Store.Remove(ctx, path.Dir(nestedName))
	}
	return s.Store.Remove(ctx, name)
}
