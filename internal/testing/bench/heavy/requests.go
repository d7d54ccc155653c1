package heavy

import (
	"crypto/rand"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	transactionSize        = 1 << 20
	preparationConcurrency = 32

	rangeRecordsField = 2
	watchEventsField  = 11
)

// fieldCounter is a response that only counts one repeated field, which keeps the client's CPU time low.
type fieldCounter struct {
	field protowire.Number
	count int
}

// UnmarshalVT implements rpc.Unmarshaler.
func (c *fieldCounter) UnmarshalVT(data []byte) error {
	for len(data) > 0 {
		number, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		if data = data[size:]; number == c.field {
			c.count++
		}
	}
	return nil
}

func checkCount(name string, count, expectedCount int, err error) error {
	if err == nil && count != expectedCount {
		return fmt.Errorf("received %d %s, expected %d", count, name, expectedCount)
	}
	return err
}

func formatKey(prefix string, index int) string { return fmt.Sprintf("%s%08d", prefix, index) }

func getRangeEnd(prefix string) []byte { return []byte(clientv3.GetPrefixRangeEnd(prefix)) }

// newPut returns a put of a value that does not compress.
func newPut(key string, valueSize int) *pb.RequestOp {
	value := make([]byte, valueSize)
	_, _ = rand.Read(value) // It never fails.
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

func newPuts(prefix string, firstIndex, count, valueSize int) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for index := range count {
		request.Success = append(request.Success, newPut(formatKey(prefix, firstIndex+index), valueSize))
	}
	return request
}

func newPrefixDelete(prefix string) *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: []byte(prefix), RangeEnd: getRangeEnd(prefix)}
}

func newPrefixRange(prefix string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(prefix), RangeEnd: getRangeEnd(prefix), Serializable: true}
}

func (s *session) openKVClient() pb.KVClient { return pb.NewKVClient(s.openConnection()) }

// putKeys writes keyCount keys under prefix, with concurrency transactions in flight.
func (s *session) putKeys(prefix string, keyCount, valueSize, concurrency int) {
	client := s.openKVClient()
	step := min(max(transactionSize/(len(prefix)+valueSize), 1), kv.MaxOperationCount)
	s.runCalls((keyCount+step-1)/step, concurrency, func(index int) error {
		_, err := client.Txn(s.ctx, newPuts(prefix, index*step, min(step, keyCount-index*step), valueSize))
		return err
	})
}

func (s *session) deletePrefix(client pb.KVClient, prefix string, expectedCount int) error {
	response, err := client.DeleteRange(s.ctx, newPrefixDelete(prefix))
	return checkCount("deleted keys", int(response.GetDeleted()), expectedCount, err)
}

func (s *session) readUnpaged(connection *grpc.ClientConn, expectedCount int) error {
	records := fieldCounter{field: rangeRecordsField}
	err := connection.Invoke(s.ctx, pb.KV_Range_FullMethodName, newPrefixRange(s.prefix), &records)
	return checkCount("records", records.count, expectedCount, err)
}
