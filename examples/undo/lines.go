package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
)

// record is a line of an export, or one change of the feed.
type record struct {
	Type        string  `json:"type"`
	Key         string  `json:"key"`
	KeyBase64   []byte  `json:"key_base64"`
	Value       *string `json:"value"`
	ValueBase64 []byte  `json:"value_base64"`
	Delta       int64   `json:"delta,string"`
	Version     string  `json:"version"`
	ExpiresAt   string  `json:"expires_at"`
	// An export also has stored results, under the partition key.
	IdempotencyKey       string `json:"idempotency_key"`
	IdempotencyKeyBase64 []byte `json:"idempotency_key_base64"`
}

func (r record) getKey() string { return r.Key + string(r.KeyBase64) }

func (r record) isPresent() bool { return r.Value != nil || r.ValueBase64 != nil }

func (r record) getValue() []byte {
	if r.Value != nil {
		return []byte(*r.Value)
	}
	return r.ValueBase64
}

// changeLine is a line of the feed. That of a cut has no changes.
type changeLine struct {
	Shard          string   `json:"shard"`
	Index          string   `json:"index"`
	IdempotencyKey string   `json:"idempotency_key"`
	TransactionID  string   `json:"transaction_id"`
	Changes        []record `json:"changes"`
	// A line that begins an erasure has its partition key, and no changes.
	ErasedPartitionKey       string `json:"erased_partition_key"`
	ErasedPartitionKeyBase64 []byte `json:"erased_partition_key_base64"`
}

func (l changeLine) getErasedPartitionKey() string {
	return l.ErasedPartitionKey + string(l.ErasedPartitionKeyBase64)
}

func (l changeLine) getErasureID() string {
	return fmt.Sprintf("%s/%s/%s", l.Shard, l.Index, l.getErasedPartitionKey())
}

// getPartitionKey returns the text between the first pair of braces, or else the whole key.
func getPartitionKey(key string) string {
	_, rest, _ := strings.Cut(key, "{")
	if partitionKey, _, isClosed := strings.Cut(rest, "}"); isClosed && partitionKey != "" {
		return partitionKey
	}
	return key
}

// getRequestID is the same for all parts of a transaction, and however a tool has formatted the line.
func (l changeLine) getRequestID() string {
	if l.TransactionID != "" || len(l.Changes) == 0 {
		return l.TransactionID
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %s", l.IdempotencyKey, l.Changes[0].getKey(), l.Changes[0].Version))
	return fmt.Sprintf("%s/%s/%x", l.Shard, l.Index, digest[:12])
}

func readLines[Line any](path string, visit func(Line)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(file, 1<<20)
	if start, _ := reader.Peek(3); bytes.Equal(start, []byte("\uFEFF")) {
		_, _ = reader.Discard(len(start))
	}
	for decoder, number := json.NewDecoder(reader), 1; ; number++ {
		var line Line
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s, object %d: %w", path, number, err)
		}
		visit(line)
	}
}
