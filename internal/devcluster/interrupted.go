package devcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

func getNodeDirectory(dataDirectory string, id uint32) string {
	return filepath.Join(dataDirectory, fmt.Sprintf("node%d", id))
}

// discardInterruptedStart deletes the nodes' directories if the first start ended
// before all nodes had joined, and therefore before the cluster was ready. Such
// a cluster holds no data, and cannot be completed if a node has lost its prepared join.
func discardInterruptedStart(dataDirectory string) error {
	shape, err := readShapeFile(dataDirectory)
	if err != nil || shape.Initialized {
		return err
	}
	var directories []string
	for index := range uint32(shape.NodeCount) {
		directories = append(directories, getNodeDirectory(dataDirectory, index+1))
	}
	if !slices.ContainsFunc(directories, lacksStore) {
		return nil
	}
	// The locks fail while the first start is still running.
	for _, directory := range directories {
		lock, err := disk.NewOS().Lock(filepath.Join(directory, datadir.LockName))
		if err == nil {
			defer lock.Close()
		} else if !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("data directory %s is locked by another process: %w", directory, err)
		}
	}
	for _, directory := range directories {
		if err := os.RemoveAll(directory); err != nil {
			return err
		}
	}
	return nil
}

func lacksStore(directory string) bool {
	_, identityErr := os.Stat(filepath.Join(directory, "identity"))
	_, discardErr := os.Stat(filepath.Join(directory, "discard"))
	return errors.Is(identityErr, os.ErrNotExist) || discardErr == nil
}
