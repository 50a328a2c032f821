package nodev1

// GetWallClockAheadMs returns the node's wall clock minus cluster time, or 0 if that is unknown.
func (s *NodeStatus) GetWallClockAheadMs() int64 {
	if s.GetClusterTimeMs() == 0 {
		return 0
	}
	return s.WallClockMs - int64(s.ClusterTimeMs)
}
