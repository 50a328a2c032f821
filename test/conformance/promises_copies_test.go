//go:build external && linux

package conformance_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/clock"
	"github.com/dorellpay/onelog/internal/request"
	"github.com/dorellpay/onelog/internal/testkit/clustertest"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const (
	// endKey is the last write that a feed gets.
	endKey = paymentPrefix + "end}/end"
	// clockTolerance is the allowed difference between cluster time and the host's clock.
	clockTolerance    = 500 * time.Millisecond
	restorePointCount = 8
)

// storedState is the records of an export. The cluster had that state between notBefore and, unless it is zero, notAfter.
type storedState struct {
	name                string
	records             map[string]string
	notBefore, notAfter time.Time
}

func exportState(t *testing.T, c *clustertest.Cluster, name string, notBefore time.Time, arguments ...string) storedState {
	return parseExport(t, name, notBefore, c.RequireSuccess(append([]string{"export", "-"}, arguments...)...))
}

func parseExport(t *testing.T, name string, notBefore time.Time, lines string) storedState {
	state := storedState{name: name, records: map[string]string{}, notBefore: notBefore}
	for line := range strings.Lines(lines) {
		var record struct{ Key, Value string }
		if assert.NoError(t, json.Unmarshal([]byte(line), &record), line) && record.Value != "" && !strings.Contains(line, `"idempotency_key`) {
			state.records[record.Key] = record.Value
		}
	}
	return state
}

func waitForRefunds(t *testing.T, c *clustertest.Cluster) {
	devtest.WaitUntil(t, "all holds have expired", func() bool {
		return !strings.Contains(c.RequireSuccess("export", "-", "--prefix", paymentPrefix), "/holds/")
	})
}

// copier runs an archive, and takes backups and exports while the faults go on.
type copier struct {
	cluster     *faultyCluster
	archivePath string
	archiver    *clustertest.Command
	states      []storedState
}

func startCopier(t *testing.T, c *faultyCluster) *copier {
	archivePath := filepath.Join(t.TempDir(), "archive")
	started := &copier{cluster: c, archivePath: archivePath, archiver: c.StartCommand("archive", archivePath, "--backup-interval=90s")}
	devtest.WaitUntil(t, "the archive has a backup", func() bool { _, _, err := c.RunCommand("backup", "--check", archivePath); return err == nil })
	return started
}

func (k *copier) takeBackups(ctx context.Context) {
	c, directory := k.cluster, filepath.Join(filepath.Dir(k.archivePath), "backup")
	for isBackup := true; clock.Sleep(ctx, rand.N(10*time.Second)) == nil; isBackup = !isBackup {
		startTime, name, arguments := time.Now(), "the export", []string{"export", "-", "--prefix", paymentPrefix, "--timeout=20s"}
		var diagnostics, lines string
		var err error
		if isBackup {
			_, diagnostics, err = c.RunCommand("backup", directory, "--timeout=20s")
			name, arguments = "the backup", append(arguments, "--source", directory)
		}
		if err == nil {
			lines, diagnostics, err = c.RunCommand(arguments...)
			assert.False(c.t, isBackup && err != nil && ctx.Err() == nil, "a complete backup is unreadable: %s", diagnostics)
		}
		if name += startTime.Format(" of " + time.TimeOnly); err == nil {
			k.states = append(k.states, parseExport(c.t, name, startTime, lines))
		} else {
			c.t.Logf("%s failed: %s", name, diagnostics[max(0, len(diagnostics)-300):])
		}
		assert.NoError(c.t, os.RemoveAll(directory))
	}
}

// collectCopies adds random restore points of the archive, its last one, and a restore of one into new nodes.
func (k *copier) collectCopies(load *paymentLoad, finalState storedState) []storedState {
	c, t := k.cluster, k.cluster.t
	source := []string{"--source", k.archivePath, "--prefix", paymentPrefix}
	var last storedState
	devtest.WaitUntil(t, "the archive has the last write", func() bool {
		last = exportState(t, c.Cluster, "the last restore point", finalState.notBefore, source...)
		return last.records[endKey] != ""
	})
	require.NoError(t, k.archiver.Stop(os.Interrupt))
	type pointRange struct {
		FirstTime time.Time `json:"first_time"`
		LastTime  time.Time `json:"last_time"`
	}
	ranges := clustertest.DecodeJSON[struct {
		RestorePoints []pointRange `json:"restore_points"`
	}](t, c.RequireSuccess("backup", "--check", "--json", k.archivePath)).RestorePoints
	t.Logf("restore points: %v", ranges)
	states := append(slices.Clone(k.states), last)
	var until string
	for range restorePointCount {
		chosen := ranges[c.random.IntN(len(ranges))]
		pointTime := chosen.FirstTime.Add(time.Duration(c.random.Float64() * float64(chosen.LastTime.Sub(chosen.FirstTime))))
		until = pointTime.Format(time.RFC3339Nano)
		state := exportState(t, c.Cluster, "the restore point before "+until, time.Time{}, append(source, "--until", until)...)
		state.notAfter = pointTime.Add(clockTolerance)
		states = append(states, state)
	}
	c.applyToNodes(c.Kill, c.nodeIDs...)
	return append(states, k.restoreCluster(load, states[len(states)-1], until)...)
}

// restoreCluster also repeats the last payments of point in the restored cluster, and lets its holds expire.
func (k *copier) restoreCluster(load *paymentLoad, point storedState, until string) []storedState {
	t, restored := k.cluster.t, k.cluster.StartEmptyNodes(3)
	restored.RequireSuccess("restore", k.archivePath, "--until", until, "--replicas=3", fmt.Sprint("--shards=", 2*promiseShardCount))
	restored.WaitHealthy()
	first := exportState(t, restored, "the restored cluster", time.Time{}, "--prefix", paymentPrefix)
	assert.True(t, assert.ObjectsAreEqual(point.records, first.records), "the restored cluster differs from the export of its restore point")
	store, ledger, repeatCount := restored.NewClient(), point.loadLedger(load.payments), 0
	for _, p := range slices.Backward(load.payments) {
		if ledger.entryCounts[p.id] != 0 && p.message.Idempotency != nil && repeatCount < 200 {
			response := store.Do(devtest.NewContext(t), p.message.CloneVT())
			if !assert.True(t, response.Outcome == request.Applied && response.IsReplayed, "the repeat of %v after the restore returned %v", p.message, response) {
				break
			}
			repeatCount++
		}
	}
	restored.RequireSuccess("resume")
	waitForRefunds(t, restored)
	resumed := exportState(t, restored, "the resumed cluster", time.Time{}, "--prefix", paymentPrefix)
	// A hold that was captured after the restore point is refunded here.
	return []storedState{first, resumed}
}

func (s storedState) loadLedger(payments []*payment) *ledgerState {
	ledger := newLedgerState(payments)
	for key, value := range s.records {
		ledger.setRecord(key, value)
	}
	return ledger
}

// recordedFeed has the batches of one consumer of the payments, which starts from a snapshot.
type recordedFeed struct {
	*consumer
	name      string
	startTime time.Time
}

func startFeeds(t *testing.T, c *faultyCluster, suffix string) []*recordedFeed {
	startTime := time.Now()
	overHTTP, ofCommand := &consumer{}, &consumer{}
	feeds := []*recordedFeed{{overHTTP, "http " + suffix, startTime}, {ofCommand, "command " + suffix, startTime}}
	command := exec.CommandContext(t.Context(), devtest.BuildBinary(t), "feed", "--from-snapshot", "--print-cursors", "--prefix", paymentPrefix,
		"--endpoints", strings.Join(c.Endpoints, ","), fmt.Sprint("--cluster-id=", c.GetShape().ClusterID))
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	require.NoError(t, command.Start())
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	readers.Go(func() { newHTTPNodes(c).readChanges(t.Context(), overHTTP) })
	readers.Go(func() {
		decodeFeedLines(output, ofCommand.addBatch)
		failure := &onelogv1.FeedFailure{Message: fmt.Sprint(command.Wait(), ": ", &diagnostics)}
		if strings.Contains(failure.Message, "cursor expired") {
			failure.Code = "cursor_expired"
		}
		ofCommand.addBatch(&onelogv1.ChangeBatch{Failure: failure})
	})
	for _, current := range libraries {
		started := current.startConsumer(t, newTarget(c.Cluster.Cluster), &onelogv1.ChangesRequest{Prefix: []byte(paymentPrefix), FromSnapshot: true})
		feeds = append(feeds, &recordedFeed{started, current.name + " " + suffix, startTime})
	}
	return feeds
}

// finishFeeds writes endKey, and keeps each feed's batches up to the next cut or to its failure.
func finishFeeds(t *testing.T, c *faultyCluster, feeds []*recordedFeed) {
	c.RequireSuccess("put", endKey, "end")
	for _, feed := range feeds {
		live, hasEnd := feed.consumer, false
		feed.consumer = &consumer{}
		devtest.WaitUntil(t, "the feed "+feed.name+" has the last write", func() bool {
			live.mutex.Lock()
			defer live.mutex.Unlock()
			for _, batch := range live.batches[len(feed.batches):] {
				feed.batches = append(feed.batches, batch)
				hasEnd = hasEnd || slices.ContainsFunc(batch.ChangeSets, func(set *onelogv1.ChangeSet) bool { return string(set.Changes[0].Key) == endKey })
				if hasEnd && batch.Cut != nil || batch.Failure != nil {
					return true
				}
			}
			return false
		})
	}
}

// feedLine has the fields of all lines of the HTTP feed.
type feedLine struct {
	Shard          uint32 `json:"shard,string"`
	Index          uint64 `json:"index,string"`
	IdempotencyKey string `json:"idempotency_key"`
	Snapshot       bool
	Changes        []struct {
		Type, Key, Value string
		Delta            int64  `json:"delta,string"`
		Version          uint64 `json:"version,string"`
		ExpiresAt        string `json:"expires_at"`
	}
	Cursor string
	Cut    *struct{}
	Error  struct{ Code string }
	Code   string
}

// readChanges follows the feed through random nodes, as docs/develop/feed.md describes, until ctx ends or the feed fails.
func (nodes httpNodes) readChanges(ctx context.Context, to *consumer) {
	var cursor, code string
	for clock.Sleep(ctx, 100*time.Millisecond) == nil {
		node, query := nodes[rand.IntN(len(nodes))], url.Values{"prefix": {paymentPrefix}, "from_snapshot": {"true"}}
		if cursor != "" {
			query.Set("cursor", cursor)
		}
		cursor, code = readFeedLines(ctx, node, query, to)
		if code != "" && code != "unavailable" && code != "overloaded" {
			to.addBatch(&onelogv1.ChangeBatch{Failure: &onelogv1.FeedFailure{Code: code}})
			return
		}
	}
}

func readFeedLines(ctx context.Context, node devtest.HTTPClient, query url.Values, to *consumer) (cursor, code string) {
	const silenceTimeout = 10 * time.Second
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel)
	defer silence.Stop()
	call, _ := http.NewRequestWithContext(ctx, http.MethodGet, node.BaseURL+"/v1/changes?"+query.Encode(), nil)
	response, err := node.Client.Do(call)
	if cursor = query.Get("cursor"); err != nil {
		return cursor, ""
	}
	defer response.Body.Close()
	code = decodeFeedLines(response.Body, func(batch *onelogv1.ChangeBatch) {
		cursor = batch.Cursor
		silence.Reset(silenceTimeout)
		to.addBatch(batch)
	})
	return cursor, code
}

// decodeFeedLines returns the code of the line that has ended the feed, or "".
func decodeFeedLines(lines io.Reader, handleBatch func(*onelogv1.ChangeBatch)) (code string) {
	for batch, decoder := new(onelogv1.ChangeBatch), json.NewDecoder(lines); ; {
		var line feedLine
		if decoder.Decode(&line) != nil || line.Code+line.Error.Code != "" {
			return line.Code + line.Error.Code
		}
		if line.Cursor != "" {
			if batch.Cursor = line.Cursor; line.Cut != nil {
				batch.Cut = &onelogv1.Cut{}
			}
			handleBatch(batch)
			batch = new(onelogv1.ChangeBatch)
			continue
		}
		set := &onelogv1.ChangeSet{Shard: line.Shard, Index: line.Index, IdempotencyKey: []byte(line.IdempotencyKey), IsSnapshot: line.Snapshot}
		for _, change := range line.Changes {
			set.Changes = append(set.Changes, &onelogv1.Change{
				Type: onelogv1.Change_Type(onelogv1.Change_Type_value["TYPE_"+strings.ToUpper(change.Type)]),
				Key:  []byte(change.Key), Value: []byte(change.Value), Delta: change.Delta, Version: change.Version, ExpiresAtMs: parseExpiry(change.ExpiresAt),
			})
		}
		batch.ChangeSets = append(batch.ChangeSets, set)
	}
}
