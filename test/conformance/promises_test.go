//go:build external && linux

package conformance_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/faultnode"
	"github.com/dorellpay/onelog/internal/testkit/history"
)

// namespaceVariable is set in the process that has its own network, mount and PID namespace, to the namespaces of its parent.
const namespaceVariable = "PROMISES_IN_NAMESPACE"

var (
	promiseRoundCount   = flag.Int("promises.rounds", 0, "how often TestPromises injects each fault; 0 skips the test")
	promiseSeed         = flag.Uint64("promises.seed", 0, "the seed of the order and the nodes of the faults; 0 means a random one")
	promiseNodeCount    = flag.Int("promises.nodes", 7, "the number of nodes, above -promises.replicas")
	promiseReplicaCount = flag.Int("promises.replicas", 5, "the number of replicas per shard")
	promiseFaultPattern = flag.String("promises.faults", "", "a regular expression that selects faults by name")
)

// runRecord is all that the clients sent and received in one run, and when the faults were active.
type runRecord struct {
	calls    history.History
	payments *paymentLoad
	probes   *probeLoad
	flood    *floodLoad
	faults   *faultRecord
	feeds    []*recordedFeed
	// finalState is an export of the cluster after the last write, and copies are those of backups and restores.
	finalState storedState
	copies     []storedState
}

// TestPromises checks the promises of docs/concepts/guarantees.md through every library and HTTP, under combined faults
// and overload. It then alters the record, and requires that each check reports its alteration. It needs root.
func TestPromises(t *testing.T) {
	if *promiseRoundCount == 0 {
		t.Skip("-promises.rounds is 0")
	}
	if os.Getenv(namespaceVariable) == "" {
		runInNamespaces(t)
		return
	}
	for *promiseSeed == 0 {
		*promiseSeed = uint64(rand.Uint32())
	}
	t.Logf("-promises.seed %d", *promiseSeed)
	record := recordRun(t, startFaultyCluster(t, rand.New(rand.NewPCG(*promiseSeed, 0))))
	for _, check := range promiseChecks {
		report := check.run(record)
		t.Logf("%s:\n%v", check.name, report)
		assert.Zero(t, report.countViolations(), "violations of %q", check.name)
	}
	if t.Failed() || *promiseFaultPattern != "" {
		return
	}
	for _, check := range promiseChecks {
		for _, alteration := range check.alterations {
			undo := alteration.apply(record)
			assert.NotZero(t, check.run(record).getResult(alteration.rule).violationCount, "the rule %q accepts an altered record", alteration.rule)
			undo()
		}
		t.Logf("%s: %d alterations tried", check.name, len(check.alterations))
	}
}

// runInNamespaces builds the programs, which can need the network, and then runs the test in a child process.
func runInNamespaces(t *testing.T) {
	for _, current := range libraries[1:] {
		require.NoError(t, installErrors[current.language]())
	}
	binaryDirectory := t.TempDir()
	for _, binary := range []string{devtest.BuildBinary(t), devtest.BuildPackage(t, faultnode.MainPackage)} {
		require.NoError(t, os.Symlink(binary, filepath.Join(binaryDirectory, filepath.Base(binary))))
	}
	child := exec.CommandContext(t.Context(), os.Args[0], append(os.Args[1:], "-test.run=^TestPromises$", "-test.v")...)
	child.Env = append(os.Environ(), namespaceVariable+"="+strings.Join(listNamespaces(t), " "), "CLIENTS_INSTALL_DIRECTORY="+installDirectory, "DEVTEST_BINARY_DIRECTORY="+binaryDirectory)
	// The end of the child ends all processes of its PID namespace, also after a panic.
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	require.NoError(t, child.Run())
}

func listNamespaces(t *testing.T) (names []string) {
	for _, kind := range []string{"net", "mnt"} {
		name, err := os.Readlink("/proc/self/ns/" + kind)
		require.NoError(t, err)
		names = append(names, name)
	}
	return names
}

func recordRun(t *testing.T, c *faultyCluster) *runRecord {
	record := &runRecord{faults: &c.record, flood: c.flood, probes: newProbeLoad(c)}
	c.record.entriesPerSync = record.probes.measureEntriesPerSync(t)
	clients := startAllClients(t, c)
	record.payments = newPaymentLoad(t, clients)
	workload := history.NewWorkload(history.Config{
		Clients: clients, Seed: *promiseSeed, MeanInterval: 20 * time.Millisecond, HasStatements: true, LedgerWorkerCount: 4,
	})
	copier := startCopier(t, c)
	record.feeds = startFeeds(t, c, "from the start")

	ctx, stopLoad := context.WithCancel(t.Context())
	var loads sync.WaitGroup
	defer loads.Wait()
	defer stopLoad()
	for _, run := range []func(context.Context){workload.Run, record.payments.run, record.probes.run, copier.takeBackups} {
		loads.Go(func() { run(ctx) })
	}
	pattern := regexp.MustCompile(*promiseFaultPattern)
	for round := range *promiseRoundCount {
		for position, index := range c.random.Perm(len(combinedFaults)) {
			if position == len(combinedFaults)*2/3 && round == *promiseRoundCount-1 {
				record.feeds = append(record.feeds, startFeeds(t, c, "from a later snapshot")...)
			}
			if fault := combinedFaults[index]; pattern.MatchString(fault.name) {
				startTime := time.Now()
				c.faultName = fmt.Sprint(fault.name, " at ", startTime.Format(time.TimeOnly))
				fault.inject(c)
				healTime := time.Now()
				c.healFaults()
				t.Logf("%s: lasted %.1f s, healthy %.1f s later", c.faultName, healTime.Sub(startTime).Seconds(), time.Since(healTime).Seconds())
				time.Sleep(healthyDuration)
			}
		}
	}
	stopLoad()
	loads.Wait()
	require.NoError(t, workload.Finish(devtest.NewContext(t)))
	record.calls = workload.GetHistory()
	waitForRefunds(t, c.Cluster)
	record.feeds = append(record.feeds, startFeeds(t, c, "from the final snapshot")...)
	finishFeeds(t, c, record.feeds)
	record.finalState = exportState(t, c.Cluster, "the final export", time.Now())
	c.RequireSuccess("verify")
	record.copies = copier.collectCopies(record.payments, record.finalState)
	return record
}
