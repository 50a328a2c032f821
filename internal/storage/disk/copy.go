package disk

import (
	"bytes"
	"errors"
	"os"
	"syscall"
)

// CopySuffix ends the name of the second copy of a file without which a store cannot open.
const CopySuffix = ".copy"

// UpdateCopy makes the copy of an intact file of WriteFile equal to it. A full disk is no error, because
// RestoreFromCopy uses no outdated copy. Calls for one path must not be concurrent.
func UpdateCopy(fs FS, path string) error {
	data, err := ReadBytes(fs, path)
	if err != nil || !hasValidChecksum(data) {
		return err
	}
	if copied, err := ReadBytes(fs, path+CopySuffix); err == nil && bytes.Equal(data, copied) {
		return nil
	}
	return IgnoreFullDisk(ReplaceFile(fs, path+CopySuffix, data))
}

// RestoreFromCopy replaces a file of WriteFile that fails its checksum. A crash or an earlier release may have left
// a copy of other content, so the damaged file must share either its checksum or all other bytes with the copy.
func RestoreFromCopy(fs FS, path string) (isRestored bool, err error) {
	var copied []byte
	data, err := ReadBytes(fs, path)
	if err == nil && len(data) >= checksumSize && !hasValidChecksum(data) {
		copied, err = ReadBytes(fs, path+CopySuffix)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	if !hasValidChecksum(copied) || !bytes.Equal(data[:checksumSize], copied[:checksumSize]) && !bytes.Equal(data[checksumSize:], copied[checksumSize:]) {
		return false, nil
	}
	return true, ReplaceFile(fs, path, copied)
}

// IgnoreFullDisk returns nil for a lack of space, and otherwise err.
func IgnoreFullDisk(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return nil
	}
	return err
}
