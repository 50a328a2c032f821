package examples_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

// waitForRestorePoint returns the time of a restore point that has all earlier writes.
func (b bank) waitForRestorePoint(archivePath, marker string, exportFlags ...string) string {
	b.RequireSuccess("put", "marker", marker)
	devtest.WaitUntil(b.t, "the archive has the marker", func() bool {
		output, _, err := b.RunCommand(append([]string{"export", "-", "--source", archivePath, "--prefix", "marker"}, exportFlags...)...)
		return err == nil && strings.Contains(output, marker)
	})
	return time.Now().Format(time.RFC3339Nano)
}

func TestUndo_ReversesAJobOnceAndKeepsLaterPayments(t *testing.T) {
	b, undo := startUndoTest(t)
	for _, record := range []string{"{acct:bob}/balance 50", "{acct:carol}/balance 7", "{acct:bob}/tier gold", "{acct:bob}/card 1", "{acct:carol}/tier gold"} {
		b.RequireSuccess(append([]string{"put"}, strings.Fields(record)...)...)
	}
	start := b.waitForRestorePoint("archive", "before the job")

	sendTransaction := func(idempotencyKey string, operations ...string) {
		b.RequireSuccess("txn", `{"operations":[`+strings.Join(operations, ",")+`]}`, "--idempotency-key", idempotencyKey)
	}
	add := func(account string, delta int) string {
		return fmt.Sprintf(`{"increment":{"key":"{acct:%s}/balance","delta":%d}}`, account, delta)
	}
	sendTransaction("pay/1", add("carol", -2), add("alice", 2))
	sendTransaction("job/1", add("alice", -30), add("bob", 30), `{"append":{"prefix":"{acct:bob}/entries/","value":"+30"}}`)
	sendTransaction("job/2", `{"put":{"key":"{acct:carol}/balance","value":"1000"}}`)
	sendTransaction("job/3", `{"put":{"key":"{acct:bob}/tier","value":"none"}}`, `{"delete":{"key":"{acct:bob}/card"}}`)
	sendTransaction("job/4", `{"put":{"key":"{acct:bob}/tier","value":"closed"}}`)
	sendTransaction("job/5", `{"put":{"key":"{acct:carol}/tier","value":"none"}}`)
	sendTransaction("pay/2", add("carol", -4), add("bob", 4))
	sendTransaction("upgrade", `{"put":{"key":"{acct:carol}/tier","value":"platinum"}}`)
	b.writeUndoFiles(start)
	// The files lack this payment.
	sendTransaction("pay/3", add("alice", -10), add("carol", 10))

	b.requireError("1 of 5 requests need a manual decision", undo, "before.jsonl changes.jsonl job.jsonl")
	b.requireCounter(62, "{acct:alice}/balance")
	for range 2 {
		b.requireError(`CONFLICT: set "{acct:carol}/tier" to "gold": another writer`, undo, "-apply before.jsonl changes.jsonl job.jsonl")
		b.requireCounter(100+2-10, "{acct:alice}/balance")
		b.requireCounter(50+4, "{acct:bob}/balance")
		b.requireCounter(7-2-4+10, "{acct:carol}/balance")
		require.Equal(t, "{acct:bob}/balance\t54\n{acct:bob}/card\t1\n{acct:bob}/tier\tgold\n", b.RequireSuccess("scan", "{acct:bob}/"))
		require.Equal(t, "platinum", b.RequireSuccess("get", "{acct:carol}/tier"))
	}
	b.requireError("has the changes of 0 of them", undo, "before.jsonl /dev/null job.jsonl")
}

// startUndoTest returns a cluster with an archive, in a new working directory.
func startUndoTest(t *testing.T) (b bank, undo []string) {
	b, undo = startBank(t), buildExample(t, "undo")
	t.Chdir(t.TempDir())
	archiver := exec.CommandContext(t.Context(), devtest.BuildBinary(t), "archive", "archive", "--endpoints", b.Endpoints[0])
	require.NoError(t, archiver.Start())
	t.Cleanup(func() { _ = archiver.Wait() })
	return b, undo
}

// writeUndoFiles selects the requests whose idempotency keys begin with "job/".
func (b bank) writeUndoFiles(start string) {
	b.waitForRestorePoint("archive", "after the job")
	b.RequireSuccess("export", "before.jsonl", "--source", "archive", "--until", start)
	changes, job := b.RequireSuccess("feed", "--source", "archive", "--since", start), ""
	for line := range strings.Lines(changes) {
		if strings.Contains(line, `"idempotency_key":"job/`) {
			job += line
		}
	}
	require.NoError(b.t, os.WriteFile("changes.jsonl", []byte(changes), 0o600))
	require.NoError(b.t, os.WriteFile("job.jsonl", []byte(job), 0o600))
}

func TestUndo_ReversesAnErasureOfTheJobAndKeepsThatOfAnother(t *testing.T) {
	b, undo := startUndoTest(t)
	for batch := range 2 {
		var puts []string
		for index := range 100 {
			puts = append(puts, fmt.Sprintf(`{"put":{"key":"{acct:bob}/%d/%d","value":"1"}}`, batch, index))
		}
		b.RequireSuccess("txn", `{"operations":[`+strings.Join(puts, ",")+`]}`)
	}
	b.RequireSuccess("put", "{acct:carol}/address", "secret")
	b.RequireSuccess("put", "points", "50")
	expected, start := b.RequireSuccess("scan", "{acct:bob}/", "--limit", "1000"), b.waitForRestorePoint("archive", "before the job")
	b.RequireSuccess("erase", "{acct:bob}", "--idempotency-key", "job/1")
	b.RequireSuccess("delete", "{acct:carol}/address", "--idempotency-key", "job/2")
	b.RequireSuccess("erase", "{acct:carol}")
	b.RequireSuccess("delete", "points", "--idempotency-key", "job/3")
	b.RequireSuccess("incr", "points", "5", "--idempotency-key", "job/4")
	b.writeUndoFiles(start)

	b.requireError(`the partition "acct:carol" was erased since`, undo, "-apply before.jsonl changes.jsonl job.jsonl")
	require.Equal(t, expected, b.RequireSuccess("scan", "{acct:bob}/", "--limit", "1000"))
	require.Empty(t, b.RequireSuccess("scan", "{acct:carol}/"))
	b.requireCounter(50, "points")
}

func TestUndo_OrdersTransactionsByTheChangesOfEachKey(t *testing.T) {
	b, undo := startBank(t), buildExample(t, "undo")
	t.Chdir(t.TempDir())
	// The second transaction comes first in the shard of the account.
	const changes = `{"shard":"1","index":"5","transaction_id":"2","changes":[{"type":"increment","key":"{acct:alice}/balance","delta":"5","version":"2"}]}
{"shard":"2","index":"5","transaction_id":"1","changes":[{"type":"put","key":"checkpoint","value":"1","version":"2"}]}
{"shard":"2","index":"6","transaction_id":"2","changes":[{"type":"put","key":"checkpoint","value":"2","version":"3"}]}
`
	require.NoError(t, os.WriteFile("changes.jsonl", []byte(changes), 0o600))
	b.RequireSuccess("put", "checkpoint", "2")
	output, err := b.runProgram(undo, "-apply /dev/null changes.jsonl changes.jsonl")
	require.NoError(t, err, output)
	b.requireCounter(95, "{acct:alice}/balance")
}
