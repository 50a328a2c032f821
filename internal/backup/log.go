package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/dorellpay/onelog/internal/cluster"
	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

const (
	logSuffix = ".log"
	// batchTimeout bounds the wait for one batch of entries, after which another replica is read.
	batchTimeout = 3 * time.Second
)

// errLogLost means that a shard needs a new snapshot.
var errLogLost = errors.New("the log after its snapshot is no longer available")

// shardLog is a file with the committed entries that follow a shard's snapshot, as size-prefixed batches.
//
// Its name has the history number and the snapshot's index, which determine those entries. So any intact prefix
// of a file with that name is valid, whichever replica or run it came from, and the file needs no sync.
type shardLog struct {
	directory     Directory
	shardID       uint32
	historyNumber uint64
	snapshotIndex uint64
	// The first sizeBytes of the file hold the entries up to lastIndex.
	lastIndex uint64
	sizeBytes int64
	// isLost is set once the cluster cannot supply the next entry.
	isLost bool
}

func newShardLog(directory Directory, shardID uint32, state *nodev1.AppliedState) *shardLog {
	return &shardLog{
		directory: directory, shardID: shardID, historyNumber: state.Membership.GetHistoryNumber(),
		snapshotIndex: state.Index, lastIndex: state.Index,
	}
}

func (l *shardLog) getPath() string {
	return l.directory.FS.PathJoin(l.directory.Path, fmt.Sprintf("shard-%05d-%016x-%d%s", l.shardID, l.historyNumber, l.snapshotIndex, logSuffix))
}

// readBatches passes each batch's entries and size in the file to visit, until that returns false or the file ends.
func (l *shardLog) readBatches(visit func(entries []*raftpb.Entry, sizeBytes int64) (isIncomplete bool, _ error)) error {
	file, err := l.directory.FS.Open(l.getPath())
	if err != nil {
		return err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(file, bufferSize)
	for nextIndex := l.snapshotIndex + 1; ; {
		batch := &nodev1.EntryBatch{}
		err := protodelim.UnmarshalOptions{MaxSize: maxChunkSize}.UnmarshalFrom(reader, batch)
		if err != nil {
			return fmt.Errorf("%s at index %d: %w", l.getPath(), nextIndex, err)
		}
		entries, err := snapshot.DecodeEntries(batch, nextIndex)
		if err != nil {
			return fmt.Errorf("%s: %w", l.getPath(), err)
		}
		nextIndex += uint64(len(entries))
		sizeBytes, _ := protodelim.MarshalTo(io.Discard, batch)
		isIncomplete, err := visit(entries, int64(sizeBytes))
		if err != nil || !isIncomplete {
			return err
		}
	}
}

// loadFile continues after the intact prefix of the file of an interrupted run, if there is one.
func (l *shardLog) loadFile() {
	_ = l.readBatches(func(entries []*raftpb.Entry, sizeBytes int64) (bool, error) {
		l.lastIndex, l.sizeBytes = l.lastIndex+uint64(len(entries)), l.sizeBytes+sizeBytes
		return true, nil
	})
}

// appendBatch returns a permanent error for a failure of the file system.
func (l *shardLog) appendBatch(batch *nodev1.EntryBatch) error {
	entries, err := snapshot.DecodeEntries(batch, l.lastIndex+1)
	if err != nil {
		return err
	}
	var encoded bytes.Buffer
	if _, err := protodelim.MarshalTo(&encoded, batch); err != nil {
		return err
	}
	file, err := l.directory.FS.OpenReadWrite(l.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return retry.MarkPermanent(err)
	}
	_, err = file.WriteAt(encoded.Bytes(), l.sizeBytes)
	if err = errors.Join(err, file.Close()); err != nil {
		return retry.MarkPermanent(err)
	}
	l.lastIndex, l.sizeBytes = l.lastIndex+uint64(len(entries)), l.sizeBytes+int64(encoded.Len())
	return nil
}

func (l *shardLog) removeFile() error {
	if err := l.directory.FS.Remove(l.getPath()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// copyEntries extends the file at least to target, from any replicas in survey. It sets isLost, and returns nil,
// if target is of another history, or if the leader and all other replicas have truncated the next entry.
func (l *shardLog) copyEntries(ctx context.Context, client *cluster.Client, survey *cluster.Survey, target *nodev1.CutPosition) error {
	l.isLost = l.isLost || target.HistoryNumber != l.historyNumber
	if l.isLost || l.lastIndex >= target.Index {
		return nil
	}
	report := &survey.Shards[l.shardID]
	sources := slices.SortedStableFunc(slices.Values(report.Replicas), func(a, b planner.Replica) int {
		return cmp.Compare(b.Status.AppliedIndex, a.Status.AppliedIndex)
	})
	var failures []error
	isTruncated := false
	for _, source := range sources {
		isBehind := source.Status.AppliedIndex <= l.lastIndex && !source.Status.IsLeader
		if isBehind || source.Status.Membership == nil || source.Status.Membership.HistoryNumber != l.historyNumber {
			continue
		}
		address := survey.GetAddress(source.NodeID)
		err := l.readReplica(ctx, client.GetNode(address), &nodev1.ReplicaRequest{
			ClusterId: survey.Topology.ClusterId, ShardId: l.shardID, ReplicaId: source.Status.ReplicaId, Index: l.lastIndex,
		}, target.Index)
		switch {
		case err == nil || retry.IsPermanent(err):
			return err
		case status.Code(err) == codes.OutOfRange:
			isTruncated = true
		default:
			failures = append(failures, fmt.Errorf("node %d at %s: %w", source.NodeID, address, err))
		}
	}
	if l.isLost = isTruncated && len(failures) == 0; l.isLost {
		return nil
	}
	return errors.Join(fmt.Errorf("no replica of shard %d has sent log index %d", l.shardID, l.lastIndex+1), errors.Join(failures...))
}

func (l *shardLog) readReplica(ctx context.Context, node nodev1.NodeClient, request *nodev1.ReplicaRequest, lastIndex uint64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(batchTimeout, func() { cancel(snapshot.ErrStalled) })
	defer timer.Stop()
	stream, err := node.ReadLogTail(ctx, request)
	for err == nil && l.lastIndex < lastIndex {
		var batch *nodev1.EntryBatch
		timer.Reset(batchTimeout)
		batch, err = stream.Recv()
		timer.Stop()
		if err == nil {
			err = l.appendBatch(batch)
		}
	}
	return err
}
