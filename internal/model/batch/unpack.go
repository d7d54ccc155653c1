package batch

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// maxPipelineSize holds about 2,000 edits of 15 KiB, whose bases the device reads meanwhile.
	maxPipelineSize = 32 << 20
	// windowLengthPerProcessor leaves a batch to decode while another waits for its predecessor or the disk.
	// In a longer window, more bases would lie in batches that are not applied yet.
	windowLengthPerProcessor = 2
)

// NewUnpackPipeline is syncutil.NewPipeline for the batches of one stream. The size of a task is Unpacker.GetDecodedSize.
func NewUnpackPipeline(ctx context.Context) (*syncutil.Pipeline, context.Context) {
	return syncutil.NewPipeline(ctx, maxPipelineSize, windowLengthPerProcessor*runtime.GOMAXPROCS(0))
}

// Unpack is Parse for the result of Pack, PackWhole or GetBytes. It decodes each delta with readBase, and then
// returns ErrBaseMissing or a batch of whole values. The result does not refer to data, so the caller may reuse that.
func Unpack(data []byte, readBase BaseReader) (Batch, error) {
	return NewUnpacker(data).Finish(readBase)
}

// UnpackForRelay is Unpack for a node that sends every batch on. The result retains data, which its Pack returns.
func UnpackForRelay(data []byte, readBase BaseReader) (Batch, error) {
	return NewUnpackerForRelay(data).Finish(readBase)
}

// BaseID names the base of a delta.
type BaseID struct {
	Key     []byte
	Version uint64
}

// Unpacker is Unpack in steps, so that a batch can be decoded before its predecessors are applied.
// Calls of its methods must not overlap. Finish returns the error of any step.
type Unpacker struct {
	// packed is what the result retains, or nil. data is the batch or its delta batch.
	packed, data []byte
	// mutations has those with a delta. pendingIndexes refers to those of them that are not decoded yet.
	mutations      []Mutation
	pendingIndexes []int
	// valueHashes is nil unless the batch has Batch.HasValueHashes. mutationIndexes has the index of each of mutations in the batch.
	valueHashes     []kv.SecureHash
	mutationIndexes []int
	// replacements has the stored form of each decoded mutation, and growth the bytes that those add to data.
	replacements *[]replacement
	growth       atomic.Int64

	result Batch
	err    error
}

// The value of a delta is needed only while it is decoded, and its stored form until it is copied to the batch.
var (
	valueBuffers  = syncutil.NewFreeList(func() *[]byte { return new([]byte) })
	storedBuffers = syncutil.NewFreeList(func() *[]replacement { return new([]replacement) })
)

// NewUnpacker begins Unpack. The caller may reuse data at once.
func NewUnpacker(data []byte) *Unpacker {
	if !isCompressed(data) {
		return NewUnpackerForRelay(bytes.Clone(data)).dropWholePacked()
	}
	u := NewUnpackerForRelay(data).dropWholePacked()
	u.packed = bytes.Clone(u.packed)
	return u
}

func (u *Unpacker) dropWholePacked() *Unpacker {
	if !u.HasDeltas() {
		u.packed = nil
	}
	return u
}

// NewUnpackerForRelay begins UnpackForRelay.
func NewUnpackerForRelay(data []byte) *Unpacker {
	u := &Unpacker{packed: data}
	if u.data, u.err = decompressPacked(data); !u.HasDeltas() {
		return u
	}
	mutations, mutationIndexes, err := Batch{data: u.data}.listDeltaMutations()
	if err != nil {
		u.err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		return u
	}
	u.mutations, u.pendingIndexes = mutations, make([]int, len(mutations))
	for i := range u.pendingIndexes {
		u.pendingIndexes[i] = i
	}
	if u.HasValueHashes() {
		u.valueHashes, u.mutationIndexes = make([]kv.SecureHash, len(mutations)), mutationIndexes
	}
	return u
}

// HasValueHashes is Batch.HasValueHashes of the result. Unpacking then computes Batch.GetSecureHash too.
func (u *Unpacker) HasValueHashes() bool {
	return len(u.data) >= HeaderSize && u.getFormatVersion() >= FormatVersion5
}

func (u *Unpacker) getFormatVersion() uint32 {
	return Batch{data: u.data}.GetFormatVersion() &^ deltaBatchFlag
}

// HasDeltas reports whether the batch needs bases.
func (u *Unpacker) HasDeltas() bool { return isDeltaBatch(u.data) }

// GetDecodedSize returns the size of the batch in bytes, if none of the values of its deltas is compressible.
func (u *Unpacker) GetDecodedSize() int {
	size := len(u.data)
	for i := range u.mutations {
		size += u.mutations[i].Value.Size
	}
	return size
}

// ListBases returns the base of each delta. The keys refer to the unpacker's memory, which never changes.
func (u *Unpacker) ListBases() []BaseID {
	bases := make([]BaseID, len(u.mutations))
	for i := range u.mutations {
		bases[i] = BaseID{Key: u.mutations[i].Key, Version: u.getDelta(i).BaseVersion}
	}
	return bases
}

func (u *Unpacker) getDelta(index int) Delta { return decodeStoredDelta(u.mutations[index].Value.Data) }

// DecodeThrough decodes the deltas whose base has a version up to cursor. If no other remains, it also builds, validates and hashes the batch.
func (u *Unpacker) DecodeThrough(cursor uint64, readBase BaseReader) {
	if u.err != nil || u.result.data != nil {
		return
	}
	data := u.data
	if u.HasDeltas() {
		if u.err = u.decodeDeltas(cursor, readBase); u.err != nil || len(u.pendingIndexes) > 0 {
			return
		}
		capacity := len(data) + int(u.growth.Load()) + binary.MaxVarintLen32*len(u.mutations)
		data = Batch{data: data}.replaceValues(u.getFormatVersion(), *u.replacements, capacity)
		storedBuffers.Put(u.replacements)
	}
	if u.result, u.err = Parse(data); u.err != nil {
		return
	}
	u.result.packed.hasDeltas = u.HasDeltas()
	if u.packed != nil {
		u.result.retainPacked(u.packed)
	}
	if u.valueHashes != nil {
		u.result.attachDeltaHashes(u.mutationIndexes, u.valueHashes)
	}
	u.result.GetValueHashes()
}

// Finish decodes the remaining deltas, and returns the result of Unpack.
func (u *Unpacker) Finish(readBase BaseReader) (Batch, error) {
	u.DecodeThrough(math.MaxUint64, readBase)
	return u.result, u.err
}

func (u *Unpacker) decodeDeltas(cursor uint64, readBase BaseReader) error {
	if u.replacements == nil {
		u.replacements = storedBuffers.Get()
		*u.replacements = slices.Grow((*u.replacements)[:0], len(u.mutations))[:len(u.mutations)]
	}
	readyIndexes := make([]int, 0, len(u.pendingIndexes))
	u.pendingIndexes = slices.DeleteFunc(u.pendingIndexes, func(index int) bool {
		isReady := u.getDelta(index).BaseVersion <= cursor
		if isReady {
			readyIndexes = append(readyIndexes, index)
		}
		return isReady
	})
	return syncutil.RunInParallel(len(readyIndexes), func(i int) error { return u.decodeDelta(readyIndexes[i], readBase) })
}

func (u *Unpacker) decodeDelta(index int, readBase BaseReader) error {
	mutation, output, value := &u.mutations[index], &(*u.replacements)[index], valueBuffers.Get()
	defer valueBuffers.Put(value)
	decoded := DecodedDelta{Value: *value, Stored: output.data}
	err := u.getDelta(index).Decode(&decoded, readBase, mutation.Key, mutation.Value.Size, mutation.ValueHash)
	*value, *output = decoded.Value, replacement{mutation.ValueOffset, decoded.Stored}
	if err == nil && u.valueHashes != nil {
		u.valueHashes[index] = kv.ComputeSecureHash(decoded.Value) // The value is in the processor's cache.
	}
	if err == nil && int64(len(u.data))+u.growth.Add(int64(len(output.data)-len(mutation.Value.Data))) > MaxSize {
		return fmt.Errorf("%w: its deltas decode to more than %d bytes", ErrCorrupt, MaxSize)
	}
	return err
}
