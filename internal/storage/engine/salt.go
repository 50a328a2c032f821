package engine

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

const (
	// saltFormatVersion is the first format version of a cluster in which a table may have a salt.
	saltFormatVersion = 6
	saltSize          = 8
)

// saltedFS binds the content of each table and spool to its file. A device that loses the write of a
// new file shows blocks that the file system has freed, and Pebble's checksums identify no table.
//
// A new file draws a random salt, and is stored as its content XOR the repeated salt. A block of another file then
// fails its checksum. The stored name has the salt, as in 000012.9f3c5a0e417b22d1.sst, and callers see 000012.sst.
// A file without a salt in its name is stored unchanged. See journal/lost-write-to-reused-table.md.
//
// Invariants:
//   - The salt is read only from the name, never from the file's blocks.
//   - A link has the salt of its source, so an ingestion copies nothing.
//   - salts has each salted file in the engine's directory and in stagingDirectory, from loadSalts on.
type saltedFS struct {
	disk.FS
	getFormatVersion func() uint32
	mutex            sync.Mutex
	// salts is indexed by the path without the salt.
	salts map[string]uint64
}

// splitSalt returns a stored path without its salt, and the salt or 0.
func splitSalt(storedPath string) (path string, salt uint64) {
	extension := filepath.Ext(storedPath)
	stem := strings.TrimSuffix(storedPath, extension)
	digits := filepath.Ext(stem)
	if !isSaltedKind(storedPath) || len(digits) != 1+2*saltSize {
		return storedPath, 0
	}
	salt, err := strconv.ParseUint(digits[1:], 16, 64)
	if err != nil {
		return storedPath, 0
	}
	return strings.TrimSuffix(stem, digits) + extension, salt
}

func joinSalt(path string, salt uint64) (storedPath string) {
	if salt == 0 {
		return path
	}
	extension := filepath.Ext(path)
	return fmt.Sprintf("%s.%016x%s", strings.TrimSuffix(path, extension), salt, extension)
}

func isSaltedKind(path string) bool { return isTable(path) || strings.HasSuffix(path, spoolSuffix) }

// RemoveSalt turns the stored content of any file of a node into what its writer wrote, in place. A search for a value needs it.
func RemoveSalt(storedPath string, content []byte) []byte {
	_, salt := splitSalt(storedPath)
	applySalt(salt, content, 0)
	return content
}

// applySalt is its own inverse. offset is that of data in its file.
func applySalt(salt uint64, data []byte, offset int64) {
	const stepSize = 64 * saltSize
	var pattern [stepSize + saltSize]byte
	for index := 0; index < len(pattern); index += saltSize {
		binary.BigEndian.PutUint64(pattern[index:], salt)
	}
	for mask := pattern[offset%saltSize:][:stepSize]; len(data) > 0; {
		data = data[subtle.XORBytes(data, data, mask):]
	}
}

// loadSalts precedes every other use of the tables in directory.
func (fs *saltedFS) loadSalts(directory string) error {
	storedNames, err := fs.FS.List(directory)
	if err != nil {
		return err
	}
	isListed := make(map[string]bool, len(storedNames))
	for _, storedName := range storedNames {
		name, salt := splitSalt(storedName)
		if isListed[name] {
			return fmt.Errorf("table %s has several files, expected one: %w", name, disk.ErrCorrupt)
		}
		isListed[name] = true
		fs.setSalt(fs.PathJoin(directory, name), salt)
	}
	return nil
}

func (fs *saltedFS) getSalt(path string) uint64 {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.salts[path]
}

func (fs *saltedFS) setSalt(path string, salt uint64) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if salt == 0 {
		delete(fs.salts, path)
	} else {
		fs.salts[path] = salt
	}
}

func (fs *saltedFS) getStoredPath(path string) string { return joinSalt(path, fs.getSalt(path)) }

func (fs *saltedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !isSaltedKind(path) || fs.getFormatVersion() < saltFormatVersion {
		return fs.FS.Create(path, category)
	}
	salt := max(rand.Uint64(), 1)
	file, err := fs.FS.Create(joinSalt(path, salt), category)
	if err != nil {
		return nil, err
	}
	fs.setSalt(path, salt)
	return &saltedFile{File: file, salt: salt}, nil
}

func (fs *saltedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	salt := fs.getSalt(path)
	file, err := fs.FS.Open(joinSalt(path, salt), options...)
	if err != nil || salt == 0 {
		return file, err
	}
	return &saltedFile{File: file, salt: salt}, nil
}

func (fs *saltedFS) Link(oldPath, newPath string) error {
	salt := fs.getSalt(oldPath)
	err := fs.FS.Link(joinSalt(oldPath, salt), joinSalt(newPath, salt))
	if err == nil {
		fs.setSalt(newPath, salt)
	}
	return err
}

func (fs *saltedFS) Remove(path string) error {
	err := fs.FS.Remove(fs.getStoredPath(path))
	if err == nil || errors.Is(err, os.ErrNotExist) {
		fs.setSalt(path, 0)
	}
	return err
}

func (fs *saltedFS) Stat(path string) (vfs.FileInfo, error) {
	return fs.FS.Stat(fs.getStoredPath(path))
}

func (fs *saltedFS) Truncate(path string, size int64) error {
	return fs.FS.Truncate(fs.getStoredPath(path), size)
}

func (fs *saltedFS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(directory)
	for index, storedName := range names {
		names[index], _ = splitSalt(storedName)
	}
	return names, err
}

// saltedFile changes the buffer of a write, as vfs.File allows.
type saltedFile struct {
	vfs.File
	salt uint64
	// offset is the position of Read and Write.
	offset int64
}

func (f *saltedFile) Read(buffer []byte) (int, error) {
	size, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(size)
	return size, err
}

func (f *saltedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	applySalt(f.salt, buffer[:size], offset)
	return size, err
}

func (f *saltedFile) Write(data []byte) (int, error) {
	applySalt(f.salt, data, f.offset)
	size, err := f.File.Write(data)
	f.offset += int64(size)
	return size, err
}

func (f *saltedFile) WriteAt(data []byte, offset int64) (int, error) {
	applySalt(f.salt, data, offset)
	return f.File.WriteAt(data, offset)
}
