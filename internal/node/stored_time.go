package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

// storedTimeInterval separates two saves of cluster time while it does not step. Each overwrites two blocks.
const storedTimeInterval = 5 * time.Second

// storedTimePayload is the content of datadir.StoredTimeName, in little-endian order.
type storedTimePayload struct {
	// StoreID exposes the file of a previous store, which an erasure by an earlier release leaves behind.
	StoreID    uint64
	Generation uint64
	UnixMilli  int64
	// HasEarlyTTLs is missing from the file of an earlier release, which ignores it. It then counts as set,
	// because no upgraded node may have seen whether that release had a confirmation.
	HasEarlyTTLs bool
}

// loadStoredTime returns nil if the store has none. The time continues from the transport's creation.
func (s *store) loadStoredTime() (*clock.StoredTime, error) {
	encoded, err := disk.ReadInPlace(s.config.FS, s.node.directory.JoinPath(datadir.StoredTimeName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var payload storedTimePayload
	if _, err := binary.Decode(append(encoded, 1), binary.LittleEndian, &payload); err != nil {
		return nil, fmt.Errorf("decode %s: %w", datadir.StoredTimeName, err)
	}
	if payload.StoreID != s.identity.StoreId {
		return nil, nil
	}
	if len(encoded) < binary.Size(payload) {
		s.transport.GetClusterClock().AssumeEarlyTTLs()
	} else {
		s.transport.GetClusterClock().RestoreEarlyTTLs(payload.HasEarlyTTLs)
	}
	return &clock.StoredTime{Generation: payload.Generation, Offset: payload.UnixMilli}, nil
}

func (s *store) saveStoredTime(stored clock.StoredTime) error {
	encoded, err := binary.Append(nil, binary.LittleEndian, storedTimePayload{
		StoreID: s.identity.StoreId, Generation: stored.Generation, UnixMilli: stored.Offset + s.transport.GetElapsedMilli(),
		HasEarlyTTLs: s.transport.GetClusterClock().MayHaveEarlyTTLs(),
	})
	if err != nil {
		return err
	}
	return disk.WriteInPlace(s.config.FS, s.node.directory.JoinPath(datadir.StoredTimeName), encoded)
}

// keepStoredTime loads the stored time, and saves it periodically and after each step. It must precede the
// transport's start. No error stops the store, because the other nodes store the same time.
func (s *store) keepStoredTime() {
	loaded, err := s.loadStoredTime()
	if err != nil {
		s.logger.Warn("cannot read the stored cluster time", "error", err)
	}
	clusterClock := s.transport.GetClusterClock()
	saveRequests := clusterClock.RequireSaves(loaded)
	s.updateClockNodes()
	s.startJob(func() {
		warnings := rate.Sometimes{Interval: time.Minute}
		for {
			select {
			case <-s.ctx.Done():
				return
			case <-saveRequests:
			case <-time.After(storedTimeInterval):
			}
			s.updateClockNodes()
			stored, isKnown := clusterClock.GetStoredTime()
			// The previous release's file stays until the start has decided its time.
			if !isKnown || clusterClock.IsEarlyTTLsAssumed() {
				continue
			}
			if err := s.saveStoredTime(stored); err != nil {
				warnings.Do(func() { s.logger.Warn("cannot store cluster time", "error", err) })
			}
			clusterClock.ConfirmSave(stored)
		}
	})
}
