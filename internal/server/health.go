package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	onelogv1 "github.com/dorellpay/onelog/proto/onelog/v1"
)

const healthWatchInterval = 200 * time.Millisecond

// healthService reports readiness. It asks the node on demand, where the
// library's server would need a goroutine that polls all the time.
type healthService struct {
	healthv1.UnimplementedHealthServer
	server *Server
}

func (s *Server) registerHealth(registrar grpc.ServiceRegistrar) {
	healthv1.RegisterHealthServer(registrar, healthService{server: s})
}

func (h healthService) getStatus(service string) healthv1.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && service != onelogv1.KV_ServiceDesc.ServiceName:
		return healthv1.HealthCheckResponse_SERVICE_UNKNOWN
	case h.server.config.Node.IsReady() && !h.server.config.Node.IsLagging():
		return healthv1.HealthCheckResponse_SERVING
	default:
		return healthv1.HealthCheckResponse_NOT_SERVING
	}
}

func (h healthService) Check(_ context.Context, in *healthv1.HealthCheckRequest) (*healthv1.HealthCheckResponse, error) {
	current := h.getStatus(in.Service)
	if current == healthv1.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Errorf(codes.NotFound, "service %.100q is unknown", in.Service)
	}
	return &healthv1.HealthCheckResponse{Status: current}, nil
}

func (h healthService) Watch(in *healthv1.HealthCheckRequest, stream healthv1.Health_WatchServer) error {
	for sent := healthv1.HealthCheckResponse_UNKNOWN; ; {
		if current := h.getStatus(in.Service); current != sent {
			if err := stream.Send(&healthv1.HealthCheckResponse{Status: current}); err != nil {
				return err
			}
			sent = current
		}
		select {
		case <-time.After(healthWatchInterval):
		case <-h.server.draining.Done():
			return status.Error(codes.Unavailable, "node is stopping")
		case <-stream.Context().Done():
			return status.FromContextError(stream.Context().Err()).Err()
		}
	}
}
