package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// IsReachedBy reports whether the entries up to the end of logRange bring the snapshot exactly there.
func (f ShardFile) IsReachedBy(logRange *nodev1.LogRange) bool {
	return f.IsContinuedBy(logRange) && f.Index <= logRange.LastIndex
}

// LogExtent is the part of a log that no prune deletes.
type LogExtent struct {
	ArchiveID                 uint64
	FirstSegment, LastSegment uint64
}

// FindDamage returns, for each of files, nil or why the stored objects cannot bring it to the end of extent.
// It reads names, sizes and segment headers, and no snapshot.
func (a *Archive) FindDamage(ctx context.Context, extent LogExtent, files []ShardFile) ([]error, error) {
	if len(files) == 0 {
		return nil, nil
	}
	_, sizes, err := a.ListSnapshots(ctx)
	if err != nil {
		return nil, err
	}
	previousHeaders := make(map[uint64]*nodev1.SegmentHeader)
	for _, file := range files {
		if file.FirstSegment > extent.FirstSegment {
			previousHeaders[file.FirstSegment-1] = nil
		}
	}
	lostSegment, err := a.findLostSegment(ctx, extent)
	if err != nil {
		return nil, err
	}
	if extent.FirstSegment > 1 {
		previousHeaders[extent.FirstSegment-1] = nil
	}
	if err := a.readHeaders(ctx, extent.ArchiveID, previousHeaders); err != nil {
		return nil, err
	}
	damage := make([]error, len(files))
	for index, file := range files {
		previous := previousHeaders[file.FirstSegment-1]
		// A listing may lag behind the objects.
		if size, isListed := sizes[file.Name]; !isListed || size != file.SizeBytes {
			if damage[index] = a.checkSize(ctx, file); damage[index] != nil && !errors.Is(damage[index], ErrDamaged) {
				return nil, damage[index]
			}
		}
		switch {
		case damage[index] != nil:
		case file.FirstSegment <= lostSegment:
			damage[index] = a.newDamageError(getSegmentName(lostSegment), errors.New("it does not exist, or has not its original size"))
		case previous == nil && file.FirstSegment != extent.FirstSegment:
			damage[index] = a.newDamageError(getSegmentName(file.FirstSegment-1), errors.New("it does not exist, or has no valid header"))
		case previous != nil && (int(file.ShardID) > len(previous.Ranges) || previous.Ranges[file.ShardID-1].LastIndex > file.Index):
			// After the loss of its last segments, a log uses their numbers for other entries.
			damage[index] = a.newDamageError(file.Name, fmt.Errorf("it ends at index %d, before the end of segment %d", file.Index, previous.Sequence))
		}
	}
	return damage, nil
}

// findLostSegment returns the last segment of extent that is absent or has another size than its writer's, or 0.
func (a *Archive) findLostSegment(ctx context.Context, extent LogExtent) (lostSegment uint64, _ error) {
	sizes, err := a.listSegments(ctx, extent.FirstSegment, extent.LastSegment)
	// readHeader returns nil for damage, and after an error.
	readHeader := func(sequence uint64) *nodev1.SegmentHeader {
		if err == nil {
			header, readErr := a.ReadHeader(ctx, extent.ArchiveID, sequence)
			if readErr == nil {
				return header
			} else if !errors.Is(readErr, ErrDamaged) {
				err = readErr
			}
		}
		return nil
	}
	// totalSizes[i] is the size of the last i+1 segments.
	var totalSizes []uint64
	for sequence, totalSize := extent.LastSegment, uint64(0); sequence >= max(extent.FirstSegment, 1); sequence-- {
		size := sizes[sequence]
		if size == 0 {
			// A listing may lag behind the objects.
			if size = readHeader(sequence).GetSizeBytes(); size == 0 {
				lostSegment = sequence
				break
			}
		}
		totalSize += size
		totalSizes = append(totalSizes, totalSize)
	}
	last := readHeader(extent.LastSegment)
	if last == nil {
		return extent.LastSegment, err
	}
	isDamagedFrom := func(index int) bool {
		header := readHeader(extent.LastSegment - uint64(index))
		return header == nil || totalSizes[index] != last.CountedBytes+last.SizeBytes-header.CountedBytes
	}
	if count := min(len(totalSizes), int(last.Sequence-cmp.Or(last.CountedSequence, last.Sequence)+1)); count > 0 && isDamagedFrom(count-1) {
		lostSegment = extent.LastSegment - uint64(sort.Search(count-1, isDamagedFrom))
	}
	return lostSegment, err
}

// checkSize reads the last byte of a snapshot.
func (a *Archive) checkSize(ctx context.Context, file ShardFile) error {
	return a.readObject(ctx, file.Name, byteRange{max(int64(file.SizeBytes), 1) - 1, 2}, func(input io.Reader) error {
		if data, err := io.ReadAll(input); err != nil || len(data) != 1 {
			return cmp.Or(err, fmt.Errorf("it does not have the expected %d bytes", file.SizeBytes))
		}
		return nil
	})
}

// readHeaders sets the values of headers, whose keys are sequence numbers, to nil for damage.
func (a *Archive) readHeaders(ctx context.Context, archiveID uint64, headers map[uint64]*nodev1.SegmentHeader) error {
	sequences := slices.Sorted(maps.Keys(headers))
	results := make([]*nodev1.SegmentHeader, len(sequences))
	err := runConcurrently(ctx, len(sequences), getRequestLimit(), func(ctx context.Context, index int) error {
		header, err := a.ReadHeader(ctx, archiveID, sequences[index])
		if err == nil {
			results[index] = header
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
		return nil
	})
	for index, sequence := range sequences {
		headers[sequence] = results[index]
	}
	return err
}

// CheckPoint returns the first result of FindDamage for a restore point. It accepts a backup without a log.
func (a *Archive) CheckPoint(ctx context.Context, point *Manifest) error {
	if point.LastSegment == 0 {
		return nil
	}
	if _, err := a.ReadPositions(ctx, point); err != nil {
		return err
	}
	damage, err := a.FindDamage(ctx, LogExtent{point.ArchiveID, point.GetFirstSegment(), point.LastSegment}, point.Shards)
	return cmp.Or(append(damage, err)...)
}

func (a *Archive) checkExistence(ctx context.Context, name string) error {
	reader, err := a.store.OpenRange(ctx, name, 0, 1)
	if err != nil {
		return a.convertOpenError(name, err)
	}
	return reader.Close()
}

func (a *Archive) checkLabel(ctx context.Context, archiveID uint64) error {
	var label Label
	err := a.readJSON(ctx, labelName, &label)
	if err == nil && label.ArchiveID != archiveID {
		return a.newDamageError(labelName, fmt.Errorf("it is of archive %d, expected archive %d", label.ArchiveID, archiveID))
	}
	return err
}

// CheckNewestManifest returns ErrConflict unless manifest, which may be nil, is the last one.
func (a *Archive) CheckNewestManifest(ctx context.Context, manifest *Manifest) error {
	names, err := a.ListManifests(ctx)
	if err == nil && (manifest == nil && len(names) > 0 || manifest != nil && (len(names) == 0 || names[len(names)-1] != manifest.name)) {
		return fmt.Errorf("the newest manifest of %s has changed: %w", a.location, ErrConflict)
	}
	return err
}

// CheckStoredManifest reads manifest again.
func (a *Archive) CheckStoredManifest(ctx context.Context, manifest *Manifest) error {
	_, err := a.ReadManifest(ctx, manifest.name)
	return err
}

// ConfirmSnapshot fails unless this process finds a new snapshot beside the label.
func (a *Archive) ConfirmSnapshot(ctx context.Context, archiveID uint64, file ShardFile) error {
	if err := a.checkSize(ctx, file); err != nil {
		return err
	}
	return a.checkLabel(ctx, archiveID)
}

// ConfirmSegments follows the creation of the last of headers, and takes one round trip. It replaces the end marker, and
// fails unless the location still has the label, these segments and manifest, which is nil before the first.
//
// So the writer has not written below an unmounted volume, after segments that the storage has lost, or, after a pause,
// under numbers that a prune has freed: that would have deleted manifest before.
func (a *Archive) ConfirmSegments(ctx context.Context, manifest *Manifest, headers ...*nodev1.SegmentHeader) error {
	var group errgroup.Group
	last := headers[len(headers)-1]
	group.Go(func() error { return a.checkLabel(ctx, last.ArchiveId) })
	group.Go(func() error { return a.writeEndMarker(ctx, last.ArchiveId, last.Sequence) })
	group.Go(func() error {
		if manifest == nil {
			return a.CheckNewestManifest(ctx, nil)
		}
		return a.checkExistence(ctx, manifest.name)
	})
	for _, expected := range headers {
		group.Go(func() error {
			stored, err := a.ReadHeader(ctx, expected.ArchiveId, expected.Sequence)
			if err == nil && !stored.EqualVT(expected) {
				return fmt.Errorf("%s/%s has been replaced: %w", a.location, getSegmentName(expected.Sequence), ErrConflict)
			}
			return err
		})
	}
	return group.Wait()
}
