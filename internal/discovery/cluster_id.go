package discovery

import (
	"fmt"
	"strconv"
)

// ClusterIDVariable is the environment variable with the cluster ID of clients, commands and servers.
const ClusterIDVariable = "ONELOG_CLUSTER_ID"

// ParseClusterID returns 0 for the empty text.
func ParseClusterID(text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("cluster ID %.40q is not a positive decimal integer", text)
	}
	return id, nil
}
