package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/wire"
)

const (
	// A lead is stored again when it has risen by more than the rounding of two clocks.
	maxLeadRiseMs = 1
	// A lead that is too high only makes a start earlier, so it does not follow the delay of every sample.
	maxLeadFallMs = 100
)

// clockLead is a peer's steady clock minus this node's. A node that has lost its steady clock in a
// reboot derives it from the stored leads, because the peers that still run may be those that are ahead.
type clockLead struct {
	leadMs int64
	// bootID identifies the peer's process that was measured. It is 0 if this node's clock may have changed since.
	bootID uint64
}

func (l *clockLead) addSample(leadMs int64, bootID uint64) {
	if bootID != l.bootID {
		*l = clockLead{bootID: bootID}
	}
	if clock.IsAgreement(leadMs, 0) && (leadMs > l.leadMs+maxLeadRiseMs || leadMs < l.leadMs-maxLeadFallMs) {
		l.leadMs = leadMs
	}
}

// getFormerOffset returns this node's former steady clock, given that of the peer's process bootID.
//
// A peer that has restarted may have lost its lead, and delay can imitate a negative one.
// Those count only as far as the wall clock confirms them, so the result is never earlier
// than all of these: a clock that this node has had, peerOffset and wall.
func (l *clockLead) getFormerOffset(peerOffset int64, bootID uint64, wall int64) int64 {
	former := peerOffset - l.leadMs
	if l.leadMs > 0 && bootID == l.bootID {
		return former
	}
	if !clock.IsAgreement(wall, former) {
		return peerOffset
	}
	earlier, later := min(former, peerOffset), max(former, peerOffset)
	return max(earlier, min(wall, later))
}

// EncodeClockLeads returns the leads of the known nodes. It is empty while no clock differs measurably.
func (t *Transport) EncodeClockLeads() (encoded []byte) {
	for _, peer := range t.ListPeers() {
		peer.mutex.Lock()
		lead := peer.clockLead
		peer.mutex.Unlock()
		if lead.leadMs != 0 && t.config.ResolveAddress(peer.nodeID) != "" {
			if len(encoded) == 0 {
				encoded = binary.AppendUvarint(encoded, t.config.Log.GetPosition().BootNumber)
			}
			encoded = binary.AppendUvarint(encoded, uint64(peer.nodeID))
			encoded = binary.LittleEndian.AppendUint64(encoded, uint64(lead.leadMs))
			encoded = binary.LittleEndian.AppendUint64(encoded, lead.bootID)
		}
	}
	return encoded
}

// RenewClockLeads returns encoded as the leads of boot bootNumber, or nil unless the preceding boot has stored them.
func RenewClockLeads(encoded []byte, bootNumber uint64) []byte {
	storedBootNumber, size := binary.Uvarint(encoded)
	if size <= 0 || storedBootNumber+1 != bootNumber {
		return nil
	}
	return append(binary.AppendUvarint(nil, bootNumber), encoded[size:]...)
}

// LoadClockLeads takes a result of EncodeClockLeads. It must precede Start.
func (t *Transport) LoadClockLeads(encoded []byte) error {
	decoder := wire.NewDecoder(encoded)
	// An earlier release may have run since, which steps its clock and keeps no leads.
	isCurrent := decoder.Len() > 0 && t.config.Log.GetPosition().BootNumber-decoder.ReadUvarint() <= 1
	for decoder.Len() > 0 {
		nodeID, lead := uint32(decoder.ReadUvarint()), clockLead{leadMs: int64(decoder.ReadUint64()), bootID: decoder.ReadUint64()}
		if err := decoder.Err(); err != nil {
			return fmt.Errorf("decode clock leads: %w", err)
		}
		if !isCurrent {
			lead.bootID = 0
		}
		peer := t.GetPeer(nodeID)
		peer.mutex.Lock()
		peer.clockLead = lead
		peer.mutex.Unlock()
	}
	return nil
}

// MarkTimeSource notes that the peer is connected only during this node's start, so its lead is not current.
func (p *Peer) MarkTimeSource() { p.isTimeSource.Store(true) }
