package auth

import (
	"context"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// GetExpiryTime returns when the certificate of the gRPC caller in ctx expires, or the zero time if it has none.
func GetExpiryTime(ctx context.Context) time.Time {
	caller, isCall := peer.FromContext(ctx)
	if !isCall {
		return time.Time{}
	}
	secure, _ := caller.AuthInfo.(credentials.TLSInfo)
	if len(secure.State.PeerCertificates) == 0 {
		return time.Time{}
	}
	return secure.State.PeerCertificates[0].NotAfter
}
