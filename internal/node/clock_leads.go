package node

import (
	"bytes"
	"errors"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/storage/disk"
)

const clockLeadsInterval = 500 * time.Millisecond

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
