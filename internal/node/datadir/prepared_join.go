package datadir

import (
	"errors"
	"os"

	"github.com/dorellpay/onelog/internal/storage/disk"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// WritePreparedJoin keeps request, and with it the store ID, until the store first runs.
func (d Directory) WritePreparedJoin(request *nodev1.JoinRequest) error {
	return d.writeMessage(preparedJoinName, request)
}

// LoadPreparedJoin returns nil if there is no intact request. A new store ID is always safe.
func (d Directory) LoadPreparedJoin() (*nodev1.JoinRequest, error) {
	request := &nodev1.JoinRequest{}
	if err := d.readMessage(preparedJoinName, request); errors.Is(err, os.ErrNotExist) || errors.Is(err, disk.ErrCorrupt) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return request, nil
}

// DiscardPreparedJoin must precede the first run of a store, so that its ID is never used again.
func (d Directory) DiscardPreparedJoin() error {
	if found, err := d.hasFile(preparedJoinName); err != nil || !found {
		return err
	}
	return d.removeFiles(preparedJoinName)
}
