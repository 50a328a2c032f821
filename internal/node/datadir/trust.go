package datadir

import (
	"encoding/binary"
	"slices"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

const storeIDSize = 8

// WriteTrust records that an operator has trusted the store while it was connected to witnessStoreIDs.
func (d Directory) WriteTrust(witnessStoreIDs []uint64) error {
	var payload []byte
	for _, storeID := range witnessStoreIDs {
		payload = binary.LittleEndian.AppendUint64(payload, storeID)
	}
	return d.writeFile(trustName, payload)
}

// WasTrustedWithout reports whether the store was last trusted without a connection to peerStoreID.
func (d Directory) WasTrustedWithout(peerStoreID uint64) bool {
	payload, err := disk.ReadFile(d.fs, d.JoinPath(trustName), fileFormatVersion)
	for encoded := range slices.Chunk(payload, storeIDSize) {
		if len(encoded) == storeIDSize && binary.LittleEndian.Uint64(encoded) == peerStoreID {
			return false
		}
	}
	return err == nil
}
