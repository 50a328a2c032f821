package txn

import (
	"slices"

	"github.com/dorellpay/onelog/internal/fifo"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/txn/attempts"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// forgetDelayTicks is how long a finished decision waits for an entry that the shard proposes anyway.
const forgetDelayTicks = 20

// decision is a commit that some participant may not have logged, or a decline whose entry is not applied.
type decision struct {
	attemptID uint64
	parts     []*nodev1.Decision_Part
	// entryNumber is valid until isApplied.
	entryNumber uint64
	isApplied   bool
	// isDecline marks a decision that is not logged, and whose parts abort.
	isDecline bool
	// pendingCount counts the parts whose commit is not acknowledged.
	pendingCount int

	// These back parts, so that a transfer needs one allocation.
	inlinePointers [1]*nodev1.Decision_Part
	inlinePart     nodev1.Decision_Part
}

func (d *decision) listsIntent(query *onelogv1.Step) bool {
	return slices.ContainsFunc(d.parts, func(p *nodev1.Decision_Part) bool { return p.NamesIntent(query.SenderSlot, query.IntentId) })
}

// commit is the message for one part of a decision.
type commit struct {
	decision *decision
	part     *nodev1.Decision_Part
}

// decisionTable is the part of a Coordinator that completes commits.
type decisionTable struct {
	decisions attempts.Table[*decision]
	// proposed is ordered by entry number.
	proposed fifo.Queue[*decision]
	// failed are sent again at the next tick.
	failed []commit
	// finished has the attempt IDs of the decisions that the log may forget, since finishedTicks.
	finished      []uint64
	finishedTicks int
}

func (t *decisionTable) addDecision(added *decision) *decision {
	added.pendingCount = len(added.parts)
	t.decisions.AddValue(added.attemptID, added)
	return added
}

func (t *decisionTable) addProposedDecision(added *decision, entryNumber uint64) {
	added.entryNumber = entryNumber
	t.proposed.Push(t.addDecision(added))
}

// InheritDecision takes over a decision of an earlier term.
func (c *Coordinator) InheritDecision(logged *nodev1.Decision) {
	c.sendCommits(c.addDecision(&decision{attemptID: logged.AttemptId, parts: logged.Parts}))
}

// RetireEntry follows the application of the entry with entryNumber.
func (c *Coordinator) RetireEntry(entryNumber uint64) {
	for c.proposed.GetCount() > 0 && c.proposed.Peek().entryNumber <= entryNumber {
		if applied := c.proposed.Pop(); applied.isDecline {
			c.sendAborts(applied)
		} else {
			c.sendCommits(applied)
		}
	}
}

// sendAborts is not repeated, like abortPart.
func (c *Coordinator) sendAborts(decline *decision) {
	c.decisions.RemoveValue(decline.attemptID)
	for _, part := range decline.parts {
		c.host.SendStep(request.ClassInternal, newStep(request.Abort, uint16(part.Slot), decline.attemptID, part.IntentId), ignoreResponse)
	}
}

func (c *Coordinator) sendCommits(applied *decision) {
	applied.isApplied = true
	for _, part := range applied.parts {
		c.sendCommit(commit{applied, part})
	}
}

func (c *Coordinator) sendCommit(next commit) {
	d := next.decision
	step := newStep(request.Commit, uint16(next.part.Slot), d.attemptID, next.part.IntentId)
	c.host.SendStep(request.ClassInternal, step, func(response *onelogv1.Response) {
		if response.Outcome != request.Applied {
			c.failed = append(c.failed, next)
		} else if d.pendingCount--; d.pendingCount == 0 {
			c.decisions.RemoveValue(d.attemptID)
			c.finished = append(c.finished, d.attemptID)
		}
	})
}

// GetDecisionCount returns the number of decisions, proposed ones included, that some participant may not have logged.
func (c *Coordinator) GetDecisionCount() int { return c.decisions.GetCount() }

// TakeFinished returns the attempt IDs of the decisions that the open entry should forget. The next call of any method may overwrite them.
func (c *Coordinator) TakeFinished() (attemptIDs []uint64) {
	attemptIDs, c.finished, c.finishedTicks = c.finished, c.finished[:0], 0
	return attemptIDs
}

// Tick repeats the commits that have failed. needsEntry asks for an entry, even without a request, that calls TakeFinished.
func (c *Coordinator) Tick() (isBusy, needsEntry bool) {
	failed := c.failed
	c.failed = nil
	for _, next := range failed {
		c.sendCommit(next)
	}
	if len(c.finished) > 0 {
		c.finishedTicks++
	}
	return c.decisions.GetCount()+len(c.finished) > 0, c.finishedTicks > forgetDelayTicks
}
