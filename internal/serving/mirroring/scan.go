package mirroring

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sort"
	"strings"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// recordCost and prefixCost are the bulk work of visiting a record, and of finding a prefix, in the index.
	recordCost = 128
	prefixCost = 1 << 10
	// maxScanCost ends one call of a scan.
	maxScanCost = 256 << 10
)

// digest is api.MirrorDigest as a value.
type digest struct {
	recordCount uint64
	checksum    uint32
}

func (d *digest) addRecord(key []byte, version uint64) {
	var suffix [8]byte
	binary.LittleEndian.PutUint64(suffix[:], version)
	d.recordCount++
	d.checksum += crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, suffix[:])
}

func (d digest) encode() *api.MirrorDigest {
	return &api.MirrorDigest{RecordCount: d.recordCount, Checksum: d.checksum}
}

// prefixScan visits the records of a mirror at one cursor, in key order and in bounded parts. A copy continues by itself.
type prefixScan struct {
	// interests holds the prefixes that remain. The scan reads only their topics' prefixes, which never change.
	interests []interest
	cursor    uint64
	// nextKey is the first key of interests[0] that remains, or nil.
	nextKey []byte
	// digest covers the visited records.
	digest digest
}

func (p *prefixScan) isDone() bool { return len(p.interests) == 0 }

// coversKey reports whether key has one of the prefixes that remain.
func (p *prefixScan) coversKey(key []byte) bool {
	end := sort.Search(len(p.interests), func(i int) bool { return p.interests[i].topic.prefix > string(key) })
	return end > 0 && strings.HasPrefix(string(key), p.interests[end-1].topic.prefix)
}

// visitRecords continues until visit returns false, which leaves that record for the next call, or until maxScanCost.
func (p *prefixScan) visitRecords(saved *store.Reader, visit func(record kv.Record, valueSize int) bool) (cost int, err error) {
	for !p.isDone() && cost < maxScanCost {
		keys := kv.NewPrefixRange([]byte(p.interests[0].topic.prefix))
		if p.nextKey != nil {
			keys.Key, p.nextKey = p.nextKey, nil
		}
		cost += prefixCost
		err = saved.ScanWithSizes(keys, store.ScanOptions{Cursor: p.cursor}, func(record kv.Record, valueSize int) bool {
			if cost >= maxScanCost || !visit(record, valueSize) {
				p.nextKey = slices.Clone(record.Key)
				return false
			}
			cost += recordCost
			p.digest.addRecord(record.Key, record.Version)
			return true
		})
		if err != nil || p.nextKey != nil {
			return cost, err
		}
		p.interests = p.interests[1:]
	}
	return cost, nil
}
