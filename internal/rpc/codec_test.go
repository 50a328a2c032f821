package rpc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/request"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestUnmarshal_DoesNotAliasTransportBuffer(t *testing.T) {
	encoded, err := codec{}.Marshal(&onelogv1.GetRequest{Key: []byte("key")})
	require.NoError(t, err)
	var decoded onelogv1.GetRequest
	require.NoError(t, codec{}.Unmarshal(encoded, &decoded))
	clear(encoded[0].ReadOnlyData())
	require.Equal(t, "key", string(decoded.Key))
}

// The repetition reaches the limits of the element counts.
func FuzzUnmarshalBatch(f *testing.F) {
	f.Add([]byte{0x0a, 0}, uint16(request.MaxBatchRequestCount+1))
	f.Add([]byte{0x0a, 4, 0x12, 0, 0x12, 0}, uint16(9000))
	f.Add([]byte{0x0a, 12, 0x12, 0, 0x12, 0, 0x12, 0, 0x12, 0, 0x12, 0, 0x12, 0}, uint16(12000))
	f.Fuzz(func(t *testing.T, element []byte, count uint16) {
		var batch onelogv1.RequestBatch
		data := bytes.Repeat(element, min(int(count), (1<<20)/(len(element)+1)))
		requestCount, countedOperations, failure := CountElements(data, &batch)
		if failure != nil || Decode(data, &batch) != nil {
			return
		}
		operationCount := 0
		for _, message := range batch.Requests {
			operationCount += len(message.Operations)
			_, _ = request.Validate(message)
		}
		require.Equal(t, []int{len(batch.Requests), operationCount}, []int{requestCount, countedOperations})
		require.LessOrEqual(t, len(batch.Requests), request.MaxBatchRequestCount)
		require.LessOrEqual(t, operationCount, request.MaxBatchOperationCount)
	})
}
