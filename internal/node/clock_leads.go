package node

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/node/datadir"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/transport"
)

const clockLeadsInterval = 500 * time.Millisecond

// renewClockLeads must precede the log's record of boot bootNumber. Otherwise a start that ends
// early would look like a run of an earlier release, which invalidates the leads.
// It creates the file even without leads, so that a disk that fills later can store them.
func (s *store) renewClockLeads(bootNumber uint64) (err error) {
	s.storedClockLeads, err = disk.ReadInPlace(s.config.FS, s.node.directory.JoinPath(datadir.ClockLeadsName))
	switch {
	case errors.Is(err, disk.ErrCorrupt), errors.Is(err, syscall.EIO):
		s.logger.Warn("cannot read the leads of the peers' clocks", "error", err)
		fallthrough
	case errors.Is(err, os.ErrNotExist):
		return disk.IgnoreFullDisk(s.storeClockLeads(nil))
	case err != nil:
		return err
	}
	if renewed := transport.RenewClockLeads(s.storedClockLeads, bootNumber); renewed != nil {
		return s.storeClockLeads(renewed)
	}
	return nil
}

func (s *store) storeClockLeads(leads []byte) error {
	if err := disk.WriteInPlace(s.config.FS, s.node.directory.JoinPath(datadir.ClockLeadsName), leads); err != nil {
		return fmt.Errorf("store the leads of the peers' clocks: %w", err)
	}
	s.storedClockLeads = leads
	return nil
}

// keepClockLeads loads the leads of the peers' clocks, and stores each change. It must precede the transport's start.
// A failing disk stops the store, whose clock would otherwise drift from the stored leads.
func (s *store) keepClockLeads() {
	if err := s.transport.LoadClockLeads(s.storedClockLeads); err != nil {
		s.logger.Warn("cannot read the leads of the peers' clocks", "error", err)
	}
	s.startJob(func() {
		warnings := rate.Sometimes{Interval: time.Minute}
		for clock.Sleep(s.ctx, clockLeadsInterval) == nil {
			leads := s.transport.EncodeClockLeads()
			if bytes.Equal(leads, s.storedClockLeads) {
				continue
			}
			if err := s.storeClockLeads(leads); errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) {
				s.fail(err)
			} else if err != nil {
				warnings.Do(func() { s.logger.Warn("cannot store the leads of the peers' clocks", "error", err) })
			}
		}
	})
}
