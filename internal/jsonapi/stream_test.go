package jsonapi

import (
	"bufio"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteJSON_EqualsMarshal(t *testing.T) {
	records := []Record{
		{},
		{Version: new(uint64(1)), Value: new("")},
		{Version: new(uint64(2)), Key: new("[key]"), Value: new(strings.Repeat("\x00\"€😀<\u2028", textPieceSize)), ExpiresAt: "2030-01-01T00:00:00Z"},
		{Version: new(uint64(3)), KeyBase64: []byte{0xFF}, ValueBase64: []byte(strings.Repeat("\xFF", 3*textPieceSize+1))},
	}
	replies := []Reply{NotFound, Transaction{Results: records}, Page{Records: []Record{}}, Page{Records: records, More: true, NextStartAfter: new("[")}}
	for _, record := range records {
		replies = append(replies, record, Error{Code: "condition_failed", FailedIndex: new(uint32(1)), Record: &record})
	}
	for _, reply := range replies {
		var actual strings.Builder
		w := bufio.NewWriter(&actual)
		reply.WriteJSON(w)
		require.NoError(t, w.Flush())
		expected, err := json.Marshal(reply)
		require.NoError(t, err)
		require.JSONEq(t, string(expected), actual.String())
	}
}
