package main

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/dorellpay/onelog/client"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A record with a TTL and without on_expiry expires without a change, so queries use live_records.
const setUpStatements = `
CREATE TABLE records (key bytea PRIMARY KEY, value bytea NOT NULL, version numeric NOT NULL, expires_at timestamptz, has_on_expiry boolean NOT NULL);
CREATE INDEX records_by_expiry ON records (expires_at) WHERE expires_at IS NOT NULL;
CREATE TABLE feed_position (prefix bytea, cursor text NOT NULL, cut_time timestamptz);
INSERT INTO feed_position VALUES (NULL, '', NULL);
CREATE VIEW live_records AS
	SELECT * FROM records WHERE expires_at IS NULL OR has_on_expiry OR expires_at > (SELECT cut_time FROM feed_position)`

const upsertStatement = `
INSERT INTO records SELECT * FROM unnest($1::bytea[], $2::bytea[], $3::numeric[], $4::timestamptz[], $5::boolean[])
ON CONFLICT (key) DO UPDATE SET value = excluded.value, version = excluded.version, expires_at = excluded.expires_at, has_on_expiry = excluded.has_on_expiry`

// maxPendingBytes bounds the memory while no cut arrives, as during the first snapshot.
const maxPendingBytes = 64 << 20

// mirrorRecords commits the changes together with their cursor, so each takes effect exactly once. It commits only at
// cuts, so the table is always a state that the cluster had.
func mirrorRecords(ctx context.Context, store *client.Client, database *pgx.Conn, prefix string) error {
	cursor, err := loadCursor(ctx, database, prefix)
	if err != nil {
		return err
	}
	options := client.FeedOptions{Prefix: prefix, Cursor: cursor, FromSnapshot: true}
	// Each change has the whole record, so only the last one of a key matters.
	pending, pendingBytes := map[string]*onelogv1.Change{}, 0
	if _, err := database.Exec(ctx, "BEGIN"); err != nil {
		return err
	}
	return store.ReadChanges(ctx, options, func(batch *onelogv1.ChangeBatch) error {
		for _, set := range batch.ChangeSets {
			pendingBytes += set.SizeVT()
			for _, change := range set.Changes {
				pending[string(change.Key)] = change
			}
		}
		if batch.Cut == nil && pendingBytes < maxPendingBytes {
			return nil
		}
		defer clear(pending)
		pendingBytes = 0
		return writeChanges(ctx, database, pending, batch)
	})
}

// loadCursor creates the tables at the first start. Later starts take no lock that a query could hold.
func loadCursor(ctx context.Context, database *pgx.Conn, prefix string) (cursor string, _ error) {
	// A second process waits here, and takes over when the first ends.
	_, err := database.Exec(ctx, "SELECT pg_advisory_lock(hashtext('onelog feed'))")
	var isNew bool
	if err == nil {
		err = database.QueryRow(ctx, "SELECT to_regclass('feed_position') IS NULL").Scan(&isNew)
	}
	if err == nil && isNew {
		_, err = database.Exec(ctx, setUpStatements)
	}
	var storedPrefix []byte
	if err == nil {
		err = database.QueryRow(ctx, "UPDATE feed_position SET prefix = coalesce(prefix, $1) RETURNING prefix, cursor", []byte(prefix)).Scan(&storedPrefix, &cursor)
	}
	if err == nil && string(storedPrefix) != prefix {
		err = fmt.Errorf("the prefix is %q, and the tables have the prefix %q: drop them to start again", prefix, storedPrefix)
	}
	return cursor, err
}

// writeChanges continues the open transaction. At a cut, it commits that and begins the next.
func writeChanges(ctx context.Context, database *pgx.Conn, changes map[string]*onelogv1.Change, last *onelogv1.ChangeBatch) error {
	var deletedKeys, keys, values [][]byte
	var versions []uint64
	var expiries []*time.Time
	var onExpiryFlags []bool
	for _, change := range changes {
		if change.Version == 0 {
			deletedKeys = append(deletedKeys, change.Key)
			continue
		}
		// A nil value would be NULL.
		keys, values = append(keys, change.Key), append(values, append([]byte{}, change.Value...))
		versions, expiries = append(versions, change.Version), append(expiries, convertTime(change.ExpiresAtMs))
		onExpiryFlags = append(onExpiryFlags, change.HasOnExpiry)
	}
	statements := &pgx.Batch{}
	statements.Queue("DELETE FROM records WHERE key = ANY($1)", deletedKeys)
	statements.Queue(upsertStatement, keys, values, versions, expiries, onExpiryFlags)
	if last.Cut != nil {
		statements.Queue("DELETE FROM records WHERE NOT has_on_expiry AND expires_at < $1::timestamptz - interval '1 day'", convertTime(last.Cut.TimeMs))
		statements.Queue("UPDATE feed_position SET cursor = $1, cut_time = $2", last.Cursor, convertTime(last.Cut.TimeMs))
		statements.Queue("COMMIT AND CHAIN")
	}
	return database.SendBatch(ctx, statements).Close()
}

// convertTime returns NULL for 0.
func convertTime(timeMs uint64) *time.Time {
	if timeMs == 0 {
		return nil
	}
	return new(time.UnixMilli(int64(timeMs)))
}
