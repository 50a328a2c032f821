package transport

import "github.com/dorellpay/onelog/internal/storage/logstore"

// GetSightings returns the latest log position that the node has seen of each store, by store ID.
// A command compares them for nodes that cannot connect to each other.
func (t *Transport) GetSightings() map[uint64]logstore.Position {
	positions := make(map[uint64]logstore.Position)
	for _, peer := range t.ListPeers() {
		peer.mutex.Lock()
		for _, seen := range peer.sightings {
			positions[seen.storeID] = seen.position
		}
		peer.mutex.Unlock()
	}
	return positions
}
