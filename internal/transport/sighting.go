package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/logstore"
	"github.com/dorellpay/onelog/internal/wire"
)

// A node can return to an earlier store, so a peer has one sighting for each store
// that may still serve. A start with an empty directory then erases no evidence of a rollback.

// sighting is a durable log position of a peer's store.
type sighting struct {
	storeID  uint64
	position logstore.Position
}

// OldDiskProof is a peer's sighting of this store that the log does not contain.
type OldDiskProof struct {
	NodeID  uint32
	StoreID uint64
	// BootID is that of the position.
	BootID uint64
	// IsAnswer is set if this node has dialed, so the peer's log contains the sighting that it was presented.
	IsAnswer bool
	Err      error
}

// getAnnouncedOffset returns the log offset for a frame. It runs after the messages were encoded,
// so it covers all that they acknowledge.
//
// Until every peer was tried, the disk may be an old copy. Its boot would make the real disk look
// old to a peer that is no witness, so heartbeats and pings carry the offset 0, which is not recorded.
func (t *Transport) getAnnouncedOffset(messages []byte) uint64 {
	if !t.isPositionAnnounced.Load() && (len(messages) == 0 || wire.IsPingOrPong(messages)) {
		return 0
	}
	return t.config.Log.GetPosition().Offset
}

// FindSighting returns the latest position that a store of the peer has announced.
func (p *Peer) FindSighting(storeID uint64) (position logstore.Position, found bool) {
	seen := p.findSighting(storeID)
	return seen.position, seen.storeID != 0
}

// findSighting returns the zero value for a store that has announced no position.
func (p *Peer) findSighting(storeID uint64) sighting {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.sightings, func(seen sighting) bool { return seen.storeID == storeID }); index >= 0 {
		return p.sightings[index]
	}
	return sighting{}
}

// chooseSighting returns the sighting of the store that last answered, or else the latest one. A called
// node takes the zero value as proof that the caller has no sighting of it.
func (p *Peer) chooseSighting() sighting {
	seen := p.findSighting(p.registeredStoreID.Load())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if seen.storeID == 0 && len(p.sightings) > 0 {
		return p.sightings[len(p.sightings)-1]
	}
	return seen
}

// recordSighting requires the mutex.
func (p *Peer) recordSighting(seen sighting) {
	last := len(p.sightings) - 1
	if last < 0 || p.sightings[last].position.BootID != seen.position.BootID {
		p.sightings = slices.DeleteFunc(p.sightings, func(other sighting) bool {
			return other.storeID == seen.storeID || !p.transport.config.HasStore(p.nodeID, other.storeID)
		})
		p.sightings = append(p.sightings, seen)
	} else if seen.position.Offset > p.sightings[last].position.Offset {
		p.sightings[last] = seen
	}
}

func (t *Transport) loadSightings() error {
	decoder := wire.NewDecoder(t.persistedSightings)
	for decoder.Len() > 0 {
		peer := t.GetPeer(uint32(decoder.ReadUvarint()))
		seen := sighting{storeID: decoder.ReadUint64(), position: logstore.Position{
			BootNumber: decoder.ReadUvarint(), BootID: decoder.ReadUint64(), Offset: decoder.ReadUvarint(),
		}}
		peer.sightings = append(peer.sightings, seen)
		peer.registeredStoreID.Store(seen.storeID)
	}
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("decode peer positions: %w: %w", err, disk.ErrCorrupt)
	}
	return nil
}

// persistSightings writes each peer's latest sighting last, because earlier releases keep only that one.
func (t *Transport) persistSightings() {
	t.sightingsMutex.Lock()
	defer t.sightingsMutex.Unlock()
	var state []byte
	for _, peer := range t.ListPeers() {
		peer.mutex.Lock()
		for _, seen := range peer.sightings {
			state = binary.AppendUvarint(state, uint64(peer.nodeID))
			state = binary.LittleEndian.AppendUint64(state, seen.storeID)
			state = binary.AppendUvarint(state, seen.position.BootNumber)
			state = binary.LittleEndian.AppendUint64(state, seen.position.BootID)
			state = binary.AppendUvarint(state, seen.position.Offset)
		}
		peer.mutex.Unlock()
	}
	if !bytes.Equal(state, t.persistedSightings) {
		t.persistedSightings = state
		t.config.Log.SetNodeState(state)
	}
}
