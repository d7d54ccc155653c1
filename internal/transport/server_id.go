package transport

import (
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	serverIDMetadataKey = "tidemark-server-bin"
	// RedialDelay is how long a node keeps a connection that may lead to the wrong server.
	RedialDelay = time.Second
)

// SendServerID tells the client of stream which server it has reached.
func SendServerID(stream grpc.ServerStream, serverID string) {
	_ = stream.SendHeader(NewServerIDHeader(serverID)) // The next receive reports a broken stream.
}

// NewServerIDHeader returns the header that SendServerID sends.
func NewServerIDHeader(serverID string) metadata.MD {
	return metadata.Pairs(serverIDMetadataKey, serverID)
}

// DetectWrongServer returns true after RedialDelay if stream has reached an unexpected server, as through an outdated DNS record.
// The caller must then close the connection, because only a dial resolves the host name again.
// If the server does not call SendServerID, the function returns false when stream ends.
func DetectWrongServer(stream grpc.ClientStream, isExpected func(serverID string) bool) bool {
	header, _ := stream.Header() // It is empty after an error.
	serverIDs := header.Get(serverIDMetadataKey)
	return len(serverIDs) > 0 && clock.Sleep(stream.Context(), RedialDelay) && !slices.ContainsFunc(serverIDs, isExpected)
}
