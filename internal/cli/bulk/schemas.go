package bulk

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/schema"
)

// FetchSchemas returns the current schemas under prefix, so that a command can check all of its values before it writes the first.
// A node of the previous release has none.
func FetchSchemas(ctx context.Context, c *client.Client, prefix string) (*schema.Set, error) {
	listed, err := c.ListSchemas(ctx, prefix, client.WithLinearizability())
	if err != nil && status.Code(err) != codes.Unimplemented {
		return nil, err
	}
	var schemas []*schema.Schema
	for _, each := range listed {
		schemas = append(schemas, &schema.Schema{Prefix: each.Prefix, Document: each.Document})
	}
	return schema.NewSet(schemas...), nil
}
