package lease

import (
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

const (
	// FirstTTLDeadlineID is the lease ID of the TTL deadline 0. The range is negative,
	// because clients that choose their own IDs choose positive ones.
	FirstTTLDeadlineID int64 = -0x7474 << 48
	// EndOfTime is the last value of the TTL clock, at which every TTL has ended.
	EndOfTime Milliseconds = 1<<44 - 1

	downtimeSetting = "downtime"
)

// EncodeTTLDeadline returns the lease ID of a key whose TTL ends at deadline. Such IDs sort by deadline.
func EncodeTTLDeadline(deadline Milliseconds) int64 {
	return FirstTTLDeadlineID + int64(min(deadline, EndOfTime))
}

// DecodeTTLDeadline is the inverse of EncodeTTLDeadline.
func DecodeTTLDeadline(id int64) (deadline Milliseconds, hasTTL bool) {
	return Milliseconds(id - FirstTTLDeadlineID), IsTTLDeadline(id)
}

// IsTTLDeadline reports whether id is a TTL deadline.
func IsTTLDeadline(id int64) bool {
	return FirstTTLDeadlineID <= id && id <= EncodeTTLDeadline(EndOfTime)
}

// MaxEarlyExpiry bounds the time before its deadline at which a node or a mirror may hide a key.
const MaxEarlyExpiry = Second

// HasExpired reports whether id is a TTL deadline that has passed when the TTL clock reads now.
func HasExpired(id int64, now Milliseconds) bool {
	return FirstTTLDeadlineID <= id && id <= EncodeTTLDeadline(now)
}

// Downtime is a row of the cluster state.
type Downtime struct {
	// Total is at least the real time that the uptime has left out since the oldest key with a TTL was put, unless HasGap.
	Total Milliseconds
	// Epoch is that of the last writer that has accounted for the time before its election.
	Epoch uint64
	// HasGap is true from an outage that no voter could measure, until an administrator adds it or no key has a TTL.
	HasGap bool
	// UnmeasuredCursor, if not 0, was the head when a gap was discarded. The clock has no upper bound for the keys of earlier cursors.
	UnmeasuredCursor uint64
	// AssumedTotal is the part of Total that stands for discarded gaps, which may have been shorter.
	AssumedTotal Milliseconds
}

// GetDowntime returns the zero Downtime if state has no such row.
func GetDowntime(state *clusterstate.State) Downtime {
	value := state.GetRows(clusterstate.Settings).GetValue(downtimeSetting)
	if value == "" {
		return Downtime{}
	}
	decoder := wire.NewDecoder([]byte(value), 0)
	return Downtime{
		Total: Milliseconds(decoder.ReadUvarint()), Epoch: decoder.ReadUvarint(), HasGap: decoder.ReadUvarint() != 0,
		UnmeasuredCursor: decoder.ReadUvarint(), AssumedTotal: Milliseconds(decoder.ReadUvarint()), // These are 0 if the row ends before them.
	}
}

// EncodeRow returns the change that stores d.
func (d Downtime) EncodeRow() clusterstate.Change {
	value := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(d.Total)), d.Epoch)
	value = binary.AppendUvarint(value, protowire.EncodeBool(d.HasGap))
	if d.UnmeasuredCursor != 0 {
		value = binary.AppendUvarint(binary.AppendUvarint(value, d.UnmeasuredCursor), uint64(d.AssumedTotal))
	}
	return clusterstate.Change{Table: clusterstate.Settings, Key: downtimeSetting, Value: string(value)}
}

// FillGap returns d with outage as the length of its gap.
func (d Downtime) FillGap(outage time.Duration) Downtime {
	d.Total, d.HasGap = d.Total+RoundUp(outage), false
	return d
}

// uncountedOutage exceeds the growth of the downtime up to which a node trusts a sample of any age, which is 30 s in release 0.3.0.
const uncountedOutage = 31 * time.Second

// DiscardGap returns d after an outage of unknown length. No key may have a TTL at cursor, so the clock can advance by any amount.
// That makes other nodes distrust a sample from before a long outage, whose age would shorten the TTLs of later keys.
func (d Downtime) DiscardGap(cursor uint64) Downtime {
	if cursor > 1 { // An empty store has no earlier keys.
		d.UnmeasuredCursor, d.AssumedTotal = cursor, d.AssumedTotal+RoundUp(uncountedOutage)
	}
	return d.FillGap(uncountedOutage)
}

// ReadClock returns the TTL clock at uptime.
func (d Downtime) ReadClock(uptime time.Duration) TTLTimestamp {
	return TTLTimestamp{Time: RoundDown(uptime) + d.Total, IsLowerBound: d.HasGap}
}

// TTLTimestamp is a value of the TTL clock, which is the uptime plus the downtime.
type TTLTimestamp struct {
	Time Milliseconds
	// IsLowerBound is true if any further time may have passed. No key with a later deadline may then be used.
	IsLowerBound bool
	// Uncertainty is the most by which the clock may be ahead of Time, unless IsLowerBound. A writer's value has none.
	Uncertainty Milliseconds
}

// GetUpperBound returns the latest time that the clock may have.
func (t TTLTimestamp) GetUpperBound() Milliseconds {
	if t.IsLowerBound {
		return EndOfTime
	}
	return t.Time + t.Uncertainty
}

// IsUndecided reports whether id is a TTL deadline that may or may not have passed.
func (t TTLTimestamp) IsUndecided(id int64) bool {
	return HasExpired(id, t.GetUpperBound()) && !HasExpired(id, t.Time)
}

// AppendTo returns numbers with t at their end.
func (t TTLTimestamp) AppendTo(numbers batch.Numbers) batch.Numbers {
	return numbers.AppendNumber(int64(t.Time)).AppendNumber(int64(protowire.EncodeBool(t.IsLowerBound)))
}

// DecodeTTLTimestamp returns the TTLTimestamp that numbers must end with.
func DecodeTTLTimestamp(numbers []int64) TTLTimestamp {
	return TTLTimestamp{Time: Milliseconds(numbers[len(numbers)-2]), IsLowerBound: numbers[len(numbers)-1] != 0}
}

// ReadTTLClock returns the TTL clock of cluster.
func ReadTTLClock(cluster batch.Cluster) TTLTimestamp {
	return GetDowntime(cluster.State).ReadClock(cluster.Uptime)
}

// GapDescription tells users the cause and the remedy of Downtime.HasGap.
const GapDescription = "keys with a TTL are suspended, because the writer could not measure an outage, " +
	"as after a reboot of all voters or a restore; an administrator resumes them with: tidemark admin resume-ttls --outage DURATION"
