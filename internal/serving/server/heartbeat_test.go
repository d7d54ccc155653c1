package server

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/admission"
)

type compressorReporter struct {
	api.UnimplementedTidemarkServer
	compressors chan string
}

func (r compressorReporter) reportCompressor(ctx context.Context) {
	r.compressors <- grpc.ServerTransportStreamFromContext(ctx).(interface{ SendCompress() string }).SendCompress()
}

func (r compressorReporter) Get(ctx context.Context, _ *api.GetRequest) (*api.GetResponse, error) {
	r.reportCompressor(ctx)
	return &api.GetResponse{}, nil
}

// K1054: the timer of a unary call's heartbeats reads the compressor without a lock, and starts right after the interceptors.
func TestCompressorIsSetOnlyBeforeHeartbeatsStart(t *testing.T) {
	logger, reporter := slog.New(slog.DiscardHandler), compressorReporter{compressors: make(chan string, 2)}
	limiter := NewLimiter(admission.NewController(admission.Limits{}, logger), 0, logger)
	server, registrar := limiter.NewServer(insecure.NewCredentials(),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			reporter.reportCompressor(stream.Context())
			// The empty name also selects no compression, and reveals a later change.
			if err := grpc.ServerTransportStreamFromContext(stream.Context()).(interface{ SetSendCompress(string) error }).SetSendCompress(""); err != nil {
				return err
			}
			return handler(server, stream)
		}))
	api.RegisterTidemarkServer(registrar, reporter)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()

	_, err = api.NewTidemarkClient(connection).Get(t.Context(), &api.GetRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{encoding.Identity, ""}, []string{<-reporter.compressors, <-reporter.compressors})
}
