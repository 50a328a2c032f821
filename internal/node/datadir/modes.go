package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// foreignModeBits are the permissions of the group and of other users.
const foreignModeBits fs.FileMode = 0o077

// RestrictDirectory leaves only the owner's access to a store that an earlier release has created. The data directory
// itself may be the operator's, so it changes only together with such a store's identity. It runs before the node does.
func RestrictDirectory(path string) error {
	var failure error
	if info, err := os.Stat(filepath.Join(path, identityName)); err == nil && info.Mode()&foreignModeBits != 0 {
		failure = restrictFile(path)
	}
	for _, name := range []string{LockName, identityName, topologyName, identityName + disk.CopySuffix, topologyName + disk.CopySuffix,
		identityName + disk.TemporarySuffix, topologyName + disk.TemporarySuffix, damagedName, formerNodesName, discardName, preparedJoinName, ClockLeadsName, StoredTimeName} {
		failure = errors.Join(failure, restrictFile(filepath.Join(path, name)))
	}
	// The node reports a directory that it cannot list.
	entries, _ := os.ReadDir(path)
	for _, entry := range entries {
		if isStoreLabel(entry.Name()) {
			failure = errors.Join(failure, restrictFile(filepath.Join(path, entry.Name())))
		}
	}
	for _, name := range []string{LogName, TablesName} {
		// The separator makes the walk follow a subdirectory that is a link.
		failure = errors.Join(failure, filepath.WalkDir(filepath.Join(path, name)+"/", func(path string, entry fs.DirEntry, _ error) error {
			if entry != nil && entry.Name() == lostAndFoundName {
				return fs.SkipDir
			}
			return restrictFile(path)
		}))
	}
	return failure
}

// restrictFile ignores an absent file.
func restrictFile(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || info.Mode()&foreignModeBits == 0 {
		return err
	}
	return os.Chmod(path, info.Mode()&^foreignModeBits)
}
