package security

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReloadFiles_KeepsTheCertificateThatCoversTheAdvertisedHost(t *testing.T) {
	credentials, err := LoadNodeCredentials(writeNodeFiles(t))
	require.NoError(t, err)
	// The renewed certificate covers only "node".
	previous := credentials.GetCertificate()
	previous.DNSNames = []string{"advertised"}
	require.NoError(t, credentials.RequireHost("advertised"))
	credentials.files = writeNodeFiles(t)
	_, err = credentials.reloadFiles()
	require.ErrorContains(t, err, "does not cover the advertised host")
	require.Same(t, previous, credentials.GetCertificate())
}
