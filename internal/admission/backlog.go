package admission

import (
	"cmp"
	"time"
)

const (
	// maxRequestDelay bounds the effect of one client's wrong clock, and stands for a missing timeout.
	maxRequestDelay = time.Minute
	// stallUpdateCount updates without a result for a shard, but with results for others, mark that shard as stalled.
	// If the other shards have their results in batches, it takes stallGapFactor times the mean gap between those.
	stallUpdateCount, stallGapFactor = 4, 2
	// maxGapUpdateCount bounds the effect of one shard's recovery on that mean.
	maxGapUpdateCount = 40
	// baseLatencyDivisor is the ratio of the elapsed time to the rise of the lowest latency, which so follows a slower disk or network.
	baseLatencyDivisor = 100
	// rateSampleCount is about the number of samples that backlog.servedRate covers.
	rateSampleCount = 4
)

// shardLoad counts a shard's admitted requests without a result.
type shardLoad struct {
	requestCount int32
	// idleUpdateCount counts the updates since the shard last had a result or no request, up to stallGapFactor times maxGapUpdateCount.
	idleUpdateCount uint8
	// isStalled lasts until the shard's next result, or until it has no request.
	isStalled bool
	// hasResult is set from a result until the next update, so that each shard counts once in backlog.gapSum.
	hasResult bool
}

// backlog counts a node's reads, or its writes, wherever they wait: in its sockets, its workers, its log or other shards.
//
// Invariant: activeCount is the sum over the shards that are not stalled, so those cause no refusal for others.
type backlog struct {
	detector detector
	// shards is indexed by shard ID.
	shards                    []shardLoad
	requestCount, activeCount int
	// meanGap is a moving average of idleUpdateCount at a shard's result. gapSum and gapCount are sums since the last update.
	meanGap          float64
	gapSum, gapCount int
	// current is the period since the detector's last sample. readCount and transitDelay are sums since the last update.
	current      period
	readCount    int
	transitDelay time.Duration
	// socketDelay is the mean transit delay of the latest requests.
	socketDelay time.Duration
	// baseLatency is the lowest recent latency, or 0 before the first result.
	baseLatency time.Duration
	// servedRate is a moving average of the results per second.
	servedRate float64
}

func (b *backlog) getDepth() depth { return depth{b.activeCount, b.socketDelay} }

func (b *backlog) getWaitingCount() float64 { return b.getDepth().getCount(b.servedRate) }

// isLate reports whether request has waited long in a socket, or would finish after half of its timeout. The credits bound neither backlog at their start.
func (b *backlog) isLate(request *Request) bool {
	remaining := cmp.Or(request.Timeout, maxRequestDelay)/2 - request.TransitDelay
	return request.TransitDelay > minOverloadDelay || float64(b.activeCount-minBacklogCount) > b.servedRate*remaining.Seconds()
}

func (b *backlog) recordArrival(request *Request) {
	b.readCount++
	b.transitDelay += min(request.TransitDelay, maxRequestDelay)
	b.current.addTimeout(cmp.Or(request.Timeout, maxRequestDelay))
}

func (b *backlog) addRequests(shard uint32, count int) {
	if missingCount := int(shard) + 1 - len(b.shards); missingCount > 0 {
		b.shards = append(b.shards, make([]shardLoad, missingCount)...)
	}
	load := &b.shards[shard]
	if load.requestCount += int32(count); load.requestCount < 0 {
		panic("admission: a result for a shard without an admitted request")
	}
	if b.requestCount += count; !load.isStalled {
		b.activeCount += count
	}
}

// recordResult takes the latency since the admission.
func (b *backlog) recordResult(shard uint32, result Result, latency time.Duration) {
	b.addRequests(shard, -1)
	load := &b.shards[shard]
	switch {
	case result == ResultServed:
		if load.isStalled {
			b.activeCount += int(load.requestCount)
		}
		if !load.hasResult {
			b.gapSum, b.gapCount = b.gapSum+min(int(load.idleUpdateCount), maxGapUpdateCount), b.gapCount+1
		}
		load.idleUpdateCount, load.isStalled, load.hasResult = 0, false, true
		b.current.servedCount++
		b.baseLatency = min(cmp.Or(b.baseLatency, maxRequestDelay), max(latency, 1))
	case result == ResultRefused && !load.isStalled:
		b.current.lostCount++
	}
}

// finishInterval ends an interval of duration. Under credits, the arrivals and the latency are the result of those, and are no samples.
func (b *backlog) finishInterval(duration time.Duration, hasCredits bool) (isOverloaded bool) {
	b.socketDelay = b.transitDelay / time.Duration(max(b.readCount, 1))
	b.readCount, b.transitDelay = 0, 0
	b.current.duration += duration
	b.markStalledShards(b.current.servedCount > 0)
	ended := b.current
	if ended.servedCount == 0 && (b.activeCount > 0 || b.detector.growth.isNewlyAdopted()) && b.socketDelay < queueDelay {
		// The node is stalled, and not too busy. The whole stall becomes one sample.
		return false
	}
	b.servedRate += (float64(ended.servedCount)/ended.duration.Seconds() - b.servedRate) / rateSampleCount
	if b.current = (period{}); hasCredits {
		b.detector.restartGrowth(b.getDepth())
		return false
	}
	isOverloaded = b.detector.addSample(ended, b.getDepth(), b.baseLatency)
	if b.detector.growth.riseCount == 0 && ended.servedCount > 0 {
		b.baseLatency += min(duration, lastingTime) / baseLatencyDivisor
	}
	return isOverloaded
}

// markStalledShards compares each shard with the others. Behind a slow participant all have long gaps, and are a queue.
func (b *backlog) markStalledShards(hasResults bool) {
	if b.gapCount > 0 {
		b.meanGap += (float64(b.gapSum)/float64(b.gapCount) - b.meanGap) / rateSampleCount
	}
	b.activeCount, b.gapSum, b.gapCount = 0, 0, 0
	stalledIdleCount := max(stallUpdateCount, uint8(stallGapFactor*b.meanGap))
	for index := range b.shards {
		load := &b.shards[index]
		if load.hasResult = false; load.requestCount == 0 {
			load.idleUpdateCount, load.isStalled = 0, false
		} else if hasResults {
			load.idleUpdateCount = min(load.idleUpdateCount+1, stallGapFactor*maxGapUpdateCount)
			load.isStalled = load.isStalled || load.idleUpdateCount >= stalledIdleCount
		}
		if !load.isStalled {
			b.activeCount += int(load.requestCount)
		}
	}
}
