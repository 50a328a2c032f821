// Package objectstore stores named objects in a directory or under an s3:// URL.
package objectstore

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// ErrExists means that CreateExclusive has found another object with its name.
var ErrExists = errors.New("the object exists")

// Object describes a stored object.
type Object struct {
	Name      string
	SizeBytes int64
}

func sortObjects(objects []Object) []Object {
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects
}

// NameRange excludes both of its bounds. An empty one does not limit the range.
type NameRange struct{ StartAfter, EndBefore string }

func (r NameRange) endsBefore(name string) bool { return r.EndBefore != "" && name >= r.EndBefore }

// Store is safe for concurrent use. Names are relative, with slashes.
//
// Invariants: an object appears whole or not at all, and is durable once the call that creates it has returned.
// A store repeats its own requests, for the timeout of the context's retry.Policy. So each of its errors is permanent.
type Store interface {
	// CreateRoot creates the location if it is a directory. No other method does, because it may be that of an unmounted volume.
	CreateRoot() error
	// Create stores what write produces, unless write fails. It replaces an object with that name.
	Create(ctx context.Context, name string, write func(io.Writer) error) error
	// CreateExclusive returns ErrExists instead of replacing an object. Of concurrent calls, one succeeds.
	CreateExclusive(ctx context.Context, name string, data []byte) error
	// CheckExclusiveCreation fails if the storage cannot keep that promise. It may write an existing small object again.
	CheckExclusiveCreation(ctx context.Context, existingName string) error
	// Replace is Create for a small object, in one request.
	Replace(ctx context.Context, name string, data []byte) error
	// Open returns an error that wraps os.ErrNotExist for an absent object.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
	// OpenRange is Open for size bytes at offset, or those of them that the object has. size is positive.
	OpenRange(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error)
	// List returns, ordered by name, the objects whose names begin with prefix and are within names. It does not
	// descend below prefix's directory, and may include subdirectories and the temporary files of a failed Create.
	List(ctx context.Context, prefix string, names NameRange) ([]Object, error)
	// Remove accepts an absent object. keepsVersion is set if a versioned bucket has only added a delete marker.
	Remove(ctx context.Context, name string) (keepsVersion bool, _ error)
}

// IsURL reports whether location names a bucket rather than a directory.
func IsURL(location string) bool { return strings.HasPrefix(location, s3Scheme) }

// CheckLocation refuses a location that is neither a local path nor a well-formed s3:// URL.
func CheckLocation(location string) error {
	if !IsURL(location) {
		return disk.CheckPath(location)
	}
	_, _, err := parseURL(location)
	return err
}

// Open returns the store at location, which is an s3:// URL or a directory of fs. It does no I/O on it.
func Open(fs disk.FS, location string) (Store, error) {
	if IsURL(location) {
		return openBucket(location)
	}
	return directoryStore{fs, location}, disk.CheckPath(location)
}

// IsWithin reports whether location is root or lies below it. A relative path lies below nothing.
func IsWithin(root, location string) bool {
	if IsURL(root) != IsURL(location) || CheckLocation(location) != nil || !IsURL(location) && !path.IsAbs(location) {
		return false
	}
	return root != "" && strings.HasPrefix(path.Clean(location)+"/", strings.TrimSuffix(path.Clean(root), "/")+"/")
}

// ReadObject returns the first maxSize bytes of an object.
func ReadObject(ctx context.Context, store Store, name string, maxSize int64) ([]byte, error) {
	reader, err := store.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(io.LimitReader(reader, maxSize))
}
