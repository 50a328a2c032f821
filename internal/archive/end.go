package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

const endMarkerName = "END"

// endMarker names a segment that has been durable. Without it, a log that has lost its last segments would equal an earlier one.
// It is a lower bound: a writer may fail before it replaces the marker, or replace a newer one after a pause.
type endMarker struct {
	ArchiveID   uint64 `json:"archive_id,string"`
	LastSegment uint64 `json:"last_segment"`
}

// WriteEndMarker follows the creation of a segment.
func (a *Archive) WriteEndMarker(ctx context.Context, archiveID, sequence uint64) error {
	payload, err := json.Marshal(endMarker{archiveID, sequence})
	if err != nil {
		return err
	}
	return a.store.Replace(ctx, endMarkerName, disk.EncodeFile(FirstFormatVersion, payload))
}

// LogEnd describes the end of an archive's log.
type LogEnd struct {
	// LastSegment is the highest sequence number that exists.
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
	}
	end.LastSegment, err = a.FindLastSegment(ctx, newest.LastSegment)
	if end.Damage == nil && end.LastSegment < marker.LastSegment {
		end.Damage = a.newDamageError(getSegmentName(end.LastSegment+1),
			fmt.Errorf("it does not exist, although the log had reached segment %d", marker.LastSegment))
	}
	return end, err
}
