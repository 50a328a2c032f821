package shard

// resumeBulkWrites runs on each tick of a leader, and starts the writes that have waited for its slowest replica. It refuses
// those that have waited for half of their timeout, because a refusal is definite and a timeout at the client is not.
func (s *Shard) resumeBulkWrites() (busy bool) {
	delayed, now := &s.leader.delayedBulkWrites, s.host.GetElapsedMilli()
	busy = delayed.GetCount() > 0
	for range delayed.GetCount() {
		if task := delayed.Pop(); task.TimeoutMs != 0 && now-task.ArrivedAt > int64(task.TimeoutMs/2) {
			s.refuseThrottled(task)
		} else {
			s.startTask(task)
		}
	}
	return busy
}
