package datadir

import (
	"encoding/binary"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

const storeIDSize = 8

// WriteTrust records that an operator has trusted the store, and which stores it has been connected to since.
func (d Directory) WriteTrust(witnessStoreIDs []uint64) error {
	var payload []byte
	for _, storeID := range witnessStoreIDs {
		payload = binary.LittleEndian.AppendUint64(payload, storeID)
	}
	return d.writeFile(trustName, payload)
}

// ReadTrust returns the store IDs of WriteTrust, or os.ErrNotExist if the store was never trusted.
func (d Directory) ReadTrust() (witnessStoreIDs []uint64, _ error) {
	payload, err := disk.ReadFile(d.fs, d.JoinPath(trustName), fileFormatVersion)
	for ; len(payload) >= storeIDSize; payload = payload[storeIDSize:] {
		witnessStoreIDs = append(witnessStoreIDs, binary.LittleEndian.Uint64(payload))
	}
	return witnessStoreIDs, err
}
