package checker

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	lockTTL = 2 * time.Second
	// maxHoldDuration bounds the time for which a holder renews its lease.
	maxHoldDuration = time.Second
)

// lockHolder is the client of one LockHold. Each of its calls goes to a random node.
type lockHolder struct {
	run     *Run
	leaseID int64
	LockHold
}

// holdLock tries to take the lock. It writes under it for a while, and then either
// revokes its lease or, like a paused process, stops renewing it and writes on.
func (r *Run) holdLock(random *rand.Rand) {
	h := &lockHolder{run: r}
	if !h.grantLease() || !h.acquireLock() {
		r.sleepWhileRunning(retryDelay)
		return
	}
	isHeld := true
	for end := r.getTime() + time.Duration(random.Int64N(int64(maxHoldDuration))); isHeld && r.getTime() < end; isHeld = h.sendGuardedWrite() {
		h.renewLease()
	}
	if random.IntN(2) == 0 {
		h.revokeLease()
	}
	for isHeld && r.sleepWhileRunning(retryDelay) { // A lease that never ends makes Finish time out.
		isHeld = h.sendGuardedWrite()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.LockHolds = append(r.history.LockHolds, h.LockHold)
}

func (h *lockHolder) sendCall(send func(context.Context, etcdDriver) error) (call Call, isAnswered bool) {
	ctx, cancel := context.WithTimeout(h.run.lifetime, callTimeout)
	defer cancel()
	name, driver := selectDriver[etcdDriver](h.run)
	start := h.run.getTime()
	err := send(ctx, driver)
	return Call{name, start, h.run.getTime()}, err == nil
}

func (h *lockHolder) grantLease() bool {
	call, isAnswered := h.sendCall(func(ctx context.Context, driver etcdDriver) error {
		response, err := driver.lease.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(lockTTL.Seconds())})
		h.leaseID = response.GetID()
		return err
	})
	h.PromisedUntil = call.Start + lockTTL
	return isAnswered
}

func (h *lockHolder) renewLease() {
	var response *pb.LeaseKeepAliveResponse
	call, _ := h.sendCall(func(ctx context.Context, driver etcdDriver) error {
		stream, err := driver.lease.LeaseKeepAlive(ctx)
		if err == nil {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: h.leaseID}) // Recv reports a failure.
			response, err = stream.Recv()
		}
		return err
	})
	if response.GetTTL() > 0 {
		h.PromisedUntil = call.Start + lockTTL
	}
}

func (h *lockHolder) revokeLease() {
	call, _ := h.sendCall(func(ctx context.Context, driver etcdDriver) error {
		_, err := driver.lease.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: h.leaseID})
		return err
	})
	h.PromisedUntil = min(h.PromisedUntil, call.Start)
}

// putIfLockCreated sends put with the condition that the lock's key was created at h.Cursor; 0 means absent.
func (h *lockHolder) putIfLockCreated(put *pb.PutRequest) (write GuardedWrite, isAnswered bool) {
	var response *pb.TxnResponse
	call, isAnswered := h.sendCall(func(ctx context.Context, driver etcdDriver) (err error) {
		response, err = driver.kv.Txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: h.run.getUnlistedKey("lock"), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: int64(h.Cursor)}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		})
		return err
	})
	return GuardedWrite{call, uint64(response.GetHeader().GetRevision()), response.GetSucceeded()}, isAnswered
}

func (h *lockHolder) acquireLock() bool {
	write, _ := h.putIfLockCreated(&pb.PutRequest{Key: h.run.getUnlistedKey("lock"), Lease: h.leaseID})
	h.Call, h.Cursor = write.Call, write.Cursor
	return write.IsSaved
}

// sendGuardedWrite returns false once the holder knows that it has lost the lock.
func (h *lockHolder) sendGuardedWrite() bool {
	write, isAnswered := h.putIfLockCreated(&pb.PutRequest{Key: h.run.getUnlistedKey("guarded")})
	if isAnswered {
		h.Writes = append(h.Writes, write)
	}
	return write.IsSaved || !isAnswered
}

func (a *analysis) checkLocks() {
	locks, leases := a.report.GetResult(PromiseLocks), a.report.GetResult(PromiseLeases)
	holds := slices.SortedFunc(slices.Values(a.history.LockHolds), func(a, b LockHold) int { return cmp.Compare(a.Cursor, b.Cursor) })
	for index, hold := range holds {
		// A failed guard and the next acquisition each prove that the lock was lost by their time and cursor.
		losses := slices.DeleteFunc(slices.Clone(hold.Writes), func(write GuardedWrite) bool { return write.IsSaved })
		if index+1 < len(holds) {
			losses = append(losses, GuardedWrite{Call: holds[index+1].Call, Cursor: holds[index+1].Cursor})
		}
		for _, loss := range losses {
			leases.recordCheck(loss.End >= hold.PromisedUntil, func() string {
				return fmt.Sprintf("%+v shows the end of a lease that was promised until %v", loss, hold.PromisedUntil)
			})
			for _, write := range hold.Writes {
				locks.recordCheck(!write.IsSaved || write.Cursor < loss.Cursor, func() string {
					return fmt.Sprintf("%+v was saved under the lock of cursor %d, which %+v shows lost", write, hold.Cursor, loss)
				})
			}
		}
	}
}
