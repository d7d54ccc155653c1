package etcd_test

import (
	"math"
	"math/rand/v2"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// etcd's sort is stable only up to 12 records, so more keys would make ties differ.
var (
	generatedKeys     = []string{"a", "a/1", "a/2", "a/3", "a0", "b", "b/1", "b/2", "c", "\x00", "\xff", "\xff\xff"}
	generatedLeaseIDs = []int64{1, 2, -1, math.MaxInt64}
	generatedValues   = []string{"", "x", "y", "yy", "\x00\xff"}
)

// maxRevisionLead is how far past the current revision a generated one can be.
const maxRevisionLead = 2

// generator builds random requests, invalid ones included. It avoids only the
// differences that docs/etcd.md lists, each marked "intended difference".
type generator struct {
	*rand.Rand
	revision        int64
	compactRevision int64
}

func (g *generator) drawPercent(percent int) bool { return g.IntN(100) < percent }

func (g *generator) drawKey() []byte {
	if g.IntN(200) == 0 {
		return nil
	}
	return []byte(generatedKeys[g.IntN(len(generatedKeys))])
}

func (g *generator) drawValue() []byte { return []byte(generatedValues[g.IntN(len(generatedValues))]) }

func (g *generator) drawRangeEnd() []byte {
	switch g.IntN(4) {
	case 0:
		return []byte{0}
	case 1:
		return g.drawKey()
	default:
		return nil
	}
}

// drawRevision favours the boundaries: the compaction point and the current revision.
func (g *generator) drawRevision() int64 {
	switch g.IntN(3) {
	case 0:
		return max(1, g.compactRevision-1+g.Int64N(3))
	case 1:
		return max(1, g.revision+maxRevisionLead-g.Int64N(6))
	default:
		return max(1, g.revision-g.Int64N(40))
	}
}

func (g *generator) drawOptionalRevision(percent int) int64 {
	if g.drawPercent(percent) {
		return g.drawRevision()
	}
	return 0
}

func (g *generator) drawRange() *pb.RangeRequest {
	request := &pb.RangeRequest{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(), Revision: g.drawOptionalRevision(15),
		Serializable: g.drawPercent(50), KeysOnly: g.drawPercent(20), CountOnly: g.drawPercent(10),
		MinModRevision: g.drawOptionalRevision(10), MaxModRevision: g.drawOptionalRevision(10),
		MinCreateRevision: g.drawOptionalRevision(10), MaxCreateRevision: g.drawOptionalRevision(10),
	}
	if g.drawPercent(50) {
		request.SortOrder, request.SortTarget = pb.RangeRequest_SortOrder(g.IntN(3)), pb.RangeRequest_SortTarget(g.IntN(5))
	}
	if g.IntN(200) == 0 {
		request.SortOrder = 3
	}
	// Intended difference: with a sort target and no order, etcd limits before it sorts.
	if g.drawPercent(50) && (request.SortTarget == pb.RangeRequest_KEY || request.SortOrder != pb.RangeRequest_NONE) {
		request.Limit = g.Int64N(6) - 1
	}
	return request
}

func (g *generator) drawPut() *pb.PutRequest {
	request := &pb.PutRequest{Key: g.drawKey(), PrevKv: g.drawPercent(50), IgnoreValue: g.drawPercent(8), IgnoreLease: g.drawPercent(8)}
	if !request.IgnoreValue || g.drawPercent(10) {
		request.Value = g.drawValue()
	}
	if g.drawPercent(30) {
		request.Lease = g.drawLeaseID()
	}
	return request
}

func (g *generator) drawLeaseID() int64 { return generatedLeaseIDs[g.IntN(len(generatedLeaseIDs))] }

func (g *generator) drawDelete() *pb.DeleteRangeRequest {
	request := &pb.DeleteRangeRequest{Key: g.drawKey(), PrevKv: g.drawPercent(50)}
	if g.drawPercent(50) {
		request.RangeEnd = g.drawRangeEnd()
	}
	return request
}

func (g *generator) drawCompare() *pb.Compare {
	compare := &pb.Compare{Key: g.drawKey(), RangeEnd: g.drawRangeEnd(), Result: pb.Compare_CompareResult(g.IntN(4))}
	compare.Target = pb.Compare_CompareTarget(g.IntN(5))
	operandTarget := compare.Target
	if g.drawPercent(5) {
		operandTarget = pb.Compare_CompareTarget(g.IntN(5))
	}
	switch operandTarget {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: g.Int64N(5) - 1}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.drawOptionalRevision(70)}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.drawOptionalRevision(70)}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: g.drawValue()}
	default:
		compare.TargetUnion = &pb.Compare_Lease{Lease: g.Int64N(4) - 1}
	}
	return compare
}

func (g *generator) drawTxn(depth int) *pb.TxnRequest {
	request := &pb.TxnRequest{Success: g.drawBranch(depth), Failure: g.drawBranch(depth)}
	for range g.IntN(3) {
		request.Compare = append(request.Compare, g.drawCompare())
	}
	return request
}

// drawBranch has two intended differences: etcd overlooks a duplicate key in a
// delete without an upper bound, and in a nested delete after another nested put.
func (g *generator) drawBranch(depth int) []*pb.RequestOp {
	operations, canNest := make([]*pb.RequestOp, g.IntN(5)), depth < 3
	for i := range operations {
		operations[i] = &pb.RequestOp{}
		switch choice := g.IntN(300); {
		case choice == 0: // An empty operation.
		case choice < 40 && canNest:
			operations[i].Request, canNest = &pb.RequestOp_RequestTxn{RequestTxn: g.drawTxn(depth + 1)}, false
		case choice < 120:
			operations[i].Request = &pb.RequestOp_RequestPut{RequestPut: g.drawPut()}
		case choice < 170:
			request := g.drawDelete()
			if string(request.RangeEnd) == "\x00" {
				request.RangeEnd = []byte("\xff\xff\xff")
			}
			operations[i].Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}
		default:
			operations[i].Request = &pb.RequestOp_RequestRange{RequestRange: g.drawRange()}
		}
	}
	return operations
}

func (g *generator) drawWatch() *pb.WatchCreateRequest {
	request := &pb.WatchCreateRequest{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(), StartRevision: g.drawOptionalRevision(70),
		PrevKv: g.drawPercent(50), Fragment: g.drawPercent(20),
	}
	if g.drawPercent(30) {
		request.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_FilterType(g.IntN(2))}
	}
	if g.drawPercent(3) {
		request.StartRevision = -1
	}
	return request
}
