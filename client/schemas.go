package client

import (
	"context"

	"github.com/dosmark/tidemark/api"
)

// Schema is a JSON Schema that every value written under Prefix must meet.
type Schema struct {
	Prefix string
	// Document is JSON text.
	Document string
}

// ListSchemas returns the schemas that apply to some key under prefix, in the order of their prefixes.
func (c *Client) ListSchemas(ctx context.Context, prefix string, options ...ReadOption) (schemas []Schema, _ error) {
	response, err := readWithRetry(ctx, c, options, func(ctx context.Context, stub api.TidemarkClient, options *api.ReadOptions) (*api.ListSchemasResponse, error) {
		return stub.ListSchemas(ctx, &api.ListSchemasRequest{Prefix: []byte(prefix), Options: options})
	})
	for _, listed := range response.GetSchemas() {
		schemas = append(schemas, Schema{Prefix: string(listed.Prefix), Document: listed.Document})
	}
	return schemas, err
}
