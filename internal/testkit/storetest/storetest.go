// Package storetest checks the contract of objectstore.Store.
package storetest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/storage/objectstore"
)

// CheckContract takes an empty store, and lets writerCount writers race for each of three names.
func CheckContract(t *testing.T, store objectstore.Store, writerCount int) {
	ctx := t.Context()
	listNames := func(prefix, startAfter string) (names []string) {
		objects, err := store.List(ctx, prefix, objectstore.NameRange{StartAfter: startAfter})
		require.NoError(t, err)
		for _, object := range objects {
			names = append(names, object.Name)
		}
		return names
	}
	require.Empty(t, listNames("", ""))
	_, err := store.Open(ctx, "absent")
	require.ErrorIs(t, err, os.ErrNotExist)
	_, err = store.Remove(ctx, "absent")
	require.NoError(t, err)
	require.NoError(t, store.CreateRoot())

	// The object has several parts of an upload.
	large := bytes.Repeat([]byte("0123456789"), 2<<20)
	for name, failure := range map[string]error{"large": nil, "failed": io.ErrUnexpectedEOF} {
		require.ErrorIs(t, store.Create(ctx, name, func(output io.Writer) error {
			_, err := output.Write(large)
			require.NoError(t, err)
			return failure
		}), failure)
	}
	stored, err := objectstore.ReadObject(ctx, store, "large", 1<<30)
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, stored))
	for offset, expected := range map[int]string{0: "0123", 7: "7890", len(large) - 2: "89", len(large): "", len(large) + 5: ""} {
		reader, err := store.OpenRange(ctx, "large", int64(offset), 4)
		require.NoError(t, err)
		stored, err := io.ReadAll(reader)
		require.NoError(t, errors.Join(err, reader.Close()))
		require.Equal(t, expected, string(stored), "offset %d", offset)
	}

	for sequence := range 3 {
		var group sync.WaitGroup
		var successCount atomic.Int64
		name := fmt.Sprint("log/", sequence)
		for writer := range writerCount {
			group.Go(func() {
				data := fmt.Append(nil, "writer ", writer)
				if err := store.CreateExclusive(ctx, name, data); err != nil {
					assert.ErrorIs(t, err, objectstore.ErrExists)
					return
				}
				successCount.Add(1)
				stored, err := objectstore.ReadObject(ctx, store, name, 100)
				assert.NoError(t, err)
				assert.Equal(t, data, stored)
			})
		}
		group.Wait()
		require.EqualValues(t, 1, successCount.Load())
	}
	require.NoError(t, store.Replace(ctx, "large", []byte("small")))
	stored, err = objectstore.ReadObject(ctx, store, "large", 100)
	require.NoError(t, err)
	require.Equal(t, "small", string(stored))
	require.Equal(t, []string{"large", "log"}, listNames("", ""))
	require.Equal(t, []string{"large"}, listNames("la", ""))
	objects, err := store.List(ctx, "log/", objectstore.NameRange{StartAfter: "log/0", EndBefore: "log/2"})
	require.NoError(t, err)
	require.Len(t, objects, 1)
	keepsVersion, err := store.Remove(ctx, objects[0].Name)
	require.NoError(t, err)
	require.False(t, keepsVersion)
	require.Equal(t, []string{"log/2"}, listNames("log/", "log/0"))
}
