package node

import (
	"bytes"
	"errors"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/transport"
)

const clockLeadsInterval = 500 * time.Millisecond

// renewClockLeads must precede the log's record of boot bootNumber. Otherwise a start that ends
// early would look like a run of an earlier release, which invalidates the leads.
func (s *store) renewClockLeads(bootNumber uint64) {
	directory := s.node.directory
	stored, err := disk.ReadFile(directory.fs, directory.joinPath(clockLeadsName), fileFormatVersion)
	if err != nil {
		return // keepClockLeads reports it.
	}
	if renewed := transport.RenewClockLeads(stored, bootNumber); renewed != nil {
		if err := directory.writeFile(clockLeadsName, renewed); err != nil {
			s.logger.Warn("cannot store the leads of the peers' clocks", "error", err)
		}
	}
}

// keepClockLeads loads the leads of the peers' clocks, and stores each change. It must precede the transport's start.
// The store runs without the file, whose leads matter only if the clocks differ.
func (s *store) keepClockLeads() {
	directory := s.node.directory
	stored, err := disk.ReadFile(directory.fs, directory.joinPath(clockLeadsName), fileFormatVersion)
	if err == nil {
		err = s.transport.LoadClockLeads(stored)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.logger.Warn("cannot read the leads of the peers' clocks", "error", err)
	}
	s.startJob(func() {
		warnings := rate.Sometimes{Interval: time.Minute}
		for clock.Sleep(s.ctx, clockLeadsInterval) == nil {
			leads := s.transport.EncodeClockLeads()
			if bytes.Equal(leads, stored) {
				continue
			}
			if err := directory.writeFile(clockLeadsName, leads); err != nil {
				warnings.Do(func() { s.logger.Warn("cannot store the leads of the peers' clocks", "error", err) })
			} else {
				stored = leads
			}
		}
	})
}
