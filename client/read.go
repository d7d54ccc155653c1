package client

import (
	"context"
	"errors"
	"time"

	"github.com/dosmark/tidemark/api"
)

// Header says which state a result shows.
type Header struct {
	// ClusterID identifies the history that Cursor refers to.
	ClusterID string
	Cursor    uint64
	// Stale means that newer saved data may exist which the node cannot receive,
	// for the cause in StaleReason.
	Stale       bool
	StaleReason string
}

// Record is a key with its value at one cursor.
type Record struct {
	Key   string
	Value []byte
	// Version is the cursor of the key's last change, or 0 if the key is absent.
	Version uint64
	// HasLease is true if a TTL or an etcd lease will delete the key.
	HasLease bool
	// TTL is the time that remained of the key's TTL when the node read it. It is 0 without a TTL, and for an etcd lease.
	TTL time.Duration
}

// Page holds records that were read at one cursor.
type Page struct {
	Header
	Records []Record
}

// acceptHeader converts a header, and keeps later reads from going back before it.
func (c *Client) acceptHeader(header *api.Header) Header {
	c.observeCursor(header.GetCursor())
	return decodeHeader(header)
}

func decodeHeader(header *api.Header) Header {
	return Header{
		ClusterID:   header.GetClusterId(),
		Cursor:      header.GetCursor(),
		Stale:       header.GetStale(),
		StaleReason: header.GetStaleReason(),
	}
}

func (c *Client) acceptPage(header *api.Header, records []*api.Record) Page {
	page := Page{Header: c.acceptHeader(header), Records: make([]Record, len(records))}
	for i, record := range records {
		page.Records[i] = decodeRecord(record)
	}
	return page
}

func decodeRecord(record *api.Record) Record {
	return Record{
		Key: string(record.GetKey()), Value: record.GetValue(), Version: record.GetVersion(),
		HasLease: record != nil && record.Lease != nil, TTL: time.Duration(record.GetTtlMs()) * time.Millisecond,
	}
}

// MultiGet reads up to 1,000 keys at one cursor. The page has one record for
// each key, in the same order.
func (c *Client) MultiGet(ctx context.Context, keys []string, options ...ReadOption) (Page, error) {
	encodedKeys := make([][]byte, len(keys))
	for i, key := range keys {
		encodedKeys[i] = []byte(key)
	}
	response, err := readWithRetry(ctx, c, options, func(ctx context.Context, stub api.TidemarkClient, options *api.ReadOptions) (*api.MultiGetResponse, error) {
		return stub.MultiGet(ctx, &api.MultiGetRequest{Keys: encodedKeys, Options: options})
	})
	if err != nil {
		return Page{}, err
	}
	return c.acceptPage(response.Header, response.Records), nil
}

// GetStatus describes the node in use or, between sessions, the first endpoint
// that answers. Unlike other calls it also reaches a node that is not serving
// yet, and it fails without waiting if no endpoint accepts a connection. It skips
// the nodes of another cluster, and returns ErrClusterChanged if every endpoint has one.
func (c *Client) GetStatus(ctx context.Context) (nodeStatus *api.NodeStatus, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	endpoints := c.options.Endpoints
	if s := c.session.Load(); s != nil {
		endpoints = append([]string{s.endpoint}, endpoints...)
	}
	for endpoint := range dialer.OrderByLookup(ctx, endpoints, connectTimeout) {
		var endpointError error
		nodeStatus, endpointError = dialOwnCluster(c, func() (hostStatus *api.NodeStatus, err error) {
			err = dialer.TryEachIP(ctx, endpoint, func() (err error) {
				hostStatus, err = c.getEndpointStatus(ctx, endpoint)
				return err
			})
			return hostStatus, err
		})
		if err == nil || !errors.Is(endpointError, ErrClusterChanged) {
			err = endpointError
		}
		if err == nil {
			break
		}
	}
	if c.lifetime.Err() != nil {
		return nil, context.Cause(c.lifetime)
	}
	return nodeStatus, err
}
