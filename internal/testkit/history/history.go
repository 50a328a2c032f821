// Package history runs a randomized workload through the public client,
// records every request and response, and checks the record against the
// store's promises: each partition key by itself, and all keys together with
// package serializability.
//
//	workload := history.NewWorkload(config)
//	workload.Run(faultContext)        // while faults are injected
//	err := workload.Finish(ctx)       // after healing
//	report, err := history.Check(workload.GetHistory(), options)
package history

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/dorellpay/onelog/internal/keyspace"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// Attempt is one call of the client. Its times are measured from the creation
// of the workload, and no two times of a history are equal.
type Attempt struct {
	CallTime, ReturnTime time.Duration
	Response             *onelogv1.Response
}

// Call is one request with all its attempts, which share one identity.
type Call struct {
	WorkerIndex int
	Request     *onelogv1.Request
	Attempts    []Attempt
	// StartUnixMilli is the wall clock before the first attempt.
	StartUnixMilli int64
	// IsFinalRead marks a read that started after every write had returned.
	IsFinalRead bool
	// IsInLedger marks a call on the keys that transactions across partition keys use.
	IsInLedger bool
	// MayBeCancelled is set once a resolve was sent for the call's idempotency key.
	MayBeCancelled bool
}

// History is all calls of one workload.
type History []*Call

func isDefinite(response *onelogv1.Response) bool {
	return response.Outcome == onelogv1.Outcome_OUTCOME_APPLIED || response.Outcome == onelogv1.Outcome_OUTCOME_CONDITION_FAILED
}

// Summarize merges the attempts into one. The result spans from the first
// attempt that may have executed to the first definite response. Its outcome is
// NOT_APPLIED only if that is the outcome of every attempt, or the call was cancelled.
func (c *Call) Summarize() Attempt {
	summary := c.Attempts[0]
	for _, attempt := range c.Attempts[1:] {
		switch {
		case isCancelled(summary.Response) && !isDefinite(attempt.Response):
		case summary.Response.Outcome == onelogv1.Outcome_OUTCOME_NOT_APPLIED, isCancelled(attempt.Response) && !isDefinite(summary.Response):
			summary = attempt
		case !isDefinite(summary.Response) && isDefinite(attempt.Response):
			summary.ReturnTime, summary.Response = attempt.ReturnTime, attempt.Response
		}
	}
	return summary
}

// GetOutcome returns the outcome of Summarize.
func (c *Call) GetOutcome() onelogv1.Outcome { return c.Summarize().Response.Outcome }

// IsWrite reports whether the request has an operation other than a get or check.
func (c *Call) IsWrite() bool {
	for _, operation := range c.Request.Operations {
		if isWriteOperation(operation) {
			return true
		}
	}
	return false
}

func isWriteOperation(operation *onelogv1.Operation) bool {
	return operation.Type != onelogv1.OperationType_OPERATION_TYPE_GET && operation.Type != checkType
}

// GetPartitionKey returns the partition key of the request.
func (c *Call) GetPartitionKey() string {
	if c.Request.Scan != nil {
		return string(keyspace.GetPartitionKey(c.Request.Scan.Prefix))
	}
	return string(keyspace.GetPartitionKey(c.Request.Operations[0].Key))
}

// String describes the request and the result of Summarize.
func (c *Call) String() string {
	summary := c.Summarize()
	return fmt.Sprintf("[%v, %v] %v -> %v", summary.CallTime, summary.ReturnTime, c.Request, summary.Response)
}

// groupByPartition returns the calls of each partition key, in order of first use.
func (h History) groupByPartition() []History {
	var partitions []History
	indexes := map[string]int{}
	for _, call := range h {
		key := call.GetPartitionKey()
		if _, found := indexes[key]; !found {
			indexes[key] = len(partitions)
			partitions = append(partitions, nil)
		}
		partitions[indexes[key]] = append(partitions[indexes[key]], call)
	}
	return partitions
}

// WriteJSONLines writes one JSON object for each attempt.
func (h History) WriteJSONLines(writer io.Writer) error {
	type line struct {
		CallIndex    int           `json:"call_index"`
		WorkerIndex  int           `json:"worker_index"`
		PartitionKey string        `json:"partition_key"`
		CallTime     time.Duration `json:"call_time_ns"`
		ReturnTime   time.Duration `json:"return_time_ns"`
		Request      string        `json:"request"`
		Response     string        `json:"response"`
	}
	encoder, format := json.NewEncoder(writer), prototext.MarshalOptions{}.Format
	for index, call := range h {
		for _, attempt := range call.Attempts {
			err := encoder.Encode(line{
				index, call.WorkerIndex, call.GetPartitionKey(), attempt.CallTime, attempt.ReturnTime,
				format(call.Request), format(attempt.Response),
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
