package recovery_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

const (
	shop         = "{shop:9}"
	boundedDebit = `{"increment": {"key": "ACCOUNT/balance", "delta": -25, "min": 0}}`
)

func newPayment(id, home, homeOperations, shopOperations string) payment {
	return payment{id: id, accounts: [2]string{home, shop}, sides: [2]side{{operations: homeOperations}, {operations: shopOperations}}}
}

// The sum is right in each of the wrong outcomes, so this checks each account. The backup lacks all payments.
func TestReconcilePage_KeepsBoundsAndEndsEachHoldOnce(t *testing.T) {
	const spender, voider, buyer, lateBuyer = "{acct:1}", "{acct:2}", "{acct:3}", "{acct:4}"
	const originalTTL = "1s"
	source := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 4})
	for account, operations := range map[string]string{spender: credit, voider: putHold, buyer: credit, lateBuyer: credit} {
		source.RequireSuccess("txn", strings.ReplaceAll(formatTransaction(operations), "ACCOUNT", account))
	}
	path, c := filepath.Join(t.TempDir(), "backup"), source.StartEmptyNodes(1)
	source.RequireSuccess("backup", path)
	c.RequireSuccess("restore", path)
	c.WaitHealthy()
	o, store := newOperator(t, c), c.NewClient()

	authorize := func(account, ttl string) payment {
		return newPayment("authorize/"+account, account, strings.Replace(newHold.operations, "1h", ttl, 1), order.operations)
	}
	acknowledged := []payment{
		newPayment("transfer/1", spender, debit, credit),
		newPayment("void/1", voider, deleteHold+","+credit, order.operations),
		authorize(buyer, o.holdTTL),
		// This hold had expired before the loss.
		authorize(lateBuyer, "1ms"),
		newPayment("capture/1", buyer, deleteHold, credit),
	}
	// The lost payments would have declined these.
	unknown := []payment{newPayment("transfer/2", spender, boundedDebit, credit), newPayment("capture/2", voider, deleteHold, credit)}

	require.Empty(t, o.saveParts(0))
	o.runCommand(endParts)
	for _, p := range unknown {
		o.runCommand(settleUnknown, "PAYMENT="+p.id, "FIRST_KEY="+p.accounts[0]+"/balance", "TRANSACTION="+p.formatWhole())
	}
	for _, p := range acknowledged {
		o.runCommand(repeatPayment, "PAYMENT="+p.id, "TRANSACTION="+p.formatWhole())
		if strings.HasPrefix(p.id, "authorize/") {
			c.RequireSuccess("put", "{timer}", "running", "--ttl", originalTTL)
			devtest.WaitUntil(t, "the hold's original TTL has passed", func() bool { return c.RequireSuccess("scan", "{timer}") == "" })
		}
	}
	require.Equal(t, 4*paymentAmount, o.readNumber(addUpMoney))
	o.runCommand(resumeExpiry)

	for _, p := range unknown {
		require.Equal(t, request.ConditionFailed, sendTransaction(t, store, p.formatWhole(), "again/"+p.id).Outcome, p.id)
	}
	for account, expected := range map[string]int{spender: 0, voider: paymentAmount, buyer: 0, lateBuyer: paymentAmount, shop: 2 * paymentAmount} {
		require.Empty(t, c.RequireSuccess("scan", account+"/hold/"))
		require.Equal(t, fmt.Sprint(expected), c.RequireSuccess("get", account+"/balance"), account)
	}
}
