package peerpb

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const bulkMetadataKey = "tidemark-bulk"

// MarkBulkStream returns the context for a Forward stream whose writes yield to all others at the writer.
func MarkBulkStream(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, bulkMetadataKey, "true")
}

// IsBulkStream reports whether the caller used MarkBulkStream.
func IsBulkStream(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, bulkMetadataKey)) > 0
}
