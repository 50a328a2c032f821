package health

import (
	"sync"
	"time"
)

// movingSampleCount is the number of samples in a movingMean.
const movingSampleCount = 5

// durationSum accumulates durations between two samples. It is safe for concurrent use.
type durationSum struct {
	mutex sync.Mutex
	total time.Duration
	count int64
}

func (s *durationSum) addDuration(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total, s.count = s.total+duration, s.count+1
}

// takeMean resets the sum. It returns 0 only if that was empty.
func (s *durationSum) takeMean() (mean time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.count > 0 {
		mean = max(s.total/time.Duration(s.count), 1)
	}
	s.total, s.count = 0, 0
	return mean
}

// movingMean averages the means of the latest samples. One goroutine calls finishSample.
type movingMean struct {
	durationSum
	means [movingSampleCount]time.Duration
	index int
}

// finishSample returns 0 if none of the latest samples had a duration.
func (m *movingMean) finishSample() time.Duration {
	m.means[m.index], m.index = m.takeMean(), (m.index+1)%movingSampleCount
	return computeMean(m.means[:])
}

// computeMean returns the mean of the durations that are not 0, or else 0.
func computeMean(durations []time.Duration) time.Duration {
	var total, count time.Duration
	for _, duration := range durations {
		total, count = total+duration, count+min(duration, 1)
	}
	return total / max(count, 1)
}
