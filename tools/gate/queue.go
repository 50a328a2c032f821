//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// realTimeHeadroom is the ratio of the cores that a real-time job reserves to those that it uses on average.
const realTimeHeadroom = 1.5

var errPrerequisiteFailed = errors.New("not run, because a prerequisite failed")

// resources is a capacity, or a job's reservation.
type resources struct{ cores, memoryMiB float64 }

// entry is a job that waits or runs.
type entry struct {
	*job
	seconds     float64
	reservation resources
}

// queue runs jobs in parallel: the urgent ones first, and otherwise the longest first.
//
// Invariants:
//   - The reservations of the running jobs sum to at most capacity. No reservation exceeds it, so each job can start.
//   - No job overtakes one that waits only for resources, so small jobs cannot starve a large one.
//   - Each job is reported exactly once, unless the context ends.
type queue struct {
	capacity     resources
	costs        costTable
	runJob       func(context.Context, *job) result
	reportResult func(result)

	waiting []entry
	running map[*job]resources
	// errors has the finished jobs, with nil for those that succeeded.
	errors map[*job]error
}

func (q *queue) addJobs(jobs []*job) {
	for _, current := range jobs {
		expected := q.costs.estimateCost(current)
		cores := expected.coreSeconds / max(expected.seconds, 1)
		if current.isRealTime {
			cores *= realTimeHeadroom
		}
		q.waiting = append(q.waiting, entry{current, expected.seconds, resources{
			cores:     min(max(cores, current.minCores), q.capacity.cores),
			memoryMiB: min(expected.memoryMiB, q.capacity.memoryMiB),
		}})
	}
	slices.SortStableFunc(q.waiting, func(a, b entry) int {
		switch {
		case a.isUrgent == b.isUrgent:
			return cmp.Compare(b.seconds, a.seconds)
		case a.isUrgent:
			return -1
		}
		return 1
	})
}

func (q *queue) hasRoomFor(reservation resources) bool {
	for _, other := range q.running {
		reservation.cores += other.cores
		reservation.memoryMiB += other.memoryMiB
	}
	return reservation.cores <= q.capacity.cores && reservation.memoryMiB <= q.capacity.memoryMiB
}

func (q *queue) isBlocked(current entry) bool {
	return slices.ContainsFunc(current.prerequisites, func(prerequisite *job) bool {
		_, isFinished := q.errors[prerequisite]
		return !isFinished
	})
}

// startJobs starts jobs until the next one does not fit.
func (q *queue) startJobs(ctx context.Context, results chan<- result) {
	for ctx.Err() == nil {
		index := slices.IndexFunc(q.waiting, func(current entry) bool { return !q.isBlocked(current) })
		if index < 0 || !q.hasRoomFor(q.waiting[index].reservation) {
			return
		}
		next := q.waiting[index]
		q.waiting = slices.Delete(q.waiting, index, index+1)
		if slices.ContainsFunc(next.prerequisites, func(prerequisite *job) bool { return q.errors[prerequisite] != nil }) {
			q.finishJob(result{job: next.job, err: errPrerequisiteFailed})
			continue
		}
		q.running[next.job] = next.reservation
		go func() { results <- q.runJob(ctx, next.job) }()
	}
}

func (q *queue) finishJob(outcome result) {
	if outcome.err == nil && outcome.job.handleOutput != nil {
		var successors []*job
		successors, outcome.err = outcome.job.handleOutput(outcome.output)
		q.addJobs(successors)
	}
	q.errors[outcome.job] = outcome.err
	q.reportResult(outcome)
}

// runJobs runs jobs and their successors. It returns an error unless it has reported all of them.
func (q *queue) runJobs(ctx context.Context, jobs []*job) error {
	q.running, q.errors = map[*job]resources{}, map[*job]error{}
	q.addJobs(jobs)
	results := make(chan result)
	for q.startJobs(ctx, results); len(q.running) > 0; q.startJobs(ctx, results) {
		outcome := <-results
		delete(q.running, outcome.job)
		if ctx.Err() == nil {
			q.finishJob(outcome)
		}
	}
	if ctx.Err() == nil && len(q.waiting) > 0 {
		return errors.New("a prerequisite of " + q.waiting[0].getKey() + " is not in the queue")
	}
	return context.Cause(ctx)
}
