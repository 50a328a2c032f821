package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/archive"
	nodev1 "github.com/dorellpay/onelog/proto/onelog/node/v1"
)

func TestCheckOrigin(t *testing.T) {
	newManifest := func(clusterID uint64, startSecond int64) *archive.Manifest {
		return &archive.Manifest{ClusterName: "payments", ClusterID: clusterID, StartTime: time.Unix(startSecond, 0).UTC(), Shards: make([]archive.ShardFile, 2)}
	}
	for name, test := range map[string]struct {
		manifest, restoredFrom *archive.Manifest
		acceptsUnidentified    bool
		expectedError          string
	}{
		"same cluster":                    {manifest: newManifest(7, 1)},
		"other cluster":                   {manifest: newManifest(8, 1), acceptsUnidentified: true, expectedError: "cluster ID 8, expected 7"},
		"no ID":                           {manifest: newManifest(0, 1), expectedError: "--accept-unidentified-backup"},
		"no ID, confirmed":                {manifest: newManifest(0, 1), acceptsUnidentified: true},
		"no ID, confirmed, other name":    {manifest: &archive.Manifest{Shards: make([]archive.ShardFile, 2)}, acceptsUnidentified: true, expectedError: `expected "payments"`},
		"source of the restore":           {manifest: newManifest(8, 1), restoredFrom: newManifest(8, 1)},
		"source of the restore, no ID":    {manifest: newManifest(0, 1), restoredFrom: newManifest(0, 1)},
		"later backup of the old cluster": {manifest: newManifest(8, 2), restoredFrom: newManifest(8, 1), expectedError: "cluster ID 8, expected 7"},
	} {
		t.Run(name, func(t *testing.T) {
			topology := &nodev1.Topology{ClusterId: 7, ClusterName: "payments", Shards: make([]*nodev1.Placement, 3)}
			if test.restoredFrom != nil {
				digest, err := computeDigest(test.restoredFrom)
				require.NoError(t, err)
				topology.Restore = &nodev1.Restore{ManifestDigest: digest}
			}
			if isRestored, err := CheckOrigin(test.manifest, topology, test.acceptsUnidentified); test.expectedError == "" {
				require.NoError(t, err)
				require.Equal(t, test.restoredFrom != nil, isRestored)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
