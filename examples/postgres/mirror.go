package main

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/dorellpay/onelog/client"
	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

// A second process waits for the lock, and takes over when the first ends.
// A record with a TTL expires without a change, so queries use live_records.
const setUpStatements = `
SELECT pg_advisory_lock(hashtext('onelog feed'));
CREATE TABLE IF NOT EXISTS records (key bytea PRIMARY KEY, value bytea NOT NULL, version numeric NOT NULL, expires_at timestamptz);
CREATE INDEX IF NOT EXISTS records_by_expiry ON records (expires_at) WHERE expires_at IS NOT NULL;
CREATE OR REPLACE VIEW live_records AS SELECT * FROM records WHERE expires_at IS NULL OR expires_at > now();
CREATE TABLE IF NOT EXISTS feed_position (cursor text NOT NULL, cut_time timestamptz);
INSERT INTO feed_position SELECT '', NULL WHERE NOT EXISTS (SELECT FROM feed_position)`

const upsertStatement = `
INSERT INTO records SELECT * FROM unnest($1::bytea[], $2::bytea[], $3::numeric[], $4::timestamptz[])
ON CONFLICT (key) DO UPDATE SET value = excluded.value, version = excluded.version, expires_at = excluded.expires_at`

// maxPendingBytes bounds the memory while no cut arrives, as during the first snapshot.
const maxPendingBytes = 64 << 20

// mirrorRecords commits the changes together with their cursor, so each takes effect exactly once. It commits at
// cuts, so the table is a state that the cluster had whenever feed_position.cut_time is not NULL.
func mirrorRecords(ctx context.Context, store *client.Client, database *pgx.Conn, prefix string) error {
	if _, err := database.Exec(ctx, setUpStatements); err != nil {
		return err
	}
	options := client.FeedOptions{Prefix: prefix, FromSnapshot: true}
	if err := database.QueryRow(ctx, "SELECT cursor FROM feed_position").Scan(&options.Cursor); err != nil {
		return err
	}
	// Each change has the whole record, so only the last one of a key matters.
	pending, pendingBytes := map[string]*onelogv1.Change{}, 0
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
		return commitChanges(ctx, database, pending, batch)
	})
}

func commitChanges(ctx context.Context, database *pgx.Conn, changes map[string]*onelogv1.Change, last *onelogv1.ChangeBatch) error {
	var deletedKeys, keys, values [][]byte
	var versions []uint64
	var expiries []*time.Time
	for _, change := range changes {
		if change.Version == 0 {
			deletedKeys = append(deletedKeys, change.Key)
			continue
		}
		// A nil value would be NULL.
		keys, values = append(keys, change.Key), append(values, append([]byte{}, change.Value...))
		versions, expiries = append(versions, change.Version), append(expiries, convertTime(change.ExpiresAtMs))
	}
	// The statements of one batch are one transaction.
	statements := &pgx.Batch{}
	statements.Queue("DELETE FROM records WHERE key = ANY($1)", deletedKeys)
	statements.Queue(upsertStatement, keys, values, versions, expiries)
	statements.Queue("DELETE FROM records WHERE expires_at < $1::timestamptz - interval '1 day'", convertTime(last.Cut.GetTimeMs()))
	statements.Queue("UPDATE feed_position SET cursor = $1, cut_time = $2", last.Cursor, convertTime(last.Cut.GetTimeMs()))
	return database.SendBatch(ctx, statements).Close()
}

// convertTime returns NULL for 0.
func convertTime(timeMs uint64) *time.Time {
	if timeMs == 0 {
		return nil
	}
	return new(time.UnixMilli(int64(timeMs)))
}
