package heavy

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	smallValueSize = 8
	// maxPartKeyCount keeps one prefix delete within kv.MaxScannedKeyCount.
	maxPartKeyCount = 200_000
	// spreadConnectionCount is the number of connections among which a case divides its calls.
	spreadConnectionCount = 32
)

// Cases lists every case. Task.Scale multiplies the first number of each.
var Cases = []Case{
	{Name: "value-condition", prepare: prepareKeys(100_000, 15<<10), run: compareValues},
	{Name: "oversized-deletes", prepare: prepareKeys(400_000, smallValueSize), run: deleteOversizedPrefix},
	{Name: "deletes-in-parts", prepare: prepareParts(400_000), run: deleteInParts},
	{Name: "largest-delete", prepare: prepareLargestDelete, run: deleteLargestPrefix},
	{Name: "largest-transactions", run: putLargestTransactions},
	{Name: "push-and-revert", run: pushAndRevert},
	{Name: "apply-and-revert", prepare: prepareTree, run: applyAndRevert},
	{Name: "histories", prepare: prepareKeys(100_000, 1000), run: listHistories},
	{Name: "tombstones", prepare: prepareTombstones, run: deleteTombstones},
	{Name: "watched-transaction", run: watchTransaction},
	{Name: "watched-prev-kv", prepare: prepareKeys(20_000, 1000), run: watchDeleteWithPrevious},
	{Name: "watched-delete", prepare: prepareParts(200_000), run: watchLargeDelete},
	{Name: "key-churn", run: churnGrowingKeys},
	{Name: "idle-connections", run: openIdleConnections},
	{Name: "lists", prepare: prepareKeys(10_000, 1000), run: listConcurrently},
	{Name: "read-then-write", UsesOneCore: true, run: readThenWrite},
	{Name: "sorted-range", prepare: prepareKeys(400_000, smallValueSize), run: readFirstOfSorted},
	{Name: "unpaged-range", prepare: prepareKeys(200_000, smallValueSize), run: readUnpagedRepeatedly},
	{Name: "count-in-transaction", prepare: prepareKeys(2_000_000, smallValueSize), run: countAfterPuts},
	{Name: "multi-get", prepare: prepareKeys(100, kv.MaxValueSize), run: getLargeValues},
	{Name: "import", run: func(s *session) { s.putKeys(s.prefix, s.scaleCount(500_000), 1000, 64) }},
	{Name: "large-values", run: func(s *session) { s.putKeys(s.prefix, s.scaleCount(500), kv.MaxValueSize, 100) }},
	{Name: "small-values", run: floodSmallValues},
	{Name: "keep-alives", run: renewLeases},
	{Name: "expiring-keys", prepare: prepareCommonDeadline, run: waitForExpiry},
	{Name: "large-lease", prepare: prepareLargeLease, run: revokeLargeLease},
	{Name: "slow-export", prepare: prepareKeys(200_000, smallValueSize), run: exportSlowly},
	{Name: "gateway-range", prepare: prepareKeys(gatewayValueCount, kv.MaxValueSize), run: readGatewayRange},
	{Name: "gateway-watches", run: watchThroughGateway},
	{Name: "compressed-watches", run: sendCompressedWatches},
	{Name: "watch-filters", run: sendWatchFilters},
	{Name: "watching-connections", run: watchOnManyConnections},
	{Name: "overlapping-watches", run: watchOverlappingRanges},
	{Name: "large-lease-keep-alives", prepare: prepareRenewedLease, run: renewLargeLease},
	{Name: "canceled-conditions", prepare: prepareKeys(100_000, 1000), run: cancelConditions},
	{Name: "concurrent-conditions", prepare: prepareKeys(100_000, 1000), run: compareOnManyConnections},
	{Name: "every-service", run: connectEveryService},
}

func prepareKeys(keyCount, valueSize int) func(*session) {
	return func(s *session) { s.putKeys(s.prefix, s.scaleCount(keyCount), valueSize, preparationConcurrency) }
}

// part is a prefix that one transaction can delete.
type part struct {
	prefix   string
	keyCount int
}

func (s *session) listParts(keyCount int) (parts []part) {
	for remainingCount := s.scaleCount(keyCount); remainingCount > 0; remainingCount -= maxPartKeyCount {
		parts = append(parts, part{fmt.Sprint(s.prefix, len(parts), "/"), min(remainingCount, maxPartKeyCount)})
	}
	return parts
}

func prepareParts(keyCount int) func(*session) {
	return func(s *session) {
		for _, part := range s.listParts(keyCount) {
			s.putKeys(part.prefix, part.keyCount, smallValueSize, preparationConcurrency)
		}
	}
}

func (s *session) deleteParts(client pb.KVClient, keyCount int) (err error) {
	for _, part := range s.listParts(keyCount) {
		err = errors.Join(err, s.deletePrefix(client, part.prefix, part.keyCount))
	}
	return err
}

// ignoreTooLarge accepts the refusal that a transaction over keyCount keys must get.
func ignoreTooLarge(keyCount int, err error) error {
	if keyCount > kv.MaxScannedKeyCount && err != nil && strings.Contains(err.Error(), "ranges cover more than") {
		return nil
	}
	return err
}

func compareValues(s *session) {
	client, request := s.openKVClient(), s.newRangeCondition()
	s.repeatCalls(1, func(int) error {
		response, err := client.Txn(s.ctx, request)
		return ignoreTooLarge(s.scaleCount(100_000), checkCount("responses", len(response.GetResponses()), 1, err))
	})
}

func deleteOversizedPrefix(s *session) {
	client := s.openKVClient()
	s.runCalls(50, 50, func(int) error {
		_, err := client.DeleteRange(s.ctx, newPrefixDelete(s.prefix))
		return ignoreTooLarge(s.scaleCount(400_000), err)
	})
}

func deleteInParts(s *session) {
	client, parts := s.openKVClient(), s.listParts(400_000)
	s.runCalls(len(parts), len(parts), func(index int) error { return s.deletePrefix(client, parts[index].prefix, parts[index].keyCount) })
}

// prepareLargestDelete reaches both limits of a delete, with keys that are created out of order and hardly compress.
func prepareLargestDelete(s *session) {
	const keySize = kv.MaxEffectSize / kv.MaxScannedKeyCount
	client, keyCount := s.openKVClient(), s.scaleCount(kv.MaxScannedKeyCount)
	s.runCalls((keyCount+kv.MaxOperationCount-1)/kv.MaxOperationCount, preparationConcurrency, func(index int) error {
		request := new(pb.TxnRequest)
		for range min(kv.MaxOperationCount, keyCount-index*kv.MaxOperationCount) {
			key := s.prefix + rand.Text() + rand.Text() + rand.Text()
			request.Success = append(request.Success, newPut(key[:keySize], smallValueSize))
		}
		_, err := client.Txn(s.ctx, request)
		return err
	})
}

func deleteLargestPrefix(s *session) {
	s.recordCall(func() error { return s.deletePrefix(s.openKVClient(), s.prefix, s.scaleCount(kv.MaxScannedKeyCount)) })
}

func putLargestTransactions(s *session) {
	client := s.openKVClient()
	valueSize := kv.MaxTransactionSize/kv.MaxOperationCount - len(formatKey(s.prefix, 0))
	s.repeatCalls(1, func(int) error {
		_, err := client.Txn(s.ctx, newPuts(s.prefix, 0, kv.MaxOperationCount, valueSize))
		return err
	})
}

func prepareTombstones(s *session) {
	prepareParts(240_000)(s)
	s.recordCall(func() error { return s.deleteParts(s.openKVClient(), 240_000) })
}

func deleteTombstones(s *session) {
	client := s.openKVClient()
	operation := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: newPrefixDelete(s.prefix)}}
	request := &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{operation}, kv.MaxOperationCount)}
	s.repeatCalls(1, func(int) error {
		_, err := client.Txn(s.ctx, request)
		return err
	})
}

func watchTransaction(s *session) {
	s.watchWrite(s.scaleCount(1000), false, kv.MaxOperationCount, func(client pb.KVClient) error {
		_, err := client.Txn(s.ctx, newPuts(s.prefix, 0, kv.MaxOperationCount, 4000))
		return err
	})
}

func watchDeleteWithPrevious(s *session) {
	keyCount := s.scaleCount(20_000)
	s.watchWrite(100, true, keyCount, func(client pb.KVClient) error { return s.deletePrefix(client, s.prefix, keyCount) })
}

func watchLargeDelete(s *session) {
	s.watchWrite(20, false, s.scaleCount(200_000), func(client pb.KVClient) error { return s.deleteParts(client, 200_000) })
}

// churnGrowingKeys writes and deletes 10 MB of keys in each round, each time with longer keys.
func churnGrowingKeys(s *session) {
	const minKeySize, maxKeySize, roundSize = 100, 4000, 10_000_000
	client, roundCount := s.openKVClient(), s.scaleCount(20)
	for round := range roundCount {
		keySize := minKeySize + (maxKeySize-minKeySize)*round/roundCount
		prefix := s.prefix + strings.Repeat("k", keySize)
		s.putKeys(prefix, roundSize/keySize, smallValueSize, preparationConcurrency)
		s.recordCall(func() error { return s.deletePrefix(client, prefix, roundSize/keySize) })
	}
}

// openIdleConnections connects to both listeners, and sends nothing.
func openIdleConnections(s *session) {
	// maxConnectionCount keeps the client within its own descriptor limit.
	const maxConnectionCount = 18_000
	addresses := []string{s.Address, cmp.Or(s.HTTPAddress, s.Address)}
	s.runCalls(min(s.scaleCount(maxConnectionCount), maxConnectionCount), 64, func(index int) error {
		connection, err := new(net.Dialer).DialContext(s.ctx, "tcp", addresses[index%len(addresses)])
		if err == nil {
			context.AfterFunc(s.ctx, func() { connection.Close() })
		}
		return err
	})
	clock.Sleep(s.ctx, s.Duration)
}

// listConcurrently lists the prefix on 50 clients at once, first through the etcd API and then through the Go client.
func listConcurrently(s *session) {
	const clientCount = 50
	keyCount := s.scaleCount(10_000)
	s.runCalls(clientCount, clientCount, func(int) error { return s.readUnpaged(s.openConnection(), keyCount) })
	s.runCalls(clientCount, clientCount, func(int) error { return s.listPages(keyCount, 0) })
}

// exportSlowly takes as long over its list as an export of 30 GB does.
func exportSlowly(s *session) {
	const exportDuration = 82 * time.Second
	s.recordCall(func() error {
		return s.listPages(s.scaleCount(200_000), time.Duration(min(s.Scale, 1)*float64(exportDuration)))
	})
}

// listPages lists the session's prefix, and spreads totalDelay over the pages.
func (s *session) listPages(expectedCount int, totalDelay time.Duration) error {
	count := 0
	for page, err := range s.openGoClient().List(s.ctx, s.prefix) {
		if err != nil {
			return err
		}
		count += len(page.Records)
		clock.Sleep(s.ctx, totalDelay*time.Duration(len(page.Records))/time.Duration(expectedCount))
	}
	return checkCount("records", count, expectedCount, nil)
}

func readThenWrite(s *session) {
	clients := make([]pb.KVClient, 50)
	for index := range clients {
		clients[index] = s.openKVClient()
	}
	s.repeatCalls(s.scaleCount(5000), func(index int) error {
		client, key := clients[index%len(clients)], []byte(formatKey(s.prefix, index))
		read, err := client.Range(s.ctx, &pb.RangeRequest{Key: key})
		if err != nil {
			return err
		}
		version := &pb.Compare_ModRevision{}
		for _, record := range read.Kvs {
			version.ModRevision = record.ModRevision
		}
		request := newPuts(s.prefix, index, 1, smallValueSize)
		request.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: version}}
		response, err := client.Txn(s.ctx, request)
		return checkCount("responses", len(response.GetResponses()), 1, err)
	})
}

func readFirstOfSorted(s *session) {
	client, sorted, filtered := s.openKVClient(), newPrefixRange(s.prefix), newPrefixRange(s.prefix)
	sorted.Limit, sorted.SortTarget, sorted.SortOrder = 1, pb.RangeRequest_MOD, pb.RangeRequest_DESCEND
	filtered.Limit, filtered.MinModRevision = 1, 2
	requests := []*pb.RangeRequest{sorted, filtered}
	s.repeatCalls(len(requests), func(index int) error {
		response, err := client.Range(s.ctx, requests[index])
		return checkCount("records", len(response.GetKvs()), 1, checkCount("keys in the count", int(response.GetCount()), s.scaleCount(400_000), err))
	})
}

func readUnpagedRepeatedly(s *session) {
	connection := s.openConnection()
	s.repeatCalls(2, func(int) error { return s.readUnpaged(connection, s.scaleCount(200_000)) })
}

func countAfterPuts(s *session) {
	const putCount = kv.MaxOperationCount - 1
	client, request := s.openKVClient(), newPuts(s.prefix, 0, putCount, smallValueSize)
	count := newPrefixRange(s.prefix)
	count.CountOnly = true
	request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: count}})
	s.repeatCalls(1, func(int) error {
		response, err := client.Txn(s.ctx, request)
		if err != nil {
			return err
		}
		return checkCount("keys in the count", int(response.Responses[putCount].GetResponseRange().Count), max(s.scaleCount(2_000_000), putCount), nil)
	})
}

func getLargeValues(s *session) {
	keys := make([]string, s.scaleCount(100))
	for index := range keys {
		keys[index] = formatKey(s.prefix, index)
	}
	goClient := s.openGoClient()
	s.repeatCalls(1, func(int) (err error) {
		for group := range slices.Chunk(keys, 100) { // One read has at most 128 MiB.
			page, groupError := goClient.MultiGet(s.ctx, group)
			err = cmp.Or(err, checkCount("records", len(page.Records), len(group), groupError))
		}
		return err
	})
}

// floodSmallValues makes 300,000 puts through the Go client, 50,000 at a time.
func floodSmallValues(s *session) {
	goClient := s.openGoClient()
	s.runCalls(s.scaleCount(300_000), 50_000, func(index int) error {
		put := newPut(formatKey(s.prefix, index), 1000).GetRequestPut()
		_, err := goClient.Put(s.ctx, string(put.Key), put.Value)
		return err
	})
}
