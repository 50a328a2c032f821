//go:build external

package examples_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/client"
	"github.com/dorellpay/onelog/internal/testkit/devtest"
	"github.com/dorellpay/onelog/internal/testkit/feedtest"
)

var exportedRecord = regexp.MustCompile(`(?m)^.*"key".*$`)

// startPostgres runs Debian's server on a Unix socket, and returns its URL.
func startPostgres(t *testing.T) string {
	programs, err := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	require.NoError(t, err)
	require.NotEmpty(t, programs, "install the package postgresql")
	// The server refuses to run as root, and its user cannot enter t.TempDir.
	directory, err := os.MkdirTemp("/tmp", "onelog-postgres-") //nolint:usetesting // See above.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	attributes := &syscall.SysProcAttr{}
	if os.Getuid() == 0 {
		account, err := user.Lookup("postgres")
		require.NoError(t, err)
		userID, _ := strconv.Atoi(account.Uid)
		groupID, _ := strconv.Atoi(account.Gid)
		require.NoError(t, os.Chown(directory, userID, groupID))
		attributes.Credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}
	}
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), filepath.Join(filepath.Dir(programs[0]), name), append(arguments, "-D", directory+"/data")...)
		command.Dir, command.SysProcAttr = directory, attributes
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
		return command
	}
	output, err := newCommand("initdb", "--no-sync", "--auth=trust", "--username=test").CombinedOutput()
	require.NoError(t, err, "%s", output)
	server := newCommand("postgres", "-k", directory, "-h", "")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	return "postgres:///postgres?user=test&host=" + directory
}

func TestExternalPostgres_BalancesAtEachCommitAndEqualsTheStoreAfterKills(t *testing.T) {
	b, ctx, url := startBank(t), devtest.NewContext(t), startPostgres(t)
	var database *pgx.Conn
	devtest.WaitUntil(t, "PostgreSQL accepts connections", func() bool {
		database, _ = pgx.Connect(ctx, url)
		return database != nil
	})
	defer database.Close(ctx)
	store, err := client.New(ctx, client.Config{Endpoints: b.Endpoints, ClusterID: b.GetShape().ClusterID})
	require.NoError(t, err)
	defer store.Close()
	b.RequireSuccess("put", "empty", "")
	b.RequireSuccess("put", "deleted", "x")
	transferCtx, stopTransfers := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait()
	defer stopTransfers()
	group.Go(func() { feedtest.RunTransfers(transferCtx, store, 4, time.Millisecond, 1) })

	program := buildExample(t, "postgres")[0]
	startMirror := func() (kill func()) {
		command := exec.CommandContext(ctx, program, url)
		command.Env = append(os.Environ(), fmt.Sprint("ONELOG_CLUSTER_ID=", b.GetShape().ClusterID), "ONELOG_ENDPOINTS="+strings.Join(b.Endpoints, ","))
		command.Stderr = t.Output()
		require.NoError(t, command.Start())
		return func() {
			require.NoError(t, command.Process.Kill())
			require.ErrorContains(t, command.Wait(), "killed")
		}
	}
	var lastCutTime time.Time
	waitForNextCut := func() {
		devtest.WaitUntil(t, "the table has a newer cut", func() bool {
			var cutTime time.Time
			var sum int64
			err := database.QueryRow(ctx, `SELECT cut_time, (SELECT sum(encode(value, 'escape')::bigint) FROM records WHERE position($1 IN key) = 1)
				FROM feed_position`, []byte(feedtest.AccountPrefix)).Scan(&cutTime, &sum)
			require.Zero(t, sum)
			isNewer := err == nil && cutTime.After(lastCutTime)
			if isNewer {
				lastCutTime = cutTime
			}
			return isNewer
		})
	}
	for round := range 3 {
		killMirror := startMirror()
		waitForNextCut()
		if round == 1 {
			require.NoError(t, b.Kill(1))
		}
		waitForNextCut()
		killMirror()
	}
	stopTransfers()
	group.Wait()
	b.RequireSuccess("delete", "deleted")
	b.RequireSuccess("put", "expired", "x", "--ttl", "1ms")
	b.RequireSuccess("put", "last", "\xff")
	// The hold stays after its expiry, because its refund cannot apply.
	b.RequireSuccess("put", "{hold}/balance", "text")
	_, err = store.Put(ctx, "{hold}/1", nil, client.WithTTL(time.Millisecond), client.OnExpiry(client.Increment("{hold}/balance", 25)))
	require.NoError(t, err)
	// A restart does not wait for a query of the view.
	query, err := pgx.Connect(ctx, url)
	require.NoError(t, err)
	defer query.Close(ctx)
	_, err = query.Exec(ctx, "BEGIN; SELECT FROM live_records")
	require.NoError(t, err)
	defer startMirror()()

	devtest.WaitUntil(t, "the table equals an export", func() bool {
		rows, _ := database.Query(ctx, "SELECT key, value, version FROM live_records")
		var key, value []byte
		var version uint64
		rowCount, isEqual := 0, true
		_, err := pgx.ForEachRow(rows, []any{&key, &value, &version}, func() error {
			record, err := store.Get(ctx, string(key))
			rowCount, isEqual = rowCount+1, isEqual && err == nil && record.Version == version && string(record.Value) == string(value)
			return nil
		})
		require.NoError(t, err)
		return isEqual && rowCount == len(exportedRecord.FindAllString(b.RequireSuccess("export", "-"), -1))
	})
}
