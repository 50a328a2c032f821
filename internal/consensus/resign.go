package consensus

// Resign ends the leadership without a transfer, for a leader that cannot bring a follower up to date.
func (g *Group) Resign() {
	if g.leader != nil {
		g.stepDown()
		g.scheduleCampaign()
	}
}
