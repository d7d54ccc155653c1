package main

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/pierrec/lz4/v4"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// maxPendingGroupCount covers a round trip of 250 ms at the peak.
const maxPendingGroupCount = 256

// baseFetcher is the design that was not chosen: the joiner receives every delta, and fetches the bases that it lacks,
// with one request for each group. Requests overlap, so a group waits for one round trip. It has no fallback for a trimmed base.
type baseFetcher struct {
	store         *store.Store
	receivedBytes atomic.Uint64
}

type baseID struct {
	key     string
	version uint64
}

// pendingGroup is a group whose request for bases has been sent, unless that has no key.
type pendingGroup struct {
	batches [][]byte
	request *peerpb.ReadValuesRequest
}

func (f *baseFetcher) followJournal(connection *grpc.ClientConn) error {
	ctx, client, cut := context.Background(), peerpb.NewReplicationClient(connection), f.store.GetHead()
	groups := requireValue(client.Subscribe(ctx, &peerpb.SubscribeRequest{AfterIndex: cut.Index, StripeCount: 1, AcceptsDeltas: true}))
	bases, pending := requireValue(client.ReadValues(ctx)), make(chan pendingGroup, maxPendingGroupCount)
	go func() {
		for {
			group := pendingGroup{requireValue(groups.Recv()).Batches, &peerpb.ReadValuesRequest{IsUrgent: true}}
			for _, data := range group.batches {
				requireSuccess(batch.VisitDeltas(data, func(mutation *batch.Mutation, delta batch.Delta) {
					if delta.BaseVersion <= cut.Cursor && !f.hasBase(mutation.Key, delta.BaseVersion) {
						group.request.Keys, group.request.Versions = append(group.request.Keys, mutation.Key), append(group.request.Versions, delta.BaseVersion)
					}
				}))
			}
			if len(group.request.Keys) > 0 {
				requireSuccess(bases.Send(group.request))
			}
			pending <- group
		}
	}()
	for group := range pending {
		fetched := map[baseID][]byte{}
		if len(group.request.Keys) > 0 {
			for i, value := range requireValue(bases.Recv()).Values {
				fetched[baseID{string(group.request.Keys[i]), group.request.Versions[i]}] = value
				f.receivedBytes.Add(uint64(len(value)))
			}
		}
		for _, data := range group.batches {
			f.receivedBytes.Add(uint64(len(data)))
			requireSuccess(f.store.Apply(requireValue(batch.Unpack(data, f.newBaseReader(fetched)))))
		}
	}
	return nil
}

// hasBase is false for a superseded version too, which the copy may have skipped.
func (f *baseFetcher) hasBase(key []byte, version uint64) bool {
	current, _ := f.store.GetMetadata(key, store.HeadCursor) // The head is never trimmed.
	_, isMissing := f.store.FindMissingValue(key, store.HeadCursor)
	return current.Version == version && !isMissing
}

// newBaseReader does not store the fetched bases, since their edits supersede them.
func (f *baseFetcher) newBaseReader(fetched map[baseID][]byte) batch.BaseReader {
	return func(base *compression.Base, key []byte, version uint64) error {
		stored, found := fetched[baseID{string(key), version}]
		if !found {
			return f.store.ReadBase(base, key, version)
		}
		// A response lacks the decoded sizes. Every value of this workload is an LZ4 block.
		value := slices.Grow(base.Data[:0], compression.MaxValueSize)[:compression.MaxValueSize]
		size, err := lz4.UncompressBlock(stored[1:], value)
		*base = compression.Base{StoredValue: compression.StoredValue{Data: value[:size], Size: size}, Version: version}
		return err
	}
}
