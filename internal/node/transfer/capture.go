package transfer

import (
	"bytes"

	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/storage/engine"
	"github.com/dorellpay/onelog/internal/storage/memtable"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

// Capture is a shard's state at one applied index. Its owner must close View.
type Capture struct {
	State *nodev1.AppliedState
	View  *engine.View
}

// CaptureFunc runs on the replica's worker.
type CaptureFunc = func(*Replica) (Capture, error)

// CaptureApplied is the CaptureFunc of the applied state. It includes the memtables, so it needs no flush.
func (s *Service) CaptureApplied(replica *Replica) (Capture, error) {
	return s.captureKeys(replica, nil, replica.ExportState(), nil)
}

// CaptureWholeLog is the CaptureFunc of the state at the last index of the log. The replica must have been processed.
func (s *Service) CaptureWholeLog(replica *Replica) (Capture, error) {
	state, tail, err := replica.ExportLogTail()
	if err != nil {
		return Capture{}, err
	}
	return s.captureKeys(replica, nil, state, tail)
}

// CaptureRequested returns the state and the keys that request asks for. It must not run on a worker.
func (s *Service) CaptureRequested(request *nodev1.ReplicaRequest) (Capture, error) {
	return s.captureShard(request.ShardId, s.newRequestedCapture(request))
}

func (s *Service) newRequestedCapture(request *nodev1.ReplicaRequest) CaptureFunc {
	return func(replica *Replica) (Capture, error) {
		if err := s.checkSource(request, replica); err != nil {
			return Capture{}, err
		}
		state, tail, err := replica.ExportCommittedTail(request.Index, request.Repair.GetCommittedTerm())
		if err != nil {
			return Capture{}, err
		}
		return s.captureKeys(replica, request, state, tail)
	}
}

// captureKeys takes the records of the unapplied entries up to state.Index from tail. A nil request asks for all keys.
func (s *Service) captureKeys(replica *Replica, request *nodev1.ReplicaRequest, state *nodev1.AppliedState, tail []*memtable.Table) (Capture, error) {
	span := keyspace.GetSpan(replica.GetShard(), s.config.ShardCount)
	view, err := s.config.Engine.NewView(GetFirstRequestedKey(request, span), span.End, append(tail, replica.GetState().GetMemtables()...)...)
	return Capture{State: state, View: view}, err
}

// captureShard takes no context, because the view must be closed.
func (s *Service) captureShard(shard uint32, captureState CaptureFunc) (Capture, error) {
	var captured Capture
	err := s.config.Host.CallForCapture(shard, func(replica *Replica) error {
		result, err := captureState(replica)
		if err == nil {
			captured = result
		}
		return err
	})
	if captured.View == nil {
		return Capture{}, err
	}
	return captured, nil
}

// GetFirstRequestedKey returns the key of span that follows the request's last key. request may be nil.
func GetFirstRequestedKey(request *nodev1.ReplicaRequest, span keyspace.Span) []byte {
	if lastKey := request.GetRepair().GetLastKey(); bytes.Compare(lastKey, span.Start) >= 0 {
		return append(bytes.Clone(lastKey), 0)
	}
	return span.Start
}
