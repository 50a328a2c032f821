package consensus

import "time"

// An entry cannot commit before the streams to its eager followers have sent it. So the leader's own
// write may wait for the last of those batches, which saves syncs and costs no latency.
// No choice here affects safety. See journal/log-bytes.md.

// submission describes the leader's entries that the worker has not submitted to its log.
type submission struct {
	// number starts at 1, because 0 marks a batch for which no entry waits.
	number       uint64
	waitingCount int
	// isDue is set once an entry's batch has left, or will not leave soon.
	isDue bool
}

// CanDelaySubmission follows SealBatches. It reports whether all heldCount responses
// that wait for the next submission are those of entries that wait for a batch.
func (s *StreamSet) CanDelaySubmission(heldCount int) bool {
	return heldCount > 0 && heldCount == s.submission.waitingCount && !s.submission.isDue
}

// RecordSubmission follows each submission of the worker's appends.
func (s *StreamSet) RecordSubmission() { s.submission = submission{number: s.submission.number + 1} }

// predictSealTime returns when the open batch will probably leave.
func (s *Stream) predictSealTime() time.Duration {
	if s.batches.GetCount() == 0 {
		return 0
	}
	return s.sealTime + min(s.roundTrip, batchInterval)
}

// awaitBatch lets the write of the last entry wait for the open batch, which holds it.
func (s *Stream) awaitBatch() {
	s.open.submissionNumber = s.set.submission.number
	s.set.submission.waitingCount++
}

func (s *Stream) releaseSubmission() {
	if s.open.submissionNumber == s.set.submission.number {
		s.set.submission.isDue = true
	}
}
