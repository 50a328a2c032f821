package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/format"
	"github.com/dorellpay/onelog/internal/storage/logstore"
)

// Without a sighting in the hello, the called store would count the caller as a witness that has checked it.
func TestBuildHello_PresentsTheLatestSightingIfTheGuessedStoreHasNone(t *testing.T) {
	earlier, latest := sighting{1, logstore.Position{BootID: 1, Offset: 10}}, sighting{2, logstore.Position{BootID: 2, Offset: 20}}
	config := Config{Log: idleLog{}, GetStoredFormatVersion: func() uint32 { return format.CurrentVersion }}
	peer := &Peer{transport: &Transport{config: config}, sightings: []sighting{earlier, latest}}
	for guessedStoreID, expected := range map[uint64]sighting{1: earlier, 2: latest, 3: latest} {
		peer.registeredStoreID.Store(guessedStoreID)
		require.Equal(t, expected, peer.buildHello().seen, "guessed store %d", guessedStoreID)
	}
}
