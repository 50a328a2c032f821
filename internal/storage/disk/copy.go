package disk

import (
	"bytes"
	"errors"
	"os"
	"syscall"
)

// CopySuffix ends the name of the second copy of a file without which a store cannot open.
const CopySuffix = ".copy"

// A crash or an earlier release can leave an outdated copy. So a stamp with the checksum of the copy is stored
// at the file's temporary path. Every release replaces the file by renaming that path, which removes the stamp.

func encodeStamp(copied []byte) []byte { return append([]byte("copy"), copied[:checksumSize]...) }

func hasContent(fs FS, path string, expected []byte) bool {
	data, err := ReadBytes(fs, path)
	return err == nil && bytes.Equal(data, expected)
}

// UpdateCopy makes the copy of an intact file of WriteFile equal to it. A full disk is no error, because
// RestoreFromCopy uses no outdated copy. Calls for one path must not be concurrent with each other or with WriteFile.
func UpdateCopy(fs FS, path string) error {
	data, err := ReadBytes(fs, path)
	if err != nil || !hasValidChecksum(data) {
		return err
	}
	if !hasContent(fs, path+CopySuffix, data) {
		err = ReplaceFile(fs, path+CopySuffix, data)
	}
	if stamp := encodeStamp(data); err == nil && !hasContent(fs, path+TemporarySuffix, stamp) {
		err = ReplaceFile(fs, path+TemporarySuffix, stamp)
	}
	return IgnoreFullDisk(err)
}

// RestoreFromCopy replaces a file of WriteFile that fails its checksum. The copy must have its stamp,
// or share either its checksum or all other bytes with the damaged file.
func RestoreFromCopy(fs FS, path string) (isRestored bool, err error) {
	var copied []byte
	data, err := ReadBytes(fs, path)
	if err == nil && !hasValidChecksum(data) {
		copied, err = ReadBytes(fs, path+CopySuffix)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, err
	} else if !hasValidChecksum(copied) {
		return false, nil
	}
	sharesBytes := len(data) >= checksumSize && (bytes.Equal(data[:checksumSize], copied[:checksumSize]) || bytes.Equal(data[checksumSize:], copied[checksumSize:]))
	if !sharesBytes && !hasContent(fs, path+TemporarySuffix, encodeStamp(copied)) {
		return false, nil
	}
	// Another temporary path keeps the stamp for a repeat after a crash.
	return true, replaceFileThrough(fs, path, path+CopySuffix+TemporarySuffix, copied)
}

// IgnoreFullDisk returns nil for a lack of space, and otherwise err.
func IgnoreFullDisk(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return nil
	}
	return err
}
