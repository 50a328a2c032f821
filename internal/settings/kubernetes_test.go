package settings_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestApply_IgnoresOnlyTheVariablesOfKubernetesServices(t *testing.T) {
	for _, service := range []string{"ONELOG_", "ONELOG_ZONE_1_"} {
		for _, entry := range []string{
			"SERVICE_HOST=10.0.0.1", "SERVICE_PORT=7401", "SERVICE_PORT_CLIENT=7401", "PORT=tcp://10.0.0.1:7401", "PORT_7401_TCP=tcp://10.0.0.1:7401",
			"PORT_7401_TCP_PROTO=tcp", "PORT_7401_TCP_PORT=7401", "PORT_7401_TCP_ADDR=10.0.0.1",
		} {
			_, err := applySettings(t, "", []string{service + entry})
			require.NoError(t, err)
		}
	}
	for _, entry := range []string{"ONELOG_PORT=7401", "ONELOG_CLIENT_PORT=7401", "ONELOG_SERVICE=a"} {
		_, err := applySettings(t, "", []string{entry})
		require.ErrorContains(t, err, "unknown setting")
	}
}
