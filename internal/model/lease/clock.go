package lease

import (
	"encoding/binary"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

const stalledTimeSetting = "stalled-time"

// GetStalledTime returns the part of the uptime in which no renewal could be saved.
func GetStalledTime(state *clusterstate.State) time.Duration {
	nanoseconds, _ := binary.Uvarint([]byte(state.GetRows(clusterstate.Settings).GetValue(stalledTimeSetting)))
	return time.Duration(nanoseconds)
}

// EncodeStalledTime returns the change that stores total.
func EncodeStalledTime(total time.Duration) clusterstate.Change {
	return clusterstate.Change{Table: clusterstate.Settings, Key: stalledTimeSetting, Value: string(binary.AppendUvarint(nil, uint64(total)))}
}

// ReadLeaseClock returns the clock of the granted leases of cluster.
func ReadLeaseClock(cluster batch.Cluster) time.Duration {
	return cluster.Uptime - GetStalledTime(cluster.State)
}
