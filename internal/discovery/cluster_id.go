package discovery

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/dorellpay/onelog/internal/retry"
)

// ClusterIDVariable is the environment variable with the cluster ID of clients, commands and servers.
const ClusterIDVariable = "ONELOG_CLUSTER_ID"

// DevClusterName is the name of the clusters of "onelog dev", whose local callers need no cluster ID.
const DevClusterName = "dev"

// ErrClusterIDRequired reports several endpoints without a cluster ID.
var ErrClusterIDRequired = errors.New("several endpoints require a cluster ID")

// RequireClusterID returns a permanent error if a caller with expectedID, which may be 0, must not use the cluster that has
// answered. A silent endpoint may belong to another cluster, so each outage could select another one, and a repeated write
// would be applied in each. A name does not prevent that, because it is not unique.
func RequireClusterID(endpoints []string, expectedID uint64, answeringName string) error {
	hasSeveral := slices.ContainsFunc(endpoints, func(endpoint string) bool { return endpoint != endpoints[0] })
	// A cluster on other machines may have that name too.
	isDevCluster := answeringName == DevClusterName && !slices.ContainsFunc(endpoints, isRemoteAddress)
	if expectedID != 0 || !hasSeveral || isDevCluster {
		return nil
	}
	return retry.MarkPermanent(fmt.Errorf(`%w: set %s, --cluster-id or Config.ClusterID to the ID that "onelog status" shows for your cluster`,
		ErrClusterIDRequired, ClusterIDVariable))
}

func isRemoteAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host != "localhost" && !net.ParseIP(host).IsLoopback()
}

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
