package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/devcluster"
	"github.com/dorellpay/onelog/internal/jsonapi"
	"github.com/dorellpay/onelog/internal/keyspace"
	"github.com/dorellpay/onelog/internal/recovery"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	openingBalance = 100
	paymentAmount  = 25
	// firstPaymentID is equal to the next ones as a floating-point number.
	firstPaymentID = 202701100000000000
)

// side is what a payment does in one account. ACCOUNT in its operations stands for the partition key.
type side struct {
	// setup precedes the copy.
	setup, operations, opposites string
	// balanceDelta and holdDelta are the effects of operations.
	balanceDelta, holdDelta int
}

const (
	debit  = `{"increment": {"key": "ACCOUNT/balance", "delta": -25}}`
	credit = `{"increment": {"key": "ACCOUNT/balance", "delta": 25}}`
	// The hold outlasts the test, so that no refund depends on its speed.
	putHold    = `{"put": {"key": "ACCOUNT/hold/1", "value": "25", "ttl": "1h", "if_absent": true, "on_expiry": [` + credit + `]}}`
	deleteHold = `{"delete": {"key": "ACCOUNT/hold/1", "if_present": true}}`
)

var (
	payer        = side{operations: debit, opposites: credit, balanceDelta: -paymentAmount}
	payee        = side{operations: credit, opposites: debit, balanceDelta: paymentAmount}
	order        = side{operations: `{"put": {"key": "ACCOUNT/order", "value": "authorized"}}`, opposites: `{"delete": {"key": "ACCOUNT/order"}}`}
	newHold      = side{operations: debit + "," + putHold, opposites: credit + "," + deleteHold, balanceDelta: -paymentAmount, holdDelta: paymentAmount}
	takenHold    = side{setup: newHold.operations, operations: deleteHold, opposites: putHold, holdDelta: -paymentAmount}
	paymentKinds = [][2]side{{payer, payee}, {order, newHold}, {payee, takenHold}, {takenHold, payee}}
)

// payment has its home at index 0 of its arrays, and its participant at index 1. Each has a shard of its own.
type payment struct {
	id       string
	hasKey   bool
	sides    [2]side
	accounts [2]string
	ends     [2]copyEnd
}

func listPayments() (payments []payment) {
	for _, sides := range paymentKinds {
		for _, hasKey := range []bool{true, false} {
			for homeEnd := range endsAfter + 1 {
				for partEnd := range endsAfter + 1 {
					payments = append(payments, payment{id: fmt.Sprint(firstPaymentID + len(payments)), hasKey: hasKey, sides: sides, ends: [2]copyEnd{homeEnd, partEnd}})
				}
			}
		}
	}
	for number, missingCount := 0, 2*len(payments); missingCount > 0; number++ {
		account := fmt.Sprintf("{acct:%d}", number)
		index := keyspace.GetShard(keyspace.GetSlot([]byte(account)), uint32(2*len(payments))) - 1
		if target := &payments[index/2].accounts[index%2]; *target == "" {
			*target, missingCount = account, missingCount-1
		}
	}
	return payments
}

func (p payment) formatSide(index int, operations, entry string) string {
	return strings.ReplaceAll(fmt.Sprintf(`%s, {"append": {"prefix": "ACCOUNT/entries/", "value": %q}}`, operations, entry), "ACCOUNT", p.accounts[index])
}

func formatTransaction(operations ...string) string {
	return `{"operations": [` + strings.Join(operations, ",") + "]}"
}

func (p payment) formatWhole() string {
	return formatTransaction(p.formatSide(0, p.sides[0].operations, p.id), p.formatSide(1, p.sides[1].operations, p.id))
}

// getExpectedState returns "" for a part that the shards decide, or that is not in its copy.
func (p payment) getExpectedState() recovery.PartState {
	switch {
	case p.ends[1] != endsWithin, p.ends[0] == endsWithin, p.ends[0] == endsAfter && p.hasKey:
		return ""
	case p.hasKey:
		return recovery.PartWaits
	}
	return recovery.PartUnknown
}

// countSides returns 1 for each side that has the payment once the waiting parts have ended.
func (p payment) countSides() (counts [2]int) {
	if p.ends[0] != endsBefore {
		counts[0] = 1
	}
	if p.ends[1] == endsAfter || p.ends[1] == endsWithin && p.getExpectedState() == "" {
		counts[1] = 1
	}
	return counts
}

func sendTransaction(t *testing.T, store *client.Client, document, idempotencyKey string) *onelogv1.Response {
	operations, failure := jsonapi.DecodeTransaction([]byte(document))
	require.Nil(t, failure, document)
	return sendOperations(t, store, operations, idempotencyKey)
}

func sendOperations(t *testing.T, store *client.Client, operations []*onelogv1.Operation, idempotencyKey string) *onelogv1.Response {
	message := &onelogv1.Request{Operations: operations}
	if idempotencyKey != "" {
		message.Idempotency = &onelogv1.Idempotency{Key: []byte(idempotencyKey)}
	}
	response := store.Do(devtest.NewContext(t), message)
	require.Nil(t, response.Error)
	require.Empty(t, response.Decision)
	return response
}

// operator runs the commands of the page.
type operator struct {
	t         *testing.T
	cluster   *clustertest.Cluster
	directory string
	commands  []string
	// holdTTL is that of a repaired hold whose capture or void follows.
	holdTTL string
}

// The commands of the page, in its order.
const (
	listParts = iota
	endParts
	settleUnknown
	addUpMoney
	countEntries
	repeatPayment
	repairAccount
	resumeExpiry
	commandCount
)

func newOperator(t *testing.T, c *clustertest.Cluster) *operator {
	const path = "../../docs/operate/reconcile.md"
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	o := &operator{t: t, cluster: c, directory: t.TempDir(), commands: clustertest.ReadCodeBlocks(t, path, "sh")}
	require.Len(t, o.commands, commandCount)
	match := regexp.MustCompile(`"ttl": "(\w+)"`).FindSubmatch(page)
	require.NotNil(t, match)
	o.holdTTL = string(match[1])
	return o
}

func (o *operator) runCommand(index int, variables ...string) string {
	return o.cluster.RequireScript(o.directory, o.commands[index], variables...)
}

func (o *operator) readNumber(index int, variables ...string) int {
	number, err := strconv.Atoi(strings.TrimSpace(o.runCommand(index, variables...)))
	require.NoError(o.t, err)
	return number
}

type partList struct {
	Parts []recovery.TransactionPart `json:"transaction_parts"`
}

// saveParts is step 1. It returns the parts by shard ID, once the shards have decided the others.
func (o *operator) saveParts(expectedCount int) map[uint32]recovery.TransactionPart {
	var saved partList
	devtest.WaitUntil(o.t, "the shards have decided what they can prove", func() bool {
		o.runCommand(listParts)
		content, err := os.ReadFile(filepath.Join(o.directory, "parts.json"))
		require.NoError(o.t, err)
		saved = clustertest.DecodeJSON[partList](o.t, string(content))
		return len(saved.Parts) <= expectedCount
	})
	parts := map[uint32]recovery.TransactionPart{}
	for _, part := range saved.Parts {
		parts[part.ShardID] = part
	}
	return parts
}

// repairPayment is step 5. listed is the zero value unless the participant's part has waited.
func (o *operator) repairPayment(p payment, expectedCount int, listed recovery.TransactionPart) {
	name := "PAYMENT=" + p.id
	counts := [2]int{o.readNumber(countEntries, name, "ACCOUNT="+p.accounts[0]), o.readNumber(countEntries, name, "ACCOUNT="+p.accounts[1])}
	if counts == [2]int{} && expectedCount == 1 {
		o.runCommand(repeatPayment, name, "TRANSACTION="+p.formatWhole())
		return
	}
	for index, count := range counts {
		switch {
		case count > expectedCount:
			o.runCommand(repairAccount, name, "OPERATIONS="+formatTransaction(p.formatSide(index, p.sides[index].opposites, "reversed/"+p.id)))
		case count < expectedCount && index == 0:
			o.runCommand(repeatPayment, name, "TRANSACTION="+formatTransaction(p.formatSide(index, p.sides[index].operations, p.id)))
		case count < expectedCount && listed.State == recovery.PartUnknown:
			o.runCommand(repairAccount, name, "OPERATIONS="+string(listed.Transaction))
		case count < expectedCount:
			o.runCommand(repairAccount, name, "OPERATIONS="+formatTransaction(p.formatSide(index, p.sides[index].operations, p.id)))
		}
	}
}

// callerFunc is step 3 for a payment with an idempotency key, or a retry that was not stopped. It updates counts, and returns whether the caller takes the payment as applied.
type callerFunc func(t *testing.T, store *client.Client, p payment, counts *[2]int) (isApplied bool)

func keepAcknowledgement(*testing.T, *client.Client, payment, *[2]int) bool { return true }

func repeatRequest(t *testing.T, store *client.Client, p payment, counts *[2]int) bool {
	response := sendTransaction(t, store, p.formatWhole(), p.id)
	if response.Outcome == request.Applied && !response.IsReplayed {
		counts[0], counts[1] = counts[0]+1, counts[1]+1
	}
	return response.Outcome == request.Applied
}

func resolveRequest(t *testing.T, store *client.Client, p payment, _ *[2]int) bool {
	return sendOperations(t, store, []*onelogv1.Operation{{Type: request.Resolve, Key: []byte(p.accounts[0])}}, p.id).Resolution.Outcome == request.Applied
}

func TestReconcilePage_ConservesTheMoneyOfEveryCopy(t *testing.T) {
	payments, ends := listPayments(), map[uint32]copyEnd{}
	source := clustertest.Start(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ShardCount: 2 * len(payments)})
	store := source.NewClient()
	for number, p := range payments {
		for index, side := range p.sides {
			ends[uint32(2*number+index+1)] = p.ends[index]
			operations := strings.TrimSuffix(fmt.Sprintf(`{"put": {"key": "ACCOUNT/balance", "value": "%d"}},%s`, openingBalance, side.setup), ",")
			require.Equal(t, request.Applied, sendTransaction(t, store, formatTransaction(p.formatSide(index, operations, fmt.Sprint(firstPaymentID-1))), "").Outcome)
		}
	}
	log := recordLog(t, source, func() {
		for _, p := range payments {
			require.Equal(t, request.Applied, sendTransaction(t, store, p.formatWhole(), map[bool]string{true: p.id}[p.hasKey]).Outcome)
		}
	})
	for _, test := range []struct {
		name   string
		hasCut bool
		caller callerFunc
	}{{"acknowledged", false, keepAcknowledgement}, {"repeated", true, repeatRequest}, {"resolved", false, resolveRequest}} {
		t.Run(test.name, func(t *testing.T) {
			path, c := log.writeBackup(t, ends, test.hasCut), source.StartEmptyNodes(1)
			c.RequireSuccess("restore", path)
			c.WaitHealthy()
			followPage(t, c, payments, path, test.caller)
		})
	}
}

func followPage(t *testing.T, c *clustertest.Cluster, payments []payment, backupPath string, caller callerFunc) {
	o, store, waitingCount := newOperator(t, c), c.NewClient(), 0
	for _, p := range payments {
		if p.getExpectedState() != "" {
			waitingCount++
		}
	}
	parts := o.saveParts(waitingCount)
	backupParts := clustertest.DecodeJSON[partList](t, c.RequireSuccess("resume", "--list-parts", "--source", backupPath, "--json")).Parts
	_, exportNotice, err := c.RunCommand("export", "-", "--source", backupPath)
	require.NoError(t, err)
	for number, p := range payments {
		part, expected := parts[uint32(2*number+2)], p.getExpectedState()
		require.Equal(t, expected, part.State, "%+v", p)
		if expected == recovery.PartWaits {
			require.Equal(t, []string{p.id, strings.Trim(p.accounts[0], "{}")}, []string{part.IdempotencyKey, part.HomePartitionKey})
		}
		if expected != "" {
			require.True(t, slices.ContainsFunc(backupParts, func(other recovery.TransactionPart) bool { return other.TransactionID == part.TransactionID }))
			require.Contains(t, exportNotice, part.TransactionID)
		}
	}
	c.RequireFailure("parts of transactions wait", "resume")
	o.runCommand(endParts)

	expectedSum, expectedDifference, expectedCounts := 2*len(payments)*openingBalance, 0, make([]int, len(payments))
	for number, p := range payments {
		counts := p.countSides()
		if !p.hasKey || caller(t, store, p, &counts) {
			expectedCounts[number] = 1
		}
		for index, side := range p.sides {
			expectedDifference += counts[index] * (side.balanceDelta + side.holdDelta)
		}
	}
	require.Equal(t, expectedDifference, o.readNumber(addUpMoney)-expectedSum)
	for number, p := range payments {
		o.repairPayment(p, expectedCounts[number], parts[uint32(2*number+2)])
	}
	require.Equal(t, expectedSum, o.readNumber(addUpMoney))
	o.runCommand(resumeExpiry)

	exported := c.RequireSuccess("export", "-")
	for number, p := range payments {
		for index, side := range p.sides {
			balance, hold := openingBalance+expectedCounts[number]*side.balanceDelta, expectedCounts[number]*side.holdDelta
			if side.setup != "" {
				balance, hold = balance-paymentAmount, hold+paymentAmount
			}
			account := regexp.QuoteMeta(p.accounts[index])
			require.Contains(t, exported, fmt.Sprintf(`"key":"%s/balance","value":"%d"`, p.accounts[index], balance), "%+v", p)
			require.Equal(t, hold > 0, regexp.MustCompile(account+`/hold/1","value":"25".*"expires_at".*"on_expiry"`).MatchString(exported), "%+v", p)
			require.Equal(t, hold > 0, strings.Contains(exported, p.accounts[index]+"/hold/1"), "%+v", p)
		}
	}
}
