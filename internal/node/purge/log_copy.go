package purge

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// logCopies has the entries that new replicas have copied from other nodes, with values that were erased before the copy.
// A round would count from the copy, so the log is purged when the source of the copy purges its own.
//
// It is not stored: after a restart the intervals count from that, and a round lists each new replica.
type logCopies struct {
	mutex   sync.Mutex
	byShard map[uint32]*logCopy
}

type logCopy struct {
	dueTime time.Time
	// sequence is 0 until the log has rolled over after the copy. Only Run uses it.
	sequence uint64
}

// ScheduleLogPurge purges at dueTime what the log has now, which includes a copy of the entries of shard. It does not block.
func (p *Purger) ScheduleLogPurge(shard uint32, dueTime time.Time) {
	p.copies.mutex.Lock()
	defer p.copies.mutex.Unlock()
	if p.copies.byShard == nil {
		p.copies.byShard = map[uint32]*logCopy{}
	} else if previous, found := p.copies.byShard[shard]; found && previous.dueTime.Before(dueTime) {
		dueTime = previous.dueTime
	}
	p.copies.byShard[shard] = &logCopy{dueTime: dueTime}
}

// GetLogPurgeTime returns when this node next purges the erased values of shard from its log, or the zero time if it has none.
// position is the current one of the shard.
func (p *Purger) GetLogPurgeTime(shard uint32, position Position) (dueTime time.Time) {
	var current progress
	if published := p.publishedProgress.Load(); published != nil {
		current = *published
	}
	now := time.Now()
	roundEnd := now
	if len(current.Pending) > 0 {
		elapsed := time.Duration(p.Clock.GetUnixMilli()-current.StartTimeMs) * time.Millisecond
		roundEnd = now.Add(p.Interval - max(elapsed, 0))
	}
	if due, found := current.Due[shard]; found && p.Host.CheckLogPurged(shard, due.LogSequence) != nil {
		dueTime = now
	} else if _, found := current.Pending[shard]; found {
		dueTime = roundEnd
	} else if !current.isPurged(shard, position) {
		dueTime = roundEnd.Add(p.Interval)
	}
	p.copies.mutex.Lock()
	defer p.copies.mutex.Unlock()
	if copied, found := p.copies.byShard[shard]; found && (dueTime.IsZero() || copied.dueTime.Before(dueTime)) {
		return copied.dueTime
	}
	return dueTime
}

// advanceCopies forgets the purged copies, and rolls the log over after the new ones. It returns the highest sequence that is due, or 0.
func (p *Purger) advanceCopies(ctx context.Context) (dueSequence uint64, err error) {
	var added []*logCopy
	p.copies.mutex.Lock()
	for shard, copied := range p.copies.byShard {
		switch log := p.logTask; {
		case copied.sequence == 0:
			added = append(added, copied)
		case log != nil && log.isDone() && log.err == nil && log.due.LogSequence >= copied.sequence:
			delete(p.copies.byShard, shard)
		case !time.Now().Before(copied.dueTime):
			dueSequence = max(dueSequence, copied.sequence)
		}
	}
	p.copies.mutex.Unlock()
	if len(added) == 0 {
		return dueSequence, nil
	}
	sequence, err := p.Host.RollOverLog(ctx)
	if err != nil {
		return dueSequence, fmt.Errorf("start new log files after a copy: %w", err)
	}
	for _, copied := range added {
		copied.sequence = sequence
	}
	return dueSequence, nil
}
