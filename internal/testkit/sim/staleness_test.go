package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const maxStaleAge = 10 * time.Second

// The faults outlast the bound, so the history check also covers the workload's stale reads.
func TestStaleRead_MissesNoWriteOlderThanTheBound(t *testing.T) {
	const faultTime = maxStaleAge + 4*time.Second
	for name, injectFault := range map[string]func(s *simulation, leader, follower *simNode){
		"minority with the leader":  func(s *simulation, leader, follower *simNode) { s.isolateNodes(leader, follower) },
		"follower with stalled log": func(_ *simulation, _, follower *simNode) { follower.stallDisk(faultTime, isLogFile) },
		"removed follower": func(s *simulation, _, follower *simNode) {
			s.isolateNodes(follower)
			s.requireRemoval(testedShard, follower)
			s.healNetwork()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOptions(), func(s *simulation, leader *simNode, followers []*simNode) {
				key := []byte("{" + string(s.getKey(testedShard, "token")) + "}")
				reads := []*onelogv1.Request{newGet(key, stale), {Scan: &onelogv1.ScanRequest{Prefix: key, Consistency: stale}}}
				s.applyRequest(newPut(key, "old"))
				time.Sleep(time.Second)
				require.Equal(s.t, "old", string(s.applyOnAny(reads[0], followers[0]).Results[0].Value))
				endTime := time.Now().Add(faultTime)
				injectFault(s, leader, followers[0])
				s.applyOnAny(newPut(key, "new"), s.nodes...)
				time.Sleep(maxStaleAge)
				for _, machine := range s.nodes {
					for _, read := range reads {
						response := machine.sendRequest(read, time.Second)
						if response.Outcome != outcomeNotApplied || machine != leader && machine != followers[0] {
							require.Equal(s.t, outcomeApplied, response.Outcome, "%s: %v", machine.host, response)
							require.Equal(s.t, "new", string(response.Results[0].Value), machine.host)
						}
					}
				}
				require.Equal(s.t, "new", string(s.applyRequest(reads[0]).Results[0].Value))
				time.Sleep(time.Until(endTime))
			})
		})
	}
}
