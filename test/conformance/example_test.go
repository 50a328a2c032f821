//go:build external

package conformance_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

func TestLedgerExample_MovesMoneyOnce(t *testing.T) {
	const unknownLine = "transfer-1: outcome unknown, repeating\n"
	const expected = "transfer-1: balance 70\ntransfer-2: declined\ncapture-1: balance 50\n5 capture-1\n-25 hold-1\n-30 transfer-1\n"
	cluster := devtest.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	runForEachLanguage(t, func(t *testing.T, current library) {
		to, isFirstAttempt := newTarget(cluster).addProxies(t), true
		to.proxies.setActions(func(attempt *onelogv1.Request) action {
			if string(attempt.Idempotency.GetKey()) == "transfer-1" && isFirstAttempt {
				isFirstAttempt = false
				return action{isExecuted: true, answer: newExpiry(nil, nil).answer}
			}
			return action{}
		})
		for run := range 2 {
			output, err := current.newCommand(t, to, "ledger", current.name, current.name+"-shop").CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.True(t, run > 0 || strings.HasPrefix(string(output), unknownLine), "%s", output)
			require.Equal(t, expected, strings.ReplaceAll(string(output), unknownLine, ""))
		}
		libraries[0].startDriver(t, to).requireValue("50", "{acct:"+current.name+"-shop}/balance")
	})
}
