package logstore

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/dorellpay/onelog/internal/storage/disk"
)

// Defaults for the sizes in Options.
const (
	DefaultSegmentSize  = 32 << 20
	DefaultReplayBudget = 512 << 20
	// DefaultRetentionBudget covers a follower's outage of 10 minutes at 27,800
	// appends and 2,000 syncs per second.
	DefaultRetentionBudget = 6 << 30
)

const (
	minSegmentSize = 4 * disk.BlockSize
	// maxSegmentSize and maxRecordSize keep file offsets within 32 bits.
	maxSegmentSize = 1 << 30
	maxRecordSize  = 1 << 30
)

// Options configures a Store. A size of 0 selects its default.
type Options struct {
	FS        disk.FS
	Directory string
	// Create creates the log if it is missing. Otherwise that is disk.ErrCorrupt.
	Create bool
	// SyncedPosition is the last position that OnSync has seen before this Open, or the zero value.
	// If it is of the log's last boot, it decides the TailLoss.
	SyncedPosition Position
	// SegmentSize is lowered to an eighth of ReplayBudget, because the age of an
	// entry is known only to a segment. A large entry extends its segment.
	SegmentSize int64
	// ReplayBudget bounds the moved files plus the age, in log bytes, of the oldest
	// other unflushed entry. Older entries are moved aside.
	ReplayBudget int64
	// RetentionBudget bounds the size of the log, whose flushed entries serve lagging
	// followers. The log keeps the full segments of the replay budget in any case.
	RetentionBudget int64
	// BufferedWrites writes through the page cache instead of with O_DIRECT;
	// every frame is still synced. It lets ReadEntries find recent entries in
	// memory. It is off because it commits no faster, and its rarely read pages
	// compete with the engine's tables for the page cache. Turn it on for a file
	// system without O_DIRECT. See journal/log-write-path.md.
	BufferedWrites bool
	Logger         *slog.Logger
	// OnBoot runs before Open stores its boot, which is the last of boots. The others have their final offsets.
	// Its error fails Open.
	OnBoot func(boots []Position) error
	// OnDurable runs after each sync. It must not block.
	OnDurable func()
	// OnSync reports the duration of each batch's write and sync, after GetPosition
	// covers the batch and before GetDurableTicket does. It must not block.
	OnSync func(duration time.Duration, payloadBytes int)
	// OnFailure runs once, after an I/O error or an invalid record. No ticket
	// becomes durable afterwards. It must not call Close.
	OnFailure func(error)
}

func (o *Options) applyDefaults() error {
	if o.SegmentSize < 0 || o.SegmentSize > maxSegmentSize || o.ReplayBudget < 0 || o.RetentionBudget < 0 {
		return fmt.Errorf("segment size %d, replay budget %d, retention budget %d: expected no negative size and a segment size of at most %d",
			o.SegmentSize, o.ReplayBudget, o.RetentionBudget, maxSegmentSize)
	}
	o.ReplayBudget = cmp.Or(o.ReplayBudget, DefaultReplayBudget)
	o.RetentionBudget = cmp.Or(o.RetentionBudget, DefaultRetentionBudget)
	o.SegmentSize = alignToBlock(max(minSegmentSize, min(cmp.Or(o.SegmentSize, DefaultSegmentSize), o.ReplayBudget/8)))
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.OnBoot == nil {
		o.OnBoot = func([]Position) error { return nil }
	}
	if o.OnDurable == nil {
		o.OnDurable = func() {}
	}
	if o.OnSync == nil {
		o.OnSync = func(time.Duration, int) {}
	}
	if o.OnFailure == nil {
		o.OnFailure = func(error) {}
	}
	return nil
}
