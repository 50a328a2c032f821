package examples_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

func readScripts(t *testing.T, page string, expectedCount int) []string {
	scripts := clustertest.ReadCodeBlocks(t, "../docs/"+page, "sh")
	require.Len(t, scripts, expectedCount, page)
	return scripts
}

func TestManual_MovesMoneyOnceWithEachCommand(t *testing.T) {
	b := startBank(t)
	b.RequireSuccess("put", "{acct:7}/balance", "150")
	b.RequireSuccess("put", "{shop:9}/balance", "0")
	for range 2 {
		b.RequireScript("", readScripts(t, "develop/payments.md", 1)[0])
		b.RequireScript("", readScripts(t, "concepts/transactions.md", 1)[0])
		b.requireCounter(150-100-25, "{acct:7}/balance")
		b.requireCounter(97+25, "{shop:9}/balance")
		b.requireCounter(3, "{fee}/balance")
		require.Regexp(t, `^\S+\t\+97 acct:7\n\S+\t\+25 acct:7\n$`, b.RequireSuccess("scan", "{shop:9}/entries/"))
	}

	hold := readScripts(t, "concepts/expiry.md", 2)[1]
	require.Contains(t, hold, "--ttl 7d")
	b.RequireScript("", strings.Replace(hold, "--ttl 7d", "--ttl 1ms", 1))
	devtest.WaitUntil(t, "the hold has expired", func() bool { return b.RequireSuccess("scan", "{acct:7}/hold/") == "" })
	b.requireCounter(50, "{acct:7}/balance")
}

func TestManual_UndoesAJobWithTLSAndAnEncryptedArchive(t *testing.T) {
	scripts, undo, directory := readScripts(t, "operate/undo.md", 3), buildExample(t, "undo")[0], t.TempDir()
	b := bank{clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: shardCount, TLS: true}), t}
	files := devcluster.GetCertificateFiles(filepath.Dir(b.GetDataDirectory(1)), "admin")
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	identityPath, archivePath := filepath.Join(directory, "backup.key"), filepath.Join(directory, "archive")
	require.NoError(t, os.WriteFile(identityPath, []byte(identity.String()), 0o600))
	t.Setenv("ONELOG_TLS_CA", files.CA)
	t.Setenv("ONELOG_TLS_CERT", files.Certificate)
	t.Setenv("ONELOG_TLS_KEY", files.Key)
	t.Setenv("TIMEOUT_SECONDS", fmt.Sprint(int(devtest.GetTimeout(t)/time.Second)))
	b.StartCommand("archive", archivePath, "--encrypt-to", identity.Recipient().String())

	b.RequireSuccess("put", "{acct:alice}/balance", "100")
	b.RequireSuccess("put", "{acct:bob}/balance", "50")
	start := b.waitForRestorePoint(archivePath, "before the job", "--identity", identityPath)
	b.RequireSuccess("txn", "--idempotency-key", "interest-2030-01/1",
		`{"operations":[{"increment":{"key":"{acct:alice}/balance","delta":30}},{"put":{"key":"{acct:bob}/balance","value":"1000"}}]}`)
	b.RequireSuccess("incr", "{acct:bob}/balance", "4", "--idempotency-key", "pay/1")
	b.waitForRestorePoint(archivePath, "after the job", "--identity", identityPath)

	replacer := strings.NewReplacer("s3://bucket/onelog/payments", archivePath, "go run ./examples/undo", undo)
	for range 2 {
		for _, script := range scripts {
			b.RequireScript(directory, replacer.Replace(script), "START="+start)
		}
		b.requireCounter(100, "{acct:alice}/balance")
		b.requireCounter(54, "{acct:bob}/balance")
		// A repeat has the same files.
		scripts = scripts[len(scripts)-1:]
	}
}
