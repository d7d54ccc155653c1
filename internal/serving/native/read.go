package native

import (
	"bytes"
	"context"
	"math"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// Get implements api.TidemarkServer.
func (s *Server) Get(ctx context.Context, request *api.GetRequest) (*api.GetResponse, error) {
	response, err := s.MultiGet(ctx, &api.MultiGetRequest{Keys: [][]byte{request.Key}, Options: request.Options})
	if err != nil {
		return nil, err
	}
	return &api.GetResponse{Header: response.Header, Record: response.Records[0]}, nil
}

// MultiGet implements api.TidemarkServer.
func (s *Server) MultiGet(ctx context.Context, request *api.MultiGetRequest) (*api.MultiGetResponse, error) {
	var converted []*api.Record
	header, err := s.service.Read(ctx, convertReadOptions(request.Options), func(view service.View) error {
		records, err := view.GetAll(request.Keys)
		converted = convertRecords(view, records)
		return err
	})
	if err != nil {
		return nil, server.ConvertReadError(err)
	}
	return &api.MultiGetResponse{Header: convertHeader(header), Records: converted}, nil
}

// List implements api.TidemarkServer.
func (s *Server) List(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	if err := s.refuseIncompleteBackup(request); err != nil {
		return nil, err
	}
	keys := getListedRange(request)
	var page service.Page
	var converted []*api.Record
	header, err := s.service.Read(ctx, convertReadOptions(request.Options), func(view service.View) (err error) {
		if request.NextKeyOnly {
			page.NextKey, err = view.FindPageEnd(keys, int(request.Limit), !request.KeysOnly)
		} else {
			page, err = view.ListPage(keys, int(request.Limit), !request.KeysOnly)
		}
		converted = convertRecords(view, page.Records)
		return err
	})
	if err != nil {
		return nil, server.ConvertReadError(err)
	}
	return &api.ListResponse{Header: convertHeader(header), Records: converted, NextKey: page.NextKey}, nil
}

func getListedRange(request *api.ListRequest) kv.Range {
	keys := kv.NewPrefixRange(request.Prefix)
	if bytes.Compare(request.StartKey, keys.Key) > 0 {
		keys.Key = request.StartKey
	}
	return keys
}

func convertMilliseconds(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, uint64(math.MaxInt64/time.Millisecond))) * time.Millisecond
}

func convertReadOptions(options *api.ReadOptions) service.ReadOptions {
	return service.ReadOptions{
		ClusterID:    options.GetClusterId(),
		MinCursor:    options.GetMinCursor(),
		AtCursor:     options.GetAtCursor(),
		Linearizable: options.GetLinearizable(),
		MaxStaleness: convertMilliseconds(options.GetMaxStalenessMs()),

		IgnoresStalenessBound: options.GetIgnoreStalenessBound(),
	}
}

func convertRecord(view service.View, record kv.Record) *api.Record {
	converted := &api.Record{
		Key:           record.Key,
		Value:         record.Value,
		Version:       record.Version,
		CreateVersion: record.CreateVersion,
		PutCount:      record.PutCount,
	}
	if record.Lease != 0 {
		converted.Lease = new(record.Lease)
	}
	if lease.IsTTLDeadline(record.Lease) {
		converted.TtlMs = new(uint64(view.GetRemainingTTL(record.Lease)))
	}
	return converted
}

func convertRecords(view service.View, records []kv.Record) []*api.Record {
	converted := make([]*api.Record, len(records))
	for i, record := range records {
		converted[i] = convertRecord(view, record)
	}
	return converted
}
