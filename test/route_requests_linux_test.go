package test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// requestShape is what a route's request is built from.
type requestShape struct {
	// readKey is a key, and a prefix, that the request reads. Writes go elsewhere.
	readKey string
	// keySize and valueSize are those of a write, and listLength is that of each list.
	keySize, valueSize, listLength int
	// journalPosition is an encoded position that the node still has.
	journalPosition string
}

const mediumKey, largeKey = "medium", "large"

var (
	// ordinaryShape reads 200 KiB, and largestResponseShape every large value.
	ordinaryShape        = requestShape{readKey: mediumKey, keySize: 8, valueSize: 100, listLength: 1}
	largestResponseShape = requestShape{readKey: largeKey, keySize: 8, valueSize: 100, listLength: 12}
	largestRequestShape  = requestShape{readKey: strings.Repeat("r", kv.MaxKeySize), keySize: kv.MaxKeySize, valueSize: kv.MaxValueSize, listLength: kv.MaxOperationCount}
)

func (s requestShape) getReadKey() []byte  { return []byte(s.readKey) }
func (s requestShape) getEnd() []byte      { return kv.NewPrefixRange(s.getReadKey()).End }
func (s requestShape) getWriteKey() []byte { return bytes.Repeat([]byte("w"), s.keySize) }
func (s requestShape) getValue() []byte    { return bytes.Repeat([]byte("v"), s.valueSize) }
func (s requestShape) isLargest() bool     { return s.keySize == kv.MaxKeySize }
func (s requestShape) listReadKeys() [][]byte {
	return slices.Repeat([][]byte{s.getReadKey()}, s.listLength)
}

// listPuts returns the keys and the value of a transaction, which has the largest size if the shape has.
func (s requestShape) listPuts() (keys [][]byte, value []byte) {
	const keySize = 8
	for i := range s.listLength {
		keys = append(keys, fmt.Appendf(nil, "w%07d", i))
	}
	return keys, s.getValue()[:min(s.valueSize, kv.MaxTransactionSize/s.listLength-keySize)]
}

func newTransactRequest(s requestShape) *api.TransactRequest {
	request := &api.TransactRequest{}
	keys, value := s.listPuts()
	for _, key := range keys {
		request.Operations = append(request.Operations, &api.Operation{Type: api.OperationType_OPERATION_TYPE_PUT, Key: key, Value: value})
	}
	return request
}

func newRangeRequest(s requestShape) *pb.RangeRequest {
	return &pb.RangeRequest{Key: s.getReadKey(), RangeEnd: s.getEnd(), Serializable: true}
}

func newTxnRequest(s requestShape) *pb.TxnRequest {
	if !s.isLargest() {
		return &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: newRangeRequest(s)}}}, min(s.listLength, 2))}
	}
	request := &pb.TxnRequest{}
	keys, value := s.listPuts()
	for _, key := range keys {
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}})
	}
	return request
}

func newEtcdWatchRequest(s requestShape) *pb.WatchRequest {
	// The zero filter omits puts, so each of these omits deletes.
	filters := slices.Repeat([]pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NODELETE}, s.valueSize/2)
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: s.getReadKey(), RangeEnd: s.getEnd(), PrevKv: true, Filters: filters,
	}}}
}

func newSubscribeRequest(s requestShape) *api.SubscribeRequest {
	const maxTotalPrefixSize = 1 << 20
	return &api.SubscribeRequest{Start: &api.SubscribeStart{Prefixes: s.listReadKeys()[:min(s.listLength, maxTotalPrefixSize/len(s.readKey))]}}
}

func newGetBatch(s requestShape) *api.GetBatch {
	return &api.GetBatch{Keys: bytes.Repeat(s.getReadKey(), s.listLength), KeySizes: slices.Repeat([]uint32{uint32(len(s.getReadKey()))}, s.listLength)}
}

// requestsByShape caches buildRequests.
var requestsByShape = map[requestShape]map[string]proto.Message{}

// findRequest is a lookup in buildRequests.
func findRequest(shape requestShape, fullName string) (request proto.Message, exists bool) {
	if requestsByShape[shape] == nil {
		requestsByShape[shape] = buildRequests(shape)
	}
	request, exists = requestsByShape[shape][fullName]
	return request, exists
}

// buildRequests returns the request of shape for each method that a node implements for clients. nil stands for the empty message.
func buildRequests(s requestShape) map[string]proto.Message {
	return map[string]proto.Message{
		api.Tidemark_Get_FullMethodName:               &api.GetRequest{Key: s.getReadKey()},
		api.Tidemark_MultiGet_FullMethodName:          &api.MultiGetRequest{Keys: s.listReadKeys()},
		api.Tidemark_List_FullMethodName:              &api.ListRequest{Prefix: s.getReadKey()},
		api.Tidemark_ListHistory_FullMethodName:       &api.ListHistoryRequest{Key: s.getReadKey(), Prefix: true},
		api.Tidemark_ListRevertChanges_FullMethodName: &api.ListRevertChangesRequest{Prefix: s.getReadKey(), ToCursor: 1},
		api.Tidemark_PlanRevert_FullMethodName:        &api.PlanRevertRequest{Prefix: s.getReadKey(), ToCursor: 1},
		api.Tidemark_ListSchemas_FullMethodName:       &api.ListSchemasRequest{Prefix: s.getReadKey()},
		api.Tidemark_Put_FullMethodName:               &api.PutRequest{Key: s.getWriteKey(), Value: s.getValue()},
		api.Tidemark_Increment_FullMethodName:         &api.IncrementRequest{Key: bytes.Repeat([]byte("i"), s.keySize)},
		api.Tidemark_Delete_FullMethodName:            &api.DeleteRequest{Key: s.getWriteKey()},
		api.Tidemark_DeletePrefix_FullMethodName:      &api.DeletePrefixRequest{Prefix: s.getWriteKey()},
		api.Tidemark_Transact_FullMethodName:          newTransactRequest(s),
		api.Tidemark_WaitFleet_FullMethodName:         &api.WaitFleetRequest{Cursor: 1},
		api.Tidemark_Backup_FullMethodName:            nil,
		api.Tidemark_StreamJournal_FullMethodName:     &api.StreamJournalRequest{Position: []byte(s.journalPosition)},
		api.Tidemark_GetClusterState_FullMethodName:   nil,
		api.Tidemark_ExportRequestIDs_FullMethodName:  nil,
		api.Tidemark_GetStatus_FullMethodName:         nil,
		api.Tidemark_Watch_FullMethodName:             &api.WatchRequest{Prefix: s.getReadKey()},
		api.Tidemark_Subscribe_FullMethodName:         newSubscribeRequest(s),
		api.Tidemark_StreamGets_FullMethodName:        newGetBatch(s),
		api.Tidemark_StreamWrites_FullMethodName:      &api.WriteBatch{Writes: []*api.TransactRequest{newTransactRequest(s)}},

		pb.KV_Range_FullMethodName:               newRangeRequest(s),
		pb.KV_RangeStream_FullMethodName:         newRangeRequest(s),
		pb.KV_Put_FullMethodName:                 &pb.PutRequest{Key: s.getWriteKey(), Value: s.getValue(), PrevKv: true},
		pb.KV_DeleteRange_FullMethodName:         &pb.DeleteRangeRequest{Key: s.getWriteKey(), RangeEnd: []byte("x"), PrevKv: true},
		pb.KV_Txn_FullMethodName:                 newTxnRequest(s),
		pb.KV_Compact_FullMethodName:             &pb.CompactionRequest{Revision: 1},
		pb.Watch_Watch_FullMethodName:            newEtcdWatchRequest(s),
		pb.Lease_LeaseGrant_FullMethodName:       &pb.LeaseGrantRequest{TTL: 5},
		pb.Lease_LeaseRevoke_FullMethodName:      &pb.LeaseRevokeRequest{ID: 1},
		pb.Lease_LeaseKeepAlive_FullMethodName:   &pb.LeaseKeepAliveRequest{ID: 1},
		pb.Lease_LeaseTimeToLive_FullMethodName:  &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true},
		pb.Lease_LeaseLeases_FullMethodName:      nil,
		pb.Cluster_MemberList_FullMethodName:     nil,
		pb.Maintenance_Status_FullMethodName:     nil,
		pb.Maintenance_Alarm_FullMethodName:      nil,
		pb.Maintenance_Defragment_FullMethodName: nil,
		pb.Maintenance_HashKV_FullMethodName:     nil,
	}
}
