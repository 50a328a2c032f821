package discovery

import "fmt"

// CheckMajority returns an error unless a cluster has most of a caller's endpoints, apart from those with a configuration
// error. unknown are those that it does not list and that have not answered for it. Two majorities intersect, so no outage
// lets the same endpoints stand for another cluster.
func CheckMajority(endpointCount int, unknown []string, clusterName string, clusterID uint64) error {
	if 2*len(unknown) < endpointCount {
		return nil
	}
	return fmt.Errorf("cluster %q (ID %d) has only %d of %d endpoints: %v do not answer, and may belong to another cluster; correct the endpoints, or set the cluster ID",
		clusterName, clusterID, endpointCount-len(unknown), endpointCount, unknown)
}
