package server

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

const healthPollInterval = 250 * time.Millisecond

// RegisterHealth serves grpc.health.v1. The empty service name, and that of each service of server, is SERVING while checkReady returns nil.
func RegisterHealth(server *grpc.Server, registrar grpc.ServiceRegistrar, checkReady func() error) {
	healthpb.RegisterHealthServer(registrar, &healthServer{server: server, checkReady: checkReady})
}

// healthServer evaluates checkReady for each answer. gRPC's own implementation stores a status, which would lag behind /readyz.
type healthServer struct {
	healthpb.UnimplementedHealthServer
	server     *grpc.Server
	checkReady func() error
}

func (h *healthServer) hasService(name string) bool {
	if name == "" {
		return true
	}
	_, isRegistered := h.server.GetServiceInfo()[name]
	return isRegistered
}

func (h *healthServer) buildResponse() *healthpb.HealthCheckResponse {
	if h.checkReady() != nil {
		return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_NOT_SERVING}
	}
	return &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVING}
}

func (h *healthServer) Check(_ context.Context, request *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if !h.hasService(request.Service) {
		return nil, status.Errorf(codes.NotFound, "unknown service %.200q", request.Service)
	}
	return h.buildResponse(), nil
}

func (h *healthServer) List(context.Context, *healthpb.HealthListRequest) (*healthpb.HealthListResponse, error) {
	statuses := map[string]*healthpb.HealthCheckResponse{"": h.buildResponse()}
	for name := range h.server.GetServiceInfo() {
		statuses[name] = statuses[""]
	}
	return &healthpb.HealthListResponse{Statuses: statuses}, nil
}

func (h *healthServer) Watch(request *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	isKnown, sentStatus := h.hasService(request.Service), healthpb.HealthCheckResponse_UNKNOWN
	for {
		response := &healthpb.HealthCheckResponse{Status: healthpb.HealthCheckResponse_SERVICE_UNKNOWN}
		if isKnown {
			response = h.buildResponse()
		}
		if response.Status != sentStatus {
			sentStatus = response.Status
			if err := stream.Send(response); err != nil {
				return err
			}
		}
		select {
		case <-time.After(healthPollInterval):
		case <-stream.Context().Done():
			return ConvertReadError(stream.Context().Err())
		}
	}
}
