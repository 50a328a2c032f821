package disk

import "errors"

// RenameExclusive is a rename that fails if newName exists. Where fs lacks that, its error wraps errors.ErrUnsupported.
func RenameExclusive(fs FS, oldName, newName string) error {
	if renamer, found := fs.(interface{ RenameExclusive(string, string) error }); found {
		return renamer.RenameExclusive(oldName, newName)
	}
	return errors.ErrUnsupported
}
