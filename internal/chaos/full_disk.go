package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// A real file system of a small size needs privileges, so the nodes simulate a full one.

const (
	// FullDiskFlag is the hidden flag that makes a server use NewFillableFS.
	FullDiskFlag = "chaos-full-disk"
	fullSuffix   = ".full"
)

// fillableFS has no free space and creates no file while markerPath exists.
type fillableFS struct {
	disk.FS
	markerPath string
}

// NewFillableFS returns the file system of a node whose disk Run can fill.
func NewFillableFS(base disk.FS, dataDirectory string) disk.FS {
	return fillableFS{base, dataDirectory + fullSuffix}
}

func (f fillableFS) isFull() bool {
	_, err := f.Stat(f.markerPath)
	return err == nil
}

func (f fillableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.isFull() {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

func (f fillableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.isFull() {
		return nil, &os.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
	}
	return f.FS.Create(name, category)
}

// fillDisks holds the fault from when each of its nodes reports a full disk.
func (i *injector) fillDisks(ctx context.Context, fault Fault) error {
	err := applyToNodes(fault, func(nodeID uint32) error {
		if err := os.WriteFile(i.getDataDirectory(nodeID)+fullSuffix, nil, 0o600); err != nil {
			return err
		}
		return i.waitUntil(ctx, checkProgress, i.recoveryTimeout, func(ctx context.Context) error {
			status, err := i.cluster.GetNodeStatus(ctx, nodeID)
			if err == nil && status.FreeBytes >= status.ReserveBytes {
				return fmt.Errorf("node %d reports %d free bytes, expected a full disk", nodeID, status.FreeBytes)
			}
			return err
		})
	})
	if err == nil {
		err = i.holdFault(ctx, fault)
	}
	return errors.Join(err, applyToNodes(fault, func(nodeID uint32) error { return os.Remove(i.getDataDirectory(nodeID) + fullSuffix) }))
}
