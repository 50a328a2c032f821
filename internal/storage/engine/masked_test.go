package engine

import (
	"bytes"
	"errors"
	"path"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/testkit/sim/simdisk"
)

// maskedFS is a prototype that binds the bytes of a table to its name. A link to another name must become a copy.
type maskedFS struct{ disk.FS }

type maskedFile struct {
	vfs.File
	salt   uint64
	offset int64
}

func maskFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !isTable(name) {
		return file, err
	}
	return &maskedFile{File: file, salt: xxhash.Sum64String(path.Base(name))}, nil
}

func (fs maskedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return maskFile(name, file, err)
}

func (fs maskedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return maskFile(name, file, err)
}

func (fs maskedFS) Link(oldName, newName string) error {
	if path.Base(oldName) != path.Base(newName) {
		return errors.ErrUnsupported
	}
	return fs.FS.Link(oldName, newName)
}

func (f *maskedFile) applyMask(data []byte, offset int64) {
	for index := range data {
		data[index] ^= byte(f.salt >> (8 * ((offset + int64(index)) % 8)))
	}
}

func (f *maskedFile) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	f.applyMask(data, f.offset)
	f.offset += int64(len(data))
	return f.File.Write(data)
}

func (f *maskedFile) ReadAt(data []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(data, offset)
	f.applyMask(data[:size], offset)
	return size, err
}

func (f *maskedFile) Read(data []byte) (int, error) {
	size, err := f.ReadAt(data, f.offset)
	f.offset += int64(size)
	return size, err
}

func TestMaskedFS_CountsTheOperationsOfAnIngestion(t *testing.T) {
	for _, isMasked := range []bool{false, true} {
		device, counts := simdisk.New(1), map[simdisk.Kind]int{}
		options := makeOptions(device, &callbackLog{})
		if options.FS = device.Mount(); isMasked {
			options.FS = maskedFS{options.FS}
		}
		engine, err := Open(options)
		require.NoError(t, err)
		device.SetHook(func(operation simdisk.Operation) error {
			if isTable(operation.Path) {
				counts[operation.Kind]++
			}
			return nil
		})
		require.NoError(t, installModel(engine, testSpans[0], shardModel{index: 1, records: makeRecords(testSpans[0], 0, 1000, 0)}))
		device.SetHook(nil)
		t.Log(isMasked, counts)
		require.NoError(t, engine.Close())
	}
}
