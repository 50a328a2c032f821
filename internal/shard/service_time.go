package shard

// maxTickGapMs exceeds the interval between the ticks of an idle worker. A longer gap is a pause.
const maxTickGapMs = 1250

// serviceClock is the kv.Host of one term. It measures the time in which the leader could answer the repeat of a write.
// A follower cannot tell that, so a new leader continues from the last entry, which only keeps records longer.
type serviceClock struct {
	Host
	// servedMs is the clock's value at the monotonic time tickedAt.
	servedMs, tickedAt int64
	isRunning          bool
}

// GetServiceMilli implements kv.Host.
func (c *serviceClock) GetServiceMilli() int64 {
	if !c.isRunning {
		return c.servedMs
	}
	return c.servedMs + min(c.GetElapsedMilli()-c.tickedAt, maxTickGapMs)
}

func (s *Shard) tickServiceClock() {
	c := &s.leader.serviceClock
	c.servedMs, c.tickedAt, c.isRunning = c.GetServiceMilli(), c.GetElapsedMilli(), s.canAnswerRepeats()
}

func (s *Shard) canAnswerRepeats() bool {
	// A restored cluster takes no traffic until all of its shards are installed.
	awaitsRestore := s.writeCount+s.stepCount == 0 && s.host.MayBeRestoring()
	return s.HasLiveMajority() && !s.LacksWriteQuorum() && !s.leader.isStalled() && !s.mustWait() && !awaitsRestore
}
