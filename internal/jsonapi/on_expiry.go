package jsonapi

import (
	"encoding/json"
	"fmt"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

var expiryOperationNames = map[onelogv1.OperationType]string{
	request.Put: "put", request.PutWithOnExpiry: "put", request.Delete: "delete", request.Increment: "increment", request.Append: "append",
}

// EncodeOnExpiry returns the JSON list that DecodeOnExpiry turns into the operations of a valid Operation.on_expiry.
func EncodeOnExpiry(onExpiry []byte) []byte { return EncodeWrites(request.DecodeOnExpiry(onExpiry)) }

// EncodeWrites returns the "operations" of a transaction with puts, deletes, increments and appends, without their conditions and bounds.
func EncodeWrites(operations []*onelogv1.Operation) []byte {
	var list []map[string]map[string]any
	for _, operation := range operations {
		fields := map[string]any{}
		addBytes := func(name string, data []byte) {
			if text, binary := encodeBytes(data); text != nil {
				fields[name] = *text
			} else {
				fields[name+"_base64"] = binary
			}
		}
		if operation.Type == request.Append {
			addBytes("prefix", operation.Key)
		} else {
			addBytes("key", operation.Key)
		}
		switch operation.Type {
		case request.Put, request.PutWithOnExpiry, request.Append:
			addBytes("value", operation.Value)
		case request.Increment:
			fields["delta"] = fmt.Sprint(operation.Delta)
		}
		if operation.TtlMs != 0 {
			fields["ttl"] = fmt.Sprint(operation.TtlMs, "ms")
		}
		if operation.Type == request.PutWithOnExpiry {
			fields["on_expiry"] = json.RawMessage(EncodeOnExpiry(operation.OnExpiry))
		}
		list = append(list, map[string]map[string]any{expiryOperationNames[operation.Type]: fields})
	}
	// Maps of strings always marshal.
	encoded, _ := json.Marshal(list)
	return encoded
}
