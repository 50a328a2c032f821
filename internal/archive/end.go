package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const endMarkerName = "END"

// endMarker names a segment that has been durable. Without it, a log that has lost its last segments would equal an earlier one.
// It is a lower bound: a writer may fail before it replaces the marker, or replace a newer one after a pause.
type endMarker struct {
	ArchiveID   uint64 `json:"archive_id,string"`
	LastSegment uint64 `json:"last_segment"`
}

// writeEndMarker follows the creation of a segment.
func (a *Archive) writeEndMarker(ctx context.Context, archiveID, sequence uint64) error {
	payload, err := json.Marshal(endMarker{archiveID, sequence})
	if err != nil {
		return err
	}
	return a.store.Replace(ctx, endMarkerName, disk.EncodeFile(FirstFormatVersion, payload))
}

// FindHeaderBefore returns the last valid header before a segment, or nil.
func (a *Archive) FindHeaderBefore(ctx context.Context, archiveID, sequence uint64) (*nodev1.SegmentHeader, error) {
	sizes, err := a.listSegments(ctx, 1, sequence)
	for _, previous := range slices.Backward(slices.Sorted(maps.Keys(sizes))) {
		if header, err := a.ReadHeader(ctx, archiveID, previous); !errors.Is(err, ErrDamaged) {
			return header, err
		}
	}
	return nil, err
}

// LogEnd describes the end of an archive's log.
type LogEnd struct {
	// LastSegment is the highest sequence number that exists, and at least that of the manifest.
	LastSegment uint64
	// Damage wraps ErrDamaged if later segments have existed, or may have.
	Damage error
}

// FindLogEnd takes the newest manifest, which has a log.
func (a *Archive) FindLogEnd(ctx context.Context, newest *Manifest) (end LogEnd, _ error) {
	// The marker is read first, because a writer may extend the log meanwhile.
	var marker endMarker
	err := a.readJSON(ctx, endMarkerName, &marker)
	switch {
	case errors.Is(err, os.ErrNotExist) && !newest.HasEndMarker:
	case errors.Is(err, ErrDamaged):
		end.Damage = err
	case err != nil:
		return end, err
	case marker.ArchiveID != newest.ArchiveID:
		end.Damage = a.newDamageError(endMarkerName, fmt.Errorf("it is of archive %d, expected archive %d", marker.ArchiveID, newest.ArchiveID))
		marker = endMarker{}
	}
	// The listing begins at the marker, because the log since the manifest has a segment for each second.
	end.LastSegment, err = a.FindLastSegment(ctx, max(marker.LastSegment, newest.LastSegment))
	if err == nil && end.LastSegment == marker.LastSegment {
		if err = a.checkExistence(ctx, getSegmentName(marker.LastSegment)); errors.Is(err, os.ErrNotExist) {
			end.LastSegment, err = a.FindLastSegment(ctx, newest.LastSegment)
		}
	}
	if err == nil && end.Damage == nil && end.LastSegment < marker.LastSegment {
		end.Damage = a.newDamageError(getSegmentName(end.LastSegment+1),
			fmt.Errorf("it does not exist, although the log had reached segment %d", marker.LastSegment))
	}
	return end, err
}
