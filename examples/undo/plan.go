package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/dorellpay/onelog/client"
)

// retention is how long a repeated run reverses nothing twice.
const retention = 7 * 24 * time.Hour

// These are the limits of one transaction.
const maxOperationCount, maxTransactionSize = 128, 4 << 20

// reversal is the transaction that takes back one request, in all its shards.
type reversal struct {
	id           string
	operations   []client.Operation
	descriptions []string
	// sizes has the bytes of each operation's key and values.
	sizes []int
	// predecessors take back earlier changes of the same keys, and so must follow this one. Increments commute.
	predecessors []*reversal
	isOrdered    bool
	// conflict is why a person must decide about the request.
	conflict error
}

// keyHistory is what the plan knows of a key that the job has changed.
type keyHistory struct {
	current record
	// byDifference and byValue are the reversals of the key so far. A later increment invalidates only the latter.
	byDifference, byValue []*reversal
	// lastByValue is the last of the job's requests that is reversed by value, and laterByDifference are those after it.
	lastByValue       *reversal
	laterByDifference []*reversal
	// acceptZero is set if the last change that is reversed by value is a delete. It makes that reversal expect 0 instead of no record.
	acceptZero func()
}

// planReversals returns the reversals in an order in which the job could have run. It keeps only the job's keys in memory.
func planReversals(beforePath, changesPath, jobPath string, counters *regexp.Regexp) (reversals []*reversal, _ error) {
	byID, histories := map[string]*reversal{}, map[string]*keyHistory{}
	jobErasureIDs, byPartition := map[string]bool{}, map[string][]*reversal{}
	err := readLines(jobPath, func(line changeLine) {
		if line.getErasedPartitionKey() != "" {
			jobErasureIDs[line.getErasureID()] = true
		}
		if id := line.getRequestID(); id != "" {
			byID[id] = &reversal{id: id}
		}
	})
	// The job's file may have only the part of a transaction that has the idempotency key.
	err = cmp.Or(err, readLines(changesPath, func(line changeLine) {
		for _, change := range line.Changes {
			if byID[line.getRequestID()] != nil {
				histories[change.getKey()] = &keyHistory{}
			}
		}
	}))
	err = cmp.Or(err, readLines(beforePath, func(line record) {
		if history := histories[line.getKey()]; history != nil && line.IdempotencyKey == "" && line.IdempotencyKeyBase64 == nil {
			history.current = line
		}
	}))
	err = cmp.Or(err, readLines(changesPath, func(line changeLine) {
		if erased := line.getErasedPartitionKey(); erased != "" && !jobErasureIDs[line.getErasureID()] {
			for _, earlier := range byPartition[erased] {
				earlier.conflict = fmt.Errorf("the partition %q was erased since", erased)
			}
		}
		next := byID[line.getRequestID()]
		if next != nil && len(next.descriptions) == 0 && len(line.Changes) > 0 {
			reversals = append(reversals, next)
		}
		for _, change := range line.Changes {
			if history := histories[change.getKey()]; next != nil {
				history.reverseChange(next, change, counters.MatchString(change.getKey()))
				partitionKey := getPartitionKey(change.getKey())
				byPartition[partitionKey] = append(byPartition[partitionKey], next)
			} else if history != nil {
				history.keepChange(change)
			}
		}
	}))
	if err == nil && (len(reversals) != len(byID) || len(byID) == 0) {
		err = fmt.Errorf("%s has %d requests, and %s has the changes of %d of them", jobPath, len(byID), changesPath, len(reversals))
	}
	return appendInOrder(nil, reversals), err
}

// appendInOrder appends each reversal after its predecessors. The feed has an order only within each shard.
func appendInOrder(ordered, reversals []*reversal) []*reversal {
	for _, next := range reversals {
		if next != nil && !next.isOrdered {
			next.isOrdered = true
			ordered = append(appendInOrder(ordered, next.predecessors), next)
		}
	}
	return ordered
}

// splitOperations returns several transactions if the operations exceed the limits of one, as those for an erasure can.
func (r *reversal) splitOperations() (transactions [][]client.Operation) {
	start, totalSize := 0, 0
	for index, size := range r.sizes {
		if totalSize += size; index-start == maxOperationCount || totalSize > maxTransactionSize {
			transactions, start, totalSize = append(transactions, r.operations[start:index]), index, size
		}
	}
	return append(transactions, r.operations[start:])
}

// keepChange takes a change of another writer. Increments commute, and anything else replaces what the job has written.
func (h *keyHistory) keepChange(change record) {
	invalid := h.byValue
	if h.byValue, h.current = nil, change; change.Type != "increment" {
		invalid, h.byDifference = append(invalid, h.byDifference...), nil
	}
	for _, earlier := range invalid {
		earlier.conflict = fmt.Errorf("another writer has changed %q since", change.getKey())
	}
}

func (h *keyHistory) reverseChange(next *reversal, change record, isCounter bool) {
	key, previous := change.getKey(), h.current
	h.current = change
	addOperation := func(operation client.Operation, format string, arguments ...any) {
		next.operations = slices.Insert(next.operations, 0, operation)
		next.sizes = slices.Insert(next.sizes, 0, len(key)+len(previous.getValue())+len(change.getValue()))
		next.descriptions = slices.Insert(next.descriptions, 0, fmt.Sprintf(format, arguments...))
	}
	if previous.ExpiresAt != "" || change.ExpiresAt != "" {
		next.conflict = fmt.Errorf("%q has a TTL, and may have expired or have an on_expiry", key)
	}
	next.predecessors = append(next.predecessors, h.lastByValue)
	if change.Type == "increment" || isCounter {
		// The reversal of an increment that has created the key leaves 0.
		if h.laterByDifference = append(h.laterByDifference, next); h.acceptZero != nil {
			h.acceptZero()
		}
		delta, err := computeReverseDelta(previous, change)
		next.conflict, h.byDifference = cmp.Or(next.conflict, err), append(h.byDifference, next)
		addOperation(client.Increment(key, delta), "add %d to %q", delta, key)
		return
	}
	h.byValue, next.predecessors = append(h.byValue, next), append(next.predecessors, h.laterByDifference...)
	h.lastByValue, h.laterByDifference = next, nil
	newOperation := func(condition client.Option) client.Operation {
		if previous.isPresent() {
			return client.Put(key, previous.getValue(), condition)
		}
		return client.Delete(key, condition)
	}
	// The condition covers the writes after the end of the feed's file.
	condition, laterCount := client.IfValue(change.getValue()), len(next.operations)
	if h.acceptZero = nil; !change.isPresent() {
		condition = client.IfAbsent()
		h.acceptZero = func() { next.operations[len(next.operations)-1-laterCount] = newOperation(client.IfValue([]byte("0"))) }
	}
	if previous.isPresent() {
		addOperation(newOperation(condition), "set %q to %.40q", key, previous.getValue())
	} else {
		addOperation(newOperation(condition), "delete %q", key)
	}
}

// computeReverseDelta counts an absent key as 0, as an increment does.
func computeReverseDelta(previous, change record) (int64, error) {
	var before int64
	var err error
	after := change.Delta
	if change.Type != "increment" {
		var afterErr error
		before, err = strconv.ParseInt(cmp.Or(string(previous.getValue()), "0"), 10, 64)
		after, afterErr = strconv.ParseInt(cmp.Or(string(change.getValue()), "0"), 10, 64)
		err = cmp.Or(err, afterErr)
	}
	if after > 0 && before < math.MinInt64+after || after < 0 && before > math.MaxInt64+after {
		err = errors.New("the difference exceeds 64 bits")
	}
	return before - after, err
}
