package lease

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

const echoesSetting = "ttl-clock-echoes"

// Echo identifies a voter's report that a writer had received when it resumed the TTL clock.
type Echo struct {
	Incarnation batch.Incarnation
	Timestamp   time.Duration
}

// EncodeEchoes returns the change that stores echoes. It must be in the batch that accounts for the time without a writer, at uptime.
func EncodeEchoes(uptime time.Duration, echoes []Echo) clusterstate.Change {
	value := binary.AppendUvarint(nil, uint64(uptime))
	for _, echo := range echoes {
		value = binary.AppendUvarint(wire.AppendSized(value, echo.Incarnation[:]), uint64(echo.Timestamp))
	}
	return clusterstate.Change{Table: clusterstate.Settings, Key: echoesSetting, Value: string(value)}
}

// FindEcho returns the stored timestamp of incarnation, and the uptime at which the writer stored it.
func FindEcho(state *clusterstate.State, incarnation batch.Incarnation) (timestamp, uptime time.Duration, found bool) {
	decoder := wire.NewDecoder([]byte(state.GetRows(clusterstate.Settings).GetValue(echoesSetting)), 0)
	uptime = time.Duration(decoder.ReadUvarint())
	for decoder.HasRemaining() {
		sender, timestamp := decoder.ReadSized(), time.Duration(decoder.ReadUvarint())
		if bytes.Equal(sender, incarnation[:]) {
			return timestamp, uptime, true
		}
	}
	return 0, 0, false
}
