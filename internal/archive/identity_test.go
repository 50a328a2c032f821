package archive

import (
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/snapshot"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestCheckIdentity_PassesADamagedSnapshot(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	other, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	directory, point := t.TempDir(), &Manifest{IsEncrypted: true}
	opened := openArchive(t, directory, Keys{Recipients: []string{identity.Recipient().String()}, Identities: identity.String()})
	for shardID := range uint32(2) {
		file, err := opened.WriteSnapshot(t.Context(), NewShardFile(shardID+1, 0), func(send snapshot.SendFunc) error {
			return snapshot.WriteEmpty(&nodev1.AppliedState{Index: 1, Term: 1}, send)
		})
		require.NoError(t, err)
		point.Shards = append(point.Shards, file)
	}
	path := filepath.Join(directory, point.Shards[0].GetName())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := 0; offset < len(data); offset += 37 {
		data[offset] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
		data[offset] ^= 1
		_, err := opened.readState(t.Context(), point.Shards[0], true)
		require.ErrorIs(t, err, ErrDamaged, "offset %d", offset)
		require.NoError(t, opened.CheckIdentity(t.Context(), point), "offset %d", offset)
		require.ErrorIs(t, openArchive(t, directory, Keys{Identities: other.String()}).CheckIdentity(t.Context(), point), ErrNoIdentity)
	}
}
