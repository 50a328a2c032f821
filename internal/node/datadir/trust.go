package datadir

import (
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

const witnessSize = 16

// Witness is a peer's store that a trusted store has accepted.
type Witness struct {
	StoreID uint64
	// ExcusedBootID is 0, or the boot in which the peer has seen positions whose loss the operator accepted.
	ExcusedBootID uint64
}

// WriteTrust records that an operator has trusted the store, and which stores it has accepted since.
func (d Directory) WriteTrust(witnesses []Witness) error {
	var payload []byte
	for _, witness := range witnesses {
		payload = binary.LittleEndian.AppendUint64(payload, witness.StoreID)
		payload = binary.LittleEndian.AppendUint64(payload, witness.ExcusedBootID)
	}
	return d.writeFile(trustName, payload)
}

// ReadTrust returns the witnesses of WriteTrust, or os.ErrNotExist if the store was never trusted.
func (d Directory) ReadTrust() (witnesses []Witness, _ error) {
	payload, err := disk.ReadFile(d.fs, d.JoinPath(trustName), fileFormatVersion)
	for ; len(payload) >= witnessSize; payload = payload[witnessSize:] {
		witnesses = append(witnesses, Witness{binary.LittleEndian.Uint64(payload), binary.LittleEndian.Uint64(payload[witnessSize/2:])})
	}
	return witnesses, err
}
