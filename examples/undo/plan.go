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

// reversal is the transaction that takes back one request, in all its shards.
type reversal struct {
	id           string
	operations   []client.Operation
	descriptions []string
	// conflict is why a person must decide about the request.
	conflict error
}

// keyHistory is what the plan knows of a key that the job has changed.
type keyHistory struct {
	current record
	// byDifference and byValue are the reversals of the key so far. A later increment invalidates only the latter.
	byDifference, byValue []*reversal
}

// planReversals returns the reversals in the order of the feed. It keeps only the job's keys in memory.
func planReversals(beforePath, changesPath, jobPath string, counters *regexp.Regexp) (reversals []*reversal, _ error) {
	byID, histories := map[string]*reversal{}, map[string]*keyHistory{}
	err := readLines(jobPath, func(line changeLine) {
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
		next := byID[line.getRequestID()]
		if next != nil && len(next.descriptions) == 0 && len(line.Changes) > 0 {
			reversals = append(reversals, next)
		}
		for _, change := range line.Changes {
			if history := histories[change.getKey()]; next != nil {
				history.reverseChange(next, change, counters.MatchString(change.getKey()))
			} else if history != nil {
				history.keepChange(change)
			}
		}
	}))
	if err == nil && (len(reversals) != len(byID) || len(byID) == 0) {
		err = fmt.Errorf("%s has %d requests, and %s has the changes of %d of them", jobPath, len(byID), changesPath, len(reversals))
	}
	return reversals, err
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
		next.descriptions = slices.Insert(next.descriptions, 0, fmt.Sprintf(format, arguments...))
	}
	if previous.ExpiresAt != "" || change.ExpiresAt != "" {
		next.conflict = fmt.Errorf("%q has a TTL, and may have expired or have an on_expiry", key)
	}
	if change.Type == "increment" || isCounter {
		delta, err := computeReverseDelta(previous, change)
		next.conflict, h.byDifference = cmp.Or(next.conflict, err), append(h.byDifference, next)
		addOperation(client.Increment(key, delta), "add %d to %q", delta, key)
		return
	}
	h.byValue = append(h.byValue, next)
	// The condition covers the writes after the end of the feed's file.
	condition := client.IfAbsent()
	if change.isPresent() {
		condition = client.IfValue(change.getValue())
	}
	if previous.isPresent() {
		addOperation(client.Put(key, previous.getValue(), condition), "set %q to %.40q", key, previous.getValue())
	} else {
		addOperation(client.Delete(key, condition), "delete %q", key)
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
