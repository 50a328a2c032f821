package bench

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// settleAnswer checks an answer against the model and then updates the model.
// The error describes a wrong answer.
func (c *call) settleAnswer(response *onelogv1.Response, now time.Duration) error {
	outcome, shapeErr := response.Outcome, c.checkOutcome(response)
	if shapeErr != nil {
		outcome = request.Unknown
	}
	var err error
	switch c.kind {
	case changeBalance, creditMerchant, readBalance:
		err = c.settleBalance(outcome, response.Results)
	case replaceHold, readHold:
		err = c.settleHold(outcome, response.Results)
	case createToken:
		err = c.settleToken(outcome, response.Results, now)
	case authorizePayment:
		err = errors.Join(c.settleBalance(outcome, response.Results), c.settleToken(outcome, response.Results, now))
	case placeHold, voidHold:
		err = errors.Join(c.settleBalance(outcome, response.Results), c.settleFlowHold(outcome, response.Results, now))
	case captureHold:
		err = c.settleFlowHold(outcome, response.Results, now)
	case transferMoney:
		err = c.settleBalance(outcome, response.Results)
		c.settleTransfer(outcome, response.Results)
	case authorizeExpiring:
		err = c.settleBalance(outcome, response.Results)
		c.settleExpiringAuthorization(outcome, response.Results)
	case captureExpiring, voidExpiring:
		err = c.settleExpiringRelease(outcome, response.Results, now)
	case readRecord, scanRecords:
		if outcome == request.Applied {
			err = c.checkRecords(response.Results)
		}
	}
	if shapeErr != nil {
		return shapeErr
	}
	return err
}

// checkOutcome checks the outcome and the number of results.
func (c *call) checkOutcome(response *onelogv1.Response) error {
	if response.Outcome == request.NotApplied || response.Outcome == request.Unknown {
		return nil
	}
	expected, resultCount := request.Applied, 1
	switch {
	case c.isProbe, response.Outcome == request.ConditionFailed && (c.kind == captureExpiring || c.kind == voidExpiring):
		expected = request.ConditionFailed
	case c.kind == authorizeExpiring && c.hasReceipt():
		resultCount = 3
	case c.kind == transferMoney:
		for range c.listLaterIncrements {
			resultCount++
		}
	case c.kind == authorizePayment, c.kind == placeHold, c.kind == voidHold, c.kind.isWrite() && c.load.conservesMoney:
		resultCount = 2
	case c.kind == scanRecords:
		resultCount = c.load.RecordCount
	}
	if response.Outcome != expected || len(response.Results) != resultCount {
		return fmt.Errorf("answer is %s with %d results, expected %s with %d", response.Outcome, len(response.Results), expected, resultCount)
	}
	return nil
}

func (c *call) settleBalance(outcome onelogv1.Outcome, results []*onelogv1.Result) error {
	if outcome == request.Unknown {
		return nil // the amount stays pending
	}
	s, a := c.load.model.lockAccount(c.rank)
	defer s.Unlock()
	lower, upper := a.getBounds(c.floor)
	a.addPending(c.delta, -1)
	if outcome == request.NotApplied {
		return nil
	}
	result := results[0]
	a.credited += max(c.delta, 0)
	a.debited += max(-c.delta, 0)
	if c.omitsBalance() {
		return nil
	}
	a.version = max(a.version, result.Version)
	minVersion := c.floor.version
	if c.delta != 0 {
		minVersion++
	}
	if result.Version < minVersion {
		return fmt.Errorf("version is %d, expected at least %d", result.Version, minVersion)
	}
	if c.kind == readBalance {
		return checkBalanceText(result.Value, lower, upper)
	}
	// The answer includes the request's own amount.
	return checkBalance(result.Counter, lower+max(c.delta, 0), upper+min(c.delta, 0))
}

func checkBalanceText(text []byte, lower, upper int64) error {
	balance, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("balance is %.40q, expected %d to %d", text, lower, upper)
	}
	return checkBalance(balance, lower, upper)
}

func checkBalance(balance, lower, upper int64) error {
	if balance < lower || balance > upper {
		return fmt.Errorf("balance is %d, expected %d to %d", balance, lower, upper)
	}
	return nil
}

func (c *call) settleHold(outcome onelogv1.Outcome, results []*onelogv1.Result) error {
	isChange := c.kind == replaceHold && !c.isProbe
	var err error
	if !isChange && (outcome == request.Applied || outcome == request.ConditionFailed) {
		err = c.hold.checkResult(results[0], c.load.holdSize)
	}
	s, a := c.load.model.lockAccount(c.rank)
	defer s.Unlock()
	h := &s.holds[c.holdIndex]
	switch {
	case outcome == request.Unknown && c.kind == replaceHold:
		// A delayed probe could match a later version, so it also retires the hold.
		if isChange {
			h.unknownStamp = c.stamp
		}
		return nil
	case outcome == request.Applied && isChange:
		if results[0].Version <= h.version {
			err = fmt.Errorf("version is %d, expected more than %d", results[0].Version, h.version)
		}
		h.version, h.stamp = results[0].Version, c.stamp
	}
	s.releaseHold(a, c.holdIndex)
	return err
}

// checkResult checks that result is the hold's current state.
func (h *hold) checkResult(result *onelogv1.Result, size int) error {
	switch {
	case h.unknownStamp != 0 && result.Version > h.version && matchValue(result.Value, h.unknownStamp, size):
		return nil
	case h.version == 0:
		size = 0
	}
	return checkRecord(result, h.version, h.stamp, size)
}

func checkRecord(result *onelogv1.Result, version, stamp uint64, size int) error {
	if result.Version != version {
		return fmt.Errorf("version is %d, expected %d", result.Version, version)
	}
	if !matchValue(result.Value, stamp, size) {
		return fmt.Errorf("value of %d bytes at version %d differs from the %d bytes that were written", len(result.Value), version, size)
	}
	return nil
}

func (c *call) settleToken(outcome onelogv1.Outcome, results []*onelogv1.Result, now time.Duration) error {
	if outcome != request.Applied {
		return nil
	}
	version := results[len(results)-1].Version
	if version == 0 {
		return errors.New("version of a new token is 0")
	}
	s, _ := c.load.model.lockAccount(c.rank)
	defer s.Unlock()
	s.sampleToken(token{stamp: c.stamp, version: version, sent: c.scheduled, acknowledged: now, authorization: authorization{results[0].Counter, version}, rank: c.rank})
	return nil
}

func (c *call) checkRecords(results []*onelogv1.Result) error {
	data := &c.load.dataset
	prefix := data.appendRecordPrefix(newKeyBuffer(), c.rank)
	for index, result := range results {
		if c.kind == scanRecords {
			if key := appendRecordSuffix(prefix, index); !bytes.Equal(result.Key, key) {
				return fmt.Errorf("key %d is %q, expected %q", index, result.Key, string(key))
			}
		}
		if !matchValue(result.Value, data.getRecordStamp(c.rank, index), c.load.RecordSize) {
			return fmt.Errorf("record %d differs from the preloaded value", index)
		}
	}
	return nil
}
