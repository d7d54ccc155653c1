package node

import (
	"cmp"
	"log/slog"
	"net"
	"net/http"

	"go.opentelemetry.io/otel/trace"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// Environment is what a node takes from its process. Only Logger is required. The other
// fields default to the operating system's, and let a command insert the fault layer.
type Environment struct {
	Logger *slog.Logger
	FS     vfs.FS
	Clock  clock.Clock
	Dialer transport.Dialer
	// WrapPacketConn, if set, is applied to every UDP socket that the node opens.
	WrapPacketConn func(net.PacketConn) net.PacketConn
	// ResumeDirectory, if set, is a tmpfs that lets a voter keep its incarnation across a restart of the process.
	ResumeDirectory string
	// AdminHandlers maps further path patterns of the HTTP listener to their handlers. With TLS, they need the administrator role.
	AdminHandlers map[string]http.Handler
	// ProfileHandler, if set, serves /debug/pprof/. Importing net/http/pprof here would add it to the default mux of a program with an embedded replica.
	ProfileHandler http.Handler
	// TracerProvider, if set, receives the spans of writes.
	TracerProvider trace.TracerProvider
	// Successor is that of the RejoiningError after which a replica is opened again, or nil.
	Successor *peerpb.NodeStatus
}

func (e Environment) applyDefaults() Environment {
	e.FS = cmp.Or[vfs.FS](e.FS, vfs.OS{})
	e.Clock = cmp.Or[clock.Clock](e.Clock, clock.System{})
	e.Dialer = cmp.Or[transport.Dialer](e.Dialer, &rpc.Dialer{Base: net.Dialer{Control: transport.GrowReceiveBuffer}})
	return e
}
