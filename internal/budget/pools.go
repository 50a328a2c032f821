package budget

import (
	"sync"
	"time"
)

const (
	// TransferUnit is the number of bytes that count as progress.
	TransferUnit = 256 << 10
	// StallTimeout is the time without progress after which a connection is stalled.
	StallTimeout = stallTickCount * stallTickInterval
	// That time is counted in ticks, so that a pause of this process counts as one tick against its clients.
	stallTickCount, stallTickInterval = 8, 250 * time.Millisecond

	// One complete message shows that a client sends. To show that it reads, its results must exceed
	// the kernel's send buffer of 4 MiB. Each is charged at twice its size, as a reservation and as a response.
	inputProbationSize   = 1
	resultsProbationSize = 32 << 20
)

// Pools has a budget for each stage of a request. A request may wait for a stage
// while it holds bytes of earlier ones, and never the reverse, so no wait is circular.
type Pools struct {
	// Input is for messages that are being received.
	Input *Budget
	// Requests is for decoded requests and their small responses.
	Requests *Budget
	// Results is for the records that requests read, and for large responses.
	Results *Budget
}

// NewPools takes about a seventh of a process's memoryBudget, and at least 80 MiB.
func NewPools(memoryBudget int64) Pools {
	return Pools{
		Input:    &Budget{limit: max(memoryBudget/64, 16<<20), probationSize: inputProbationSize},
		Requests: New(max(memoryBudget/16, 32<<20)),
		Results:  &Budget{limit: max(memoryBudget/16, 32<<20), probationSize: resultsProbationSize},
	}
}

// NewFraction returns separate pools with 1/divisor of the limits.
func (p Pools) NewFraction(divisor int64) Pools {
	divide := func(b *Budget) *Budget { return &Budget{limit: b.limit / divisor, probationSize: b.probationSize} }
	return Pools{Input: divide(p.Input), Requests: divide(p.Requests), Results: divide(p.Results)}
}

// GetUsage returns the bytes that all stages hold.
func (p Pools) GetUsage() int64 {
	return p.Input.GetUsage() + p.Requests.GetUsage() + p.Results.GetUsage()
}

// Connection has the accounts of one client connection.
type Connection struct {
	Input, Requests, Results *Account
}

// NewConnection returns empty accounts.
func (p Pools) NewConnection() Connection {
	return Connection{Input: p.Input.NewAccount(), Requests: p.Requests.NewAccount(), Results: p.Results.NewAccount()}
}

// IsStarvingOthers reports whether another connection waits for bytes that this
// one holds. A stalled connection must be closed then.
func (c Connection) IsStarvingOthers() bool {
	return c.Input.IsStarvingOthers() || c.Requests.IsStarvingOthers() || c.Results.IsStarvingOthers()
}

// StallTimer watches one direction of a connection or stream, while the node waits
// for the client to send or to read.
type StallTimer struct {
	Connection Connection
	// IsBlockingOthers is nil, or reports whether others wait for something else that the connection holds.
	IsBlockingOthers func() bool
	// OnStall must close the connection. It runs on a goroutine of its own.
	OnStall func()

	mutex   sync.Mutex
	timer   *time.Timer
	isArmed bool
	// tickCount counts the ticks since Restart.
	tickCount int
}

// Restart begins a transfer, or records TransferUnit bytes of progress.
func (t *StallTimer) Restart() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isArmed, t.tickCount = true, 0; t.timer == nil {
		t.timer = time.AfterFunc(stallTickInterval, t.checkStall)
	} else {
		t.timer.Reset(stallTickInterval)
	}
}

// Stop ends a transfer.
func (t *StallTimer) Stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isArmed {
		t.isArmed = false
		t.timer.Stop()
	}
}

func (t *StallTimer) checkStall() {
	t.mutex.Lock()
	t.tickCount++
	mustClose := t.isArmed && t.tickCount%stallTickCount == 0 && (t.Connection.IsStarvingOthers() || t.IsBlockingOthers != nil && t.IsBlockingOthers())
	if t.isArmed && !mustClose {
		t.timer.Reset(stallTickInterval)
	}
	t.mutex.Unlock()
	if mustClose {
		t.OnStall()
	}
}
