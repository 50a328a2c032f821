package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/dorellpay/onelog/internal/cluster/planner"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/storage/disk"
	adminv1 "github.com/dorellpay/onelog/proto/onelog/admin/v1"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	planKey = "plan"
	// planFormatVersion has the encoding of version 1. Release 9b471f3 writes both.
	planFormatVersion = 2
)

// errConflict means that another writer changed a metadata record first.
var errConflict = errors.New("metadata record changed concurrently")

// storedPlan is a committed plan with the value and the version of its record. It is immutable.
type storedPlan struct {
	plan    *adminv1.Plan
	value   []byte
	version uint64
}

// metadata reads and writes the records of the metadata group. It fails unless
// the local node leads that group.
type metadata struct{ node LocalNode }

func (m metadata) executeOperation(ctx context.Context, operation *onelogv1.Operation) (*onelogv1.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response := m.node.Execute(ctx, keyspace.MetadataShard, &onelogv1.Request{Operations: []*onelogv1.Operation{operation}})
	switch response.Outcome {
	case onelogv1.Outcome_OUTCOME_APPLIED:
		return response.Results[0], nil
	case onelogv1.Outcome_OUTCOME_CONDITION_FAILED:
		return nil, errConflict
	default:
		return nil, fmt.Errorf("access metadata record %q: %s", operation.Key, response.Error.GetMessage())
	}
}

func (m metadata) getRecord(ctx context.Context, key string) (*onelogv1.Result, error) {
	return m.executeOperation(ctx, &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)})
}

func (m metadata) compareAndSet(ctx context.Context, key string, value []byte, expectedVersion uint64) (*onelogv1.Result, error) {
	if len(value) > request.MaxValueSize {
		return nil, fmt.Errorf("metadata record %q has %d bytes, limit %d", key, len(value), request.MaxValueSize)
	}
	return m.executeOperation(ctx, &onelogv1.Operation{
		Type:            onelogv1.OperationType_OPERATION_TYPE_PUT,
		Key:             []byte(key),
		Value:           value,
		Condition:       onelogv1.Condition_CONDITION_VERSION,
		ExpectedVersion: expectedVersion,
	})
}

// loadPlan reads the plan linearizably, and returns cached if that is current.
// A new metadata group gets its plan from the local topology.
func (m metadata) loadPlan(ctx context.Context, cached storedPlan) (storedPlan, error) {
	record, err := m.getRecord(ctx, planKey)
	switch {
	case err != nil:
		return storedPlan{}, err
	case record.Version == 0:
		return m.seedPlan(ctx)
	// A recovered metadata group starts empty, and so repeats versions.
	case record.Version == cached.version && bytes.Equal(record.Value, cached.value):
		return cached, nil
	}
	plan := &adminv1.Plan{}
	if err := decodePlan(record.Value, plan); err != nil {
		return storedPlan{}, fmt.Errorf("decode plan: %w", err)
	}
	if plan.FormatVersion > planFormatVersion {
		return storedPlan{}, fmt.Errorf("plan has format version %d, expected %d: %w", plan.FormatVersion, planFormatVersion, disk.ErrNewerFormat)
	}
	return storedPlan{plan, bytes.Clone(record.Value), record.Version}, nil
}

func (m metadata) seedPlan(ctx context.Context) (storedPlan, error) {
	plan := &adminv1.Plan{FormatVersion: planFormatVersion, Topology: m.node.LoadTopology()}
	if plan.Topology == nil {
		return storedPlan{}, errors.New("node has no topology")
	}
	// A recovered metadata group has lost its pending moves.
	if plan.Topology.Version >= planner.RecoveryGap {
		planner.Retarget(plan)
	}
	return m.storePlan(ctx, plan, 0)
}

func (m metadata) storePlan(ctx context.Context, plan *adminv1.Plan, expectedVersion uint64) (storedPlan, error) {
	value, err := encodePlan(plan)
	if err != nil {
		return storedPlan{}, err
	}
	result, err := m.compareAndSet(ctx, planKey, value, expectedVersion)
	if err != nil {
		return storedPlan{}, err
	}
	return storedPlan{plan, value, result.Version}, nil
}
