package backup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
)

// Directory is the location of a backup, with what a command needs to use it.
type Directory struct {
	FS disk.FS
	// Path is a directory of FS, or an s3:// URL.
	Path string
	Keys archive.Keys
	// Logger gets notices for the operator. It may be nil.
	Logger *slog.Logger
}

// Open does no I/O.
func (d Directory) Open() (*archive.Archive, error) { return archive.Open(d.FS, d.Path, d.Keys) }

func (d Directory) getLogger() *slog.Logger { return cmp.Or(d.Logger, slog.New(slog.DiscardHandler)) }

// getAbsolutePath returns the location as a node would name it.
func (d Directory) getAbsolutePath() string {
	if path, err := filepath.Abs(d.Path); err == nil && !objectstore.IsURL(d.Path) {
		return path
	}
	return d.Path
}

// FindPoint is archive.FindPoint, and also checks that the keys decrypt the result.
func (d Directory) FindPoint(ctx context.Context, until time.Time) (*archive.Archive, *archive.Manifest, error) {
	opened, err := d.Open()
	if err != nil {
		return nil, nil, err
	}
	point, err := opened.FindPoint(ctx, until)
	if err != nil {
		return nil, nil, err
	}
	return opened, point, opened.CheckIdentity(ctx, point)
}

// OpenSource returns all shards of the restore point that until selects. The caller closes the result.
func (d Directory) OpenSource(ctx context.Context, until time.Time, options archive.ReplayOptions) (*archive.Source, error) {
	opened, point, err := d.FindPoint(ctx, until)
	if err != nil {
		return nil, err
	}
	return opened.Replay(ctx, point, listDataShards(len(point.Shards)), options)
}

// NewReplayOptions puts the scratch file in directory, or with "" in $TMPDIR. It has no name, so no exit leaves it behind.
func NewReplayOptions(directory string) archive.ReplayOptions {
	return archive.ReplayOptions{CreateScratchFile: func() (archive.ScratchFile, error) {
		file, err := os.CreateTemp(directory, "onelog-replay-")
		if err != nil {
			return nil, err
		}
		if err := os.Remove(file.Name()); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return file, nil
	}}
}
