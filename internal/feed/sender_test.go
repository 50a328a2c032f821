package feed

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// newQueuedBatch returns a cut for a digit, a snapshot's batch for "s", a full batch for "f", and otherwise a small one.
func newQueuedBatch(name string) *queuedBatch {
	batch := &onelogv1.ChangeBatch{Cursor: name}
	if name[0] <= '9' {
		batch.Cut = &onelogv1.Cut{}
	} else if batch.ChangeSets = []*onelogv1.ChangeSet{{IdempotencyKey: []byte(name)}}; name == "f" {
		batch.ChangeSets[0].Changes = []*onelogv1.Change{{Value: make([]byte, maxBatchBytes)}}
	}
	return &queuedBatch{ChangeBatch: batch, isMergeable: name != "s"}
}

func TestSender_MergesWaitingBatches(t *testing.T) {
	for input, expected := range map[string]string{
		"abcd": "a bcd", "ab1c2d3e": "a bcd 3 e", "12": "2", "1a2b3": "1 ab 3", "assb": "a s s b", "s1a2": "s 1 a 2", "afbc": "a f bc",
		"f1a2": "f 1 a 2", "ffffa": "f f f f full",
	} {
		s := &sender{}
		var actual, refusals []string
		for name := range strings.SplitSeq(input, "") {
			if !s.addBatch(newQueuedBatch(name)) {
				refusals = append(refusals, "full")
			}
		}
		for _, batch := range s.queue {
			names := ""
			for _, set := range batch.ChangeSets {
				names += string(set.IdempotencyKey)
			}
			if batch.Cut != nil {
				names += batch.Cursor
			}
			require.Equal(t, names[len(names)-1:], batch.Cursor, input)
			actual = append(actual, names)
		}
		require.Equal(t, expected, strings.Join(append(actual, refusals...), " "), input)
	}
}
