package server

import (
	"context"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dorellpay/onelog/internal/rpc"
)

// checkClusterID returns a gRPC status error unless the node belongs to the cluster
// that the values of rpc.ClusterIDHeader name. Another cluster knows neither the
// caller's sessions nor its idempotency keys, and would apply a repeat again.
func (s *Server) checkClusterID(values []string) error {
	for _, expected := range values {
		view := s.loadView()
		if view == nil {
			return status.Error(codes.Unavailable, newNotJoinedError().Message)
		}
		if actual := strconv.FormatUint(view.topology.ClusterId, 10); actual != expected {
			return status.Errorf(codes.FailedPrecondition, "node belongs to cluster %s, expected %.20q", actual, expected)
		}
	}
	return nil
}

func (s *Server) checkCallClusterID(ctx context.Context) error {
	return s.checkClusterID(metadata.ValueFromIncomingContext(ctx, rpc.ClusterIDHeader))
}
