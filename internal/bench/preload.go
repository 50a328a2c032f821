package bench

import (
	"context"
	"strconv"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

var initialBalanceText = []byte(strconv.Itoa(InitialBalance))

// preloadAccounts gives the model the exact start of every balance. If the data
// exists it is read, and only missing or unusable accounts are written.
func (l *Load) preloadAccounts(ctx context.Context) error {
	count := int(l.KeyCount)
	// The preload writes in rank order, so the last rank tells whether one has finished.
	if err := l.runBatch(ctx, "probe", 1, func(int) batchItem { return l.newAccountRead(count - 1) }); err != nil {
		return err
	}
	if l.model.accounts[count-1].version != 0 {
		if err := l.runBatch(ctx, "read existing accounts", count-1, l.newAccountRead); err != nil {
			return err
		}
	}
	return l.runBatch(ctx, "preload", count, l.newAccountWrite)
}

func (l *Load) newAccountRead(index int) batchItem {
	rank, lastRecord := uint32(index), l.RecordCount-1
	keys := [][]byte{l.dataset.appendBalanceKey(newKeyBuffer(), rank)}
	if lastRecord >= 0 {
		keys = append(keys, l.dataset.appendRecordKey(newKeyBuffer(), rank, lastRecord))
		// One transaction writes all records, but an earlier run may have had more of them.
		keys = append(keys, l.dataset.appendRecordKey(newKeyBuffer(), rank, 0))
	}
	return batchItem{newReadRequest(keys...), func(results []*onelogv1.Result) {
		balance, err := strconv.ParseInt(string(results[0].Value), 10, 64)
		if err != nil || balance < InitialBalance/2 || balance > InitialBalance*2 {
			return
		}
		if lastRecord >= 0 && (!matchValue(results[1].Value, l.dataset.getRecordStamp(rank, lastRecord), l.RecordSize) ||
			!matchValue(results[2].Value, l.dataset.getRecordStamp(rank, 0), l.RecordSize)) {
			return
		}
		l.model.accounts[rank] = account{credited: balance, version: results[0].Version}
	}}
}

func (l *Load) newAccountWrite(index int) batchItem {
	rank := uint32(index)
	if l.model.accounts[rank].version != 0 {
		return batchItem{}
	}
	operations := make([]*onelogv1.Operation, 0, 1+l.RecordCount)
	addPut := func(key, value []byte) {
		operations = append(operations, &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_PUT, Key: key, Value: value})
	}
	addPut(l.dataset.appendBalanceKey(newKeyBuffer(), rank), initialBalanceText)
	for record := range l.RecordCount {
		addPut(l.dataset.appendRecordKey(newKeyBuffer(), rank, record), fillValue(nil, l.dataset.getRecordStamp(rank, record), l.RecordSize))
	}
	if l.RecordCount == 0 {
		// A lone bulk put counts as a line of an import, and would lengthen the shard's versions to 8 bytes.
		operations = append(operations, &onelogv1.Operation{Type: onelogv1.OperationType_OPERATION_TYPE_GET, Key: operations[0].Key})
	}
	return batchItem{&onelogv1.Request{Operations: operations, IsBulk: true}, func(results []*onelogv1.Result) {
		l.model.accounts[rank] = account{credited: InitialBalance, version: results[0].Version}
	}}
}
