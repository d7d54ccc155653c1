// Package localapi serves the reads of the native API from an agent's mirror.
package localapi

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/platform/version"
	"github.com/dosmark/tidemark/internal/serving/native"
	"github.com/dosmark/tidemark/internal/serving/service"
)

var errStarting = errors.New("the agent has no records yet")

// Server implements api.TidemarkServer and httpapi.Backend.
type Server struct {
	api.UnimplementedTidemarkServer
	// Name and Prefixes are those of the agent.
	Name     string
	Prefixes []string

	mirror atomic.Pointer[client.Mirror]
	lists  listViews
}

// SetMirror ends the refusal of all reads.
func (s *Server) SetMirror(mirror *client.Mirror) { s.mirror.Store(mirror) }

// GetView returns the newest state, or why the agent refuses reads.
func (s *Server) GetView() (client.View, error) {
	mirror := s.mirror.Load()
	if mirror == nil {
		return client.View{}, errStarting
	}
	return mirror.GetView()
}

// CheckBounds returns an error if exceeded staleness bounds refuse every read of view.
func (s *Server) CheckBounds(view client.View) (err error) {
	for _, prefix := range s.Prefixes { // A bound that covers the key prefix also covers every key under it.
		if _, err = view.Get(prefix); !errors.Is(err, client.ErrStalenessBound) {
			return nil
		}
	}
	return err
}

// GetServingView is GetView with CheckBounds.
func (s *Server) GetServingView() (client.View, error) {
	view, err := s.GetView()
	if err != nil {
		return view, err
	}
	return view, s.CheckBounds(view)
}

// GetStatus implements api.TidemarkServer.
func (s *Server) GetStatus(context.Context, *api.GetStatusRequest) (*api.NodeStatus, error) {
	view, err := s.GetServingView()
	response := &api.NodeStatus{
		Name: s.Name, Role: "agent", Version: version.Get(), State: "live", Reason: view.StaleReason,
		Serving: err == nil, Complete: err == nil, ClusterId: view.ClusterID, Cursor: view.Cursor, TrimCursor: view.Cursor,
	}
	if err != nil {
		response.Reason = err.Error()
	}
	if response.Reason != "" {
		response.State = "stale"
	}
	return response, nil
}

// errNoWatch is the answer to a watch, which promises every change. A mirror that lags skips some.
var errNoWatch = status.Error(codes.Unimplemented, "an agent serves no watches, and no confirmation would cover a cache that one feeds: read from the agent for each decision")

// Watch implements api.TidemarkServer.
func (*Server) Watch(*api.WatchRequest, api.Tidemark_WatchServer) error { return errNoWatch }

// RunWatch implements httpapi.Backend.
func (*Server) RunWatch(context.Context, *api.WatchRequest, native.EventFormats, func(*api.Header, service.Update) error) error {
	return errNoWatch
}

// convertError gives an error of the mirror the code that a node uses for the same cause.
func convertError(err error) error {
	code := codes.Unavailable
	switch {
	case errors.Is(err, client.ErrNotMirrored), errors.Is(err, client.ErrPermissionDenied):
		code = codes.PermissionDenied
	case errors.Is(err, client.ErrTTLUnknown):
		code = codes.Aborted
	case errors.Is(err, context.DeadlineExceeded):
		code = codes.DeadlineExceeded
	}
	return status.Error(code, err.Error())
}

func convertHeader(header client.Header) *api.Header {
	return &api.Header{ClusterId: header.ClusterID, Cursor: header.Cursor, Stale: header.Stale, StaleReason: header.StaleReason}
}
