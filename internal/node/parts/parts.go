// Package parts lets a node write and read its own parts of a backup, so that their rate grows with the fleet.
//
// Invariants:
//   - The node uses only locations within its own setting, and only the endpoint and credentials of its own environment.
//   - It writes only snapshots of its own replicas and their descriptions, under names that it draws, into an archive
//     that is labelled with its cluster. So a caller can neither choose a path or content, nor replace an object.
//   - A private key stays in the memory of one call.
package parts

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/archive"
	"github.com/dorellpay/onelog/internal/node/transfer"
	"github.com/dorellpay/onelog/internal/retry"
	"github.com/dorellpay/onelog/internal/snapshot"
	"github.com/dorellpay/onelog/internal/storage/disk"
	"github.com/dorellpay/onelog/internal/storage/objectstore"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// probeTimeout ends the retries of a call's first requests, so that a node without a route to the storage refuses before its caller gives up.
const probeTimeout = time.Second

func withProbePolicy(ctx context.Context) context.Context {
	return retry.WithPolicy(ctx, retry.Policy{Timeout: probeTimeout})
}

// Store is a node's open store.
type Store struct {
	Transfers  *transfer.Service
	Topology   *nodev1.Topology
	ShardCount uint32
	Replay     archive.ReplayOptions
}

// Service implements nodev1.ArchiveServer.
type Service struct {
	nodev1.UnimplementedArchiveServer
	// Location is the setting backup-location, and FS has the directories below it.
	Location string
	FS       disk.FS
	// RunOnStore runs job while the store is open, and converts its error to a status.
	RunOnStore func(ctx context.Context, job func(context.Context, Store) error) error
}

// reporter sends the messages of one call. It is safe for concurrent use.
type reporter struct {
	mutex   sync.Mutex
	send    func(*nodev1.ArchiveProgress) error
	limiter rate.Sometimes
}

func newReporter(send func(*nodev1.ArchiveProgress) error) *reporter {
	return &reporter{send: send, limiter: rate.Sometimes{Interval: time.Second}}
}

func (r *reporter) sendMessage(message *nodev1.ArchiveProgress) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.send(message)
}

// reportProgress ignores a failure, which also ends the call's context.
func (r *reporter) reportProgress() {
	r.limiter.Do(func() { _ = r.sendMessage(&nodev1.ArchiveProgress{}) })
}

func (r *reporter) sendRefusal(cause error) error {
	return r.sendMessage(&nodev1.ArchiveProgress{Refusal: cause.Error()})
}

func (s *Service) openArchive(location string, keys archive.Keys) (*archive.Archive, error) {
	switch {
	case s.Location == "":
		return nil, errors.New("it has no backup-location")
	case !objectstore.IsWithin(s.Location, location):
		return nil, fmt.Errorf("its backup-location is %s", s.Location)
	}
	return archive.Open(s.FS, location, keys)
}

// WriteSnapshot implements nodev1.ArchiveServer.
func (s *Service) WriteSnapshot(request *nodev1.WriteSnapshotRequest, stream nodev1.Archive_WriteSnapshotServer) error {
	return s.RunOnStore(stream.Context(), func(ctx context.Context, store Store) error {
		report := newReporter(stream.Send)
		destination, err := s.openArchive(request.Location, archive.Keys{Recipients: request.Recipients})
		if err != nil {
			return report.sendRefusal(err)
		}
		if label, err := destination.ReadLabel(withProbePolicy(ctx), store.Topology.ClusterId); err != nil {
			return report.sendRefusal(err)
		} else if label.ArchiveID != request.ArchiveId {
			return report.sendRefusal(errors.New("it has another archive at that location"))
		}
		if shardID := request.Position.GetShardId(); shardID == 0 || shardID > store.ShardCount {
			return fmt.Errorf("shard %d is none of the %d data shards", shardID, store.ShardCount)
		}
		var file archive.ShardFile
		var isNodeFailure bool
		err = store.Transfers.StoreReplica(ctx, request.Position, func(write func(snapshot.SendFunc) error) (err error) {
			file, err = destination.WriteSnapshot(ctx, archive.NewShardFile(request.Position.ShardId, request.FirstSegment), func(send snapshot.SendFunc) error {
				var sendErr error
				err := write(func(chunk *nodev1.SnapshotChunk) error {
					report.reportProgress()
					sendErr = send(chunk)
					return sendErr
				})
				isNodeFailure = err != nil && sendErr == nil
				return err
			})
			if err != nil && !isNodeFailure && ctx.Err() == nil {
				err = storeError{err}
			}
			return err
		})
		if _, isOfStore := errors.AsType[storeError](err); isOfStore {
			return report.sendRefusal(err)
		} else if err != nil {
			return err
		}
		encoded, err := json.Marshal(file)
		if err != nil {
			return err
		}
		return report.sendMessage(&nodev1.ArchiveProgress{ShardFile: encoded})
	})
}

// storeError is a failure of the object store, which the caller may still be able to write to.
type storeError struct{ error }

// openPoint fails if the node does not see a backup at location.
func (s *Service) openPoint(ctx context.Context, location string, manifest []byte, keys archive.Keys) (*archive.Archive, *archive.Manifest, error) {
	source, err := s.openArchive(location, keys)
	if err != nil {
		return nil, nil, err
	}
	point := &archive.Manifest{}
	if err := errors.Join(json.Unmarshal(manifest, point), point.CheckShards()); err != nil {
		return nil, nil, err
	}
	return source, point, source.CheckManifest(ctx, point)
}

// VerifyPart implements nodev1.ArchiveServer.
func (s *Service) VerifyPart(request *nodev1.VerifyPartRequest, stream nodev1.Archive_VerifyPartServer) error {
	report := newReporter(stream.Send)
	ctx := archive.WithProgress(stream.Context(), report.reportProgress)
	if request.PartIndex >= request.PartCount {
		return status.Errorf(codes.InvalidArgument, "part index %d, expected less than the part count %d", request.PartIndex, request.PartCount)
	}
	source, point, err := s.openPoint(withProbePolicy(ctx), request.Location, request.Manifest, archive.Keys{})
	if err != nil {
		return report.sendRefusal(err)
	}
	err = source.VerifyPart(ctx, point, int(request.PartIndex), int(request.PartCount), func(shardID uint32) {
		_ = report.sendMessage(&nodev1.ArchiveProgress{FinishedShardId: shardID})
	})
	if errors.Is(err, archive.ErrDamaged) {
		return status.Error(codes.DataLoss, err.Error())
	}
	return err
}

// RestoreReplicas implements nodev1.ArchiveServer.
func (s *Service) RestoreReplicas(stream nodev1.Archive_RestoreReplicasServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	return s.RunOnStore(stream.Context(), func(ctx context.Context, store Store) error {
		report := newReporter(stream.Send)
		ctx = archive.WithProgress(ctx, report.reportProgress)
		opened, point, err := s.openPoint(ctx, request.Location, request.Manifest, archive.Keys{Identities: request.Identities})
		if err != nil {
			return err
		}
		var shardIDs []uint32
		for _, replica := range request.Replicas {
			shardID := replica.Target.GetShardId()
			if shardID == 0 || shardID > store.ShardCount || int(store.ShardCount)%len(point.Shards) != 0 {
				return fmt.Errorf("shard %d of %d is no part of a backup with %d shards", shardID, store.ShardCount, len(point.Shards))
			}
			shardIDs = append(shardIDs, shardID)
		}
		source, err := opened.Replay(ctx, point, point.ListParents(shardIDs, store.ShardCount), store.Replay)
		if err != nil {
			return err
		}
		defer source.Close()
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(transfer.MaxCount)
		for index, replica := range request.Replicas {
			shardID := shardIDs[index]
			history := point.NewRestoredHistory(store.Topology, replica.Membership, source.NewShardReader(shardID, store.ShardCount))
			group.Go(func() error {
				err := store.Transfers.InstallReplica(ctx, replica.Target, func(ctx context.Context, send snapshot.SendFunc) error {
					return history.WriteSnapshot(ctx, shardID, func(chunk *nodev1.SnapshotChunk) error {
						report.reportProgress()
						return send(chunk)
					})
				})
				if err != nil {
					return fmt.Errorf("shard %d: %w", shardID, err)
				}
				return report.sendMessage(&nodev1.ArchiveProgress{FinishedShardId: shardID})
			})
		}
		return group.Wait()
	})
}
