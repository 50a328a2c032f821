// Package examples_test runs the example programs against real clusters.
package examples_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const (
	packagePrefix = "github.com/dorellpay/onelog/examples/"
	shardCount    = 16
)

func TestMain(m *testing.M) { devtest.RunMain(m) }

// bank is a cluster in which the account "alice" starts with a balance of 100.
type bank struct {
	*clustertest.Cluster
	t *testing.T
}

func startBank(t *testing.T) bank {
	started := bank{clustertest.Start(t, devcluster.Options{NodeCount: 3, ReplicaCount: 3, ShardCount: shardCount}), t}
	started.RequireSuccess("put", "{acct:alice}/balance", "100")
	return started
}

// runProgram splits arguments at spaces, and returns the program's combined output.
func (b bank) runProgram(program []string, arguments string) (string, error) {
	command := exec.CommandContext(devtest.NewContext(b.t), program[0], slices.Concat(program[1:], strings.Fields(arguments))...)
	command.Env = append(os.Environ(), fmt.Sprint("ONELOG_CLUSTER_ID=", b.GetShape().ClusterID),
		"ONELOG_ENDPOINTS="+strings.Join(b.Endpoints, ","), fmt.Sprintf("TIMEOUT_SECONDS=%f", devtest.GetTimeout(b.t).Seconds()))
	output, err := command.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

func (b bank) requireOutput(expected string, program []string, arguments string) {
	b.t.Helper()
	output, err := b.runProgram(program, arguments)
	require.NoError(b.t, err, output)
	require.Equal(b.t, expected, output)
}

func (b bank) requireError(expected string, program []string, arguments string) {
	b.t.Helper()
	output, err := b.runProgram(program, arguments)
	require.Error(b.t, err, output)
	require.Contains(b.t, output, expected)
}

func (b bank) requireCounter(expected int, key string) {
	b.t.Helper()
	require.Equal(b.t, fmt.Sprint(expected), strings.TrimSpace(b.RequireSuccess("get", key)), key)
}

func buildExample(t *testing.T, name string) []string {
	return []string{devtest.BuildPackage(t, packagePrefix+name)}
}

func TestPayment_AuthorizesExactlyOnce(t *testing.T) {
	b, payment := startBank(t), buildExample(t, "payment")
	authorize := append(slices.Clip(payment), "authorize")
	b.requireOutput("approved: balance 70", authorize, "alice p1 30")
	b.requireOutput("approved: balance 50", authorize, "alice p2 20")
	b.requireOutput("approved: balance 70", authorize, "alice p1 30")
	b.requireError("other parameters", authorize, "alice p1 31")
	b.requireError("declined: insufficient funds", authorize, "alice p3 51")
	b.requireError("positive integer", authorize, "alice p4 -5")
	b.requireError("contains }", authorize, "alice}x p4 5")

	require.NoError(t, b.Kill(1))
	b.requireOutput("approved: balance 0", authorize, "alice p5 50")
	b.requireOutput("approved: balance 30", payment, "release alice p1 30")
	b.requireCounter(70, "{acct:alice}/held")
}

func TestPayment_IsCapturedOrReleasedButNotBoth(t *testing.T) {
	b, payment := startBank(t), buildExample(t, "payment")
	b.requireOutput("approved: balance 70", payment, "authorize alice p1 30")
	b.requireOutput("approved: balance 50", payment, "authorize alice p2 20")
	for range 2 {
		b.requireOutput("approved: balance 50", payment, "capture alice p1 30")
		b.requireOutput("approved: balance 70", payment, "release alice p2 20")
	}
	b.requireError(`its state is "captured 30"`, payment, "release alice p1 30")
	b.requireError(`its state is "released 20"`, payment, "capture alice p2 20")
	b.requireError("not authorized", payment, "capture alice p3 1")
	b.requireCounter(70, "{acct:alice}/balance")
	b.requireCounter(0, "{acct:alice}/held")
}

func TestPayment_IsSettledAfterRefusedAttempts(t *testing.T) {
	b, payment := startBank(t), buildExample(t, "payment")
	for step, expectedBalance := range map[string]string{"capture": "0", "release": "30"} {
		b.RequireSuccess("put", "{acct:"+step+"}/balance", "30")
		b.requireError("not authorized", payment, fmt.Sprintf("%s %[1]s p1 30", step))
		b.requireOutput("approved: balance 0", payment, fmt.Sprintf("authorize %s p1 30", step))
		b.requireError(`its state is "authorized 30"`, payment, fmt.Sprintf("%s %[1]s p1 31", step))
		b.requireOutput("approved: balance "+expectedBalance, payment, fmt.Sprintf("%s %[1]s p1 30", step))
		b.requireCounter(0, "{acct:"+step+"}/held")
	}
}

func TestHold_IsCapturedVoidedOrRefundedOnce(t *testing.T) {
	b, hold := startBank(t), buildExample(t, "hold")
	for range 2 {
		b.requireOutput("authorized: balance 70", hold, "authorize alice p1 30 1h")
		b.requireOutput("authorized: balance 50", hold, "authorize alice p2 20 1h")
		b.requireOutput("captured 25", hold, "capture alice p1 25")
		b.requireOutput("captured 0", hold, "void alice p2")
	}
	b.requireError("the hold is captured 0", hold, "capture alice p2 20")
	b.requireOutput("authorized: balance 65", hold, "authorize alice p3 10 1ms")
	devtest.WaitUntil(t, "the hold is refunded", func() bool { return b.RequireSuccess("get", "{acct:alice}/balance") == "75" })
	b.requireError("the hold is expired", hold, "capture alice p3 10")
}

func TestStatement_ListsEachPostOnceAndNewestFirst(t *testing.T) {
	b, statement := startBank(t), buildExample(t, "statement")
	for index := 1; index <= 4; index++ {
		for range 2 {
			b.requireOutput(fmt.Sprint("posted: balance ", 100-10*index), statement, fmt.Sprintf("post alice e%d -10", index))
		}
	}
	b.requireOutput("already posted", statement, "cancel alice e4")
	b.requireOutput("never posted", statement, "cancel alice e5")
	b.requireError("cancelled", statement, "post alice e5 -10")
	b.requireError("insufficient funds", statement, "post alice e6 -61")
	b.requireError("does not exist", statement, "post bob e7 10")
	b.RequireSuccess("put", "--", "{acct:carol}/balance", "-50")
	b.requireOutput("posted: balance -20", statement, "post carol salary 30")
	b.RequireSuccess("put", "{acct:alice}/frozen", "")
	b.requireError("frozen", statement, "post alice e8 10")

	output, err := b.runProgram(statement, "list alice")
	require.NoError(t, err, output)
	entries, cursor, _ := strings.Cut(output, "cursor: ")
	require.Equal(t, "-10 e4\n-10 e3\n-10 e2\n", entries)
	b.requireOutput("-10 e1", statement, "list alice "+cursor)
}

func TestTransfer_MovesMoneyOnceOrNotAtAll(t *testing.T) {
	getShard := func(key string) uint32 { return keyspace.GetShard(keyspace.GetSlot([]byte(key)), shardCount) }
	require.NotEqual(t, getShard("acct:alice"), getShard("acct:bob"))
	b, transfer := startBank(t), buildExample(t, "transfer")
	b.RequireSuccess("put", "{acct:bob}/balance", "0")
	b.RequireSuccess("put", "{acct:carol}/balance", "10.50")
	var group sync.WaitGroup
	for range 3 {
		group.Go(func() {
			if output, err := b.runProgram(transfer, "send alice bob t1 25"); err != nil {
				t.Errorf("%v: %s", err, output)
			}
		})
	}
	group.Wait()
	require.NoError(t, b.Kill(1))
	b.requireOutput("transferred", transfer, "send alice bob t1 25")
	b.requireError("other parameters", transfer, "send alice bob t1 26")
	b.requireError("insufficient funds", transfer, "send alice bob t2 76")
	b.requireError("does not exist", transfer, "send alice dave t3 5")
	b.requireError("not a signed 64-bit decimal integer", transfer, "send alice carol t4 5")
	b.requireError("partition key", transfer, "send alice alice}/x t5 5")
	b.requireOutput("100", transfer, "sum alice bob")
	b.requireCounter(25, "{acct:bob}/balance")
	require.Regexp(t, `^\S+\t\+25 t1\n$`, b.RequireSuccess("scan", "{acct:bob}/entries/"))
}
