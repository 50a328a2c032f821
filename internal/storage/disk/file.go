package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"regexp"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of a file that WriteFile has not yet renamed.
const TemporarySuffix = ".tmp"

// A file of WriteFile is a CRC32C of the remainder, a version and the payload.
const checksumSize, fileHeaderSize = 4, 8

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// UpdateChecksum extends a CRC32C with data. The initial checksum is 0 or a salt.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// WriteFile replaces the file at path atomically with a checksummed payload.
// The file and its directory entry are durable on return. Calls for one path
// must not be concurrent.
func WriteFile(fs FS, path string, version uint32, payload []byte) error {
	return ReplaceFile(fs, path, EncodeFile(version, payload))
}

// EncodeFile returns the content that WriteFile stores.
func EncodeFile(version uint32, payload []byte) []byte {
	data := make([]byte, fileHeaderSize, fileHeaderSize+len(payload))
	data = append(data, payload...)
	binary.LittleEndian.PutUint32(data[4:], version)
	binary.LittleEndian.PutUint32(data, UpdateChecksum(0, data[4:]))
	return data
}

// ReplaceFile is WriteFile for data that has its own checksum and version.
func ReplaceFile(fs FS, path string, data []byte) error {
	return replaceFileThrough(fs, path, path+TemporarySuffix, data)
}

func replaceFileThrough(fs FS, path, temporaryPath string, data []byte) error {
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fs.Remove(temporaryPath) // This only frees space; the next call replaces the file.
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// ReadFile returns the payload that WriteFile wrote with the same version. Its
// errors include os.ErrNotExist, ErrCorrupt and ErrNewerFormat.
func ReadFile(fs FS, path string, version uint32) ([]byte, error) {
	payload, storedVersion, err := ReadVersionedFile(fs, path, version)
	if err == nil && storedVersion < version {
		return nil, fmt.Errorf("read %s: obsolete format version %d, expected %d", path, storedVersion, version)
	}
	return payload, err
}

// ReadVersionedFile is ReadFile for a file of any version up to maxVersion.
func ReadVersionedFile(fs FS, path string, maxVersion uint32) (payload []byte, version uint32, err error) {
	data, err := ReadBytes(fs, path)
	if err != nil {
		return nil, 0, err
	}
	return DecodeFile(path, data, maxVersion)
}

// DecodeFile is ReadVersionedFile for the content of the file at path.
func DecodeFile(path string, data []byte, maxVersion uint32) (payload []byte, version uint32, err error) {
	if !hasValidChecksum(data) {
		return nil, 0, fmt.Errorf("read %s: checksum mismatch: %w", path, ErrCorrupt)
	}
	if version = binary.LittleEndian.Uint32(data[4:]); version > maxVersion {
		return nil, 0, fmt.Errorf("read %s: version %d, expected %d: %w", path, version, maxVersion, ErrNewerFormat)
	}
	return data[fileHeaderSize:], version, nil
}

func hasValidChecksum(data []byte) bool {
	return len(data) >= fileHeaderSize && binary.LittleEndian.Uint32(data) == UpdateChecksum(0, data[checksumSize:])
}

// ReadBytes returns the content of the file at path, without any check.
func ReadBytes(fs FS, path string) (data []byte, err error) {
	file, err := fs.Open(path)
	if err == nil {
		data, err = io.ReadAll(file)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return data, nil
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fs FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", path, err)
	}
	return nil
}

// urlPrefix matches a URL's scheme, also after a path function has merged its two slashes.
var urlPrefix = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*:/`)

// CheckPath refuses a path that stands for something other than a local file, and would create one with that name.
// A caller that implements standard streams or a URL scheme tests for those first.
func CheckPath(path string) error {
	var cause string
	switch {
	case strings.HasPrefix(path, "~"):
		cause = `starts with "~", which only a shell expands`
	case path == "-":
		cause = "stands for standard input or output, which is not supported here"
	case urlPrefix.MatchString(path):
		cause = "is a URL, whose scheme is not supported here"
	default:
		return nil
	}
	return fmt.Errorf("path %q %s: use a local path, or %q for that name", path, cause, "./"+path)
}

// MakeDirectory creates the directory at path and its missing parents, durably and for the owner only.
func MakeDirectory(fs FS, path string) error {
	if err := CheckPath(path); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return fmt.Errorf("create directory %s: %w", path, err)
	}
	// Every ancestor is synced: an earlier process may have created it and
	// crashed before the sync. An ancestor that is unreadable, or on a file
	// system without syncs such as squashfs, was not created here.
	for parent := fs.PathDir(path); parent != path; path, parent = parent, fs.PathDir(parent) {
		if err := SyncDirectory(fs, parent); errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}
