package consensus

import "go.etcd.io/raft/v3/raftpb"

type testOutcome string

const (
	outcomeApplied testOutcome = "applied"
	outcomeRefused testOutcome = "refused"
	outcomeUnknown testOutcome = "unknown"
)

type testResponse struct {
	outcome testOutcome
	value   string
}

type testRead struct {
	round uint64
	value string
}

// passiveMachine implements the methods of StateMachine that the tests do not need.
type passiveMachine struct{}

func (passiveMachine) FinishApply()                    {}
func (passiveMachine) BeginEpoch(uint64)               {}
func (passiveMachine) PrefetchEntries([]*raftpb.Entry) {}
func (passiveMachine) ResumeWork()                     {}
func (passiveMachine) HandleDeactivation()             {}
func (passiveMachine) BeginLeadership()                {}
func (passiveMachine) BeginProposals()                 {}
func (passiveMachine) FlushProposal()                  {}
func (passiveMachine) NeedsReadIndex() bool            { return false }
func (passiveMachine) RecordReadIndexRequest(uint64)   {}
func (passiveMachine) HandleReadIndex(uint64, uint64)  {}

// testRegister is a StateMachine whose state is the data of the last entry.
type testRegister struct {
	passiveMachine
	owner      *Group
	value      string
	writeCount int
	reads      []testRead
	responses  []testResponse
}

func (r *testRegister) submitOperation(value string) {
	switch {
	case !r.owner.IsReadyLeader():
		r.responses = append(r.responses, testResponse{outcome: outcomeRefused})
	case value == "":
		r.reads = append(r.reads, testRead{r.owner.RequestConfirmation(), r.value})
	default:
		r.writeCount++
		r.owner.Propose([]byte(value))
	}
}

func (r *testRegister) ApplyEntry(data []byte) error {
	if r.value = string(data); r.writeCount > 0 {
		r.writeCount--
		r.responses = append(r.responses, testResponse{outcomeApplied, r.value})
	}
	return nil
}

func (r *testRegister) ConfirmRound(round uint64) {
	for ; len(r.reads) > 0 && r.reads[0].round <= round; r.reads = r.reads[1:] {
		r.responses = append(r.responses, testResponse{outcomeApplied, r.reads[0].value})
	}
}

func (r *testRegister) EndLeadership(uint32) {
	for range r.writeCount {
		r.responses = append(r.responses, testResponse{outcome: outcomeUnknown})
	}
	for range r.reads {
		r.responses = append(r.responses, testResponse{outcome: outcomeRefused})
	}
	r.writeCount, r.reads = 0, nil
}
