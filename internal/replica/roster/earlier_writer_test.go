package roster

import (
	"errors"
	"testing"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestMemberThatAnEarlierWriterHasFencedStaysKnown(t *testing.T) {
	j := newTestJournal(t)
	j.setBound(10 * time.Second)
	entry := &peerpb.RosterEntry{MemberId: 3, Name: "earlier", Address: "host:1", MaxStalenessNanos: int64(10 * time.Second)}
	j.applyUpdate(peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Roster, Key: "earlier", Value: entry.Encode()}))
	j.requireRowCounts(1, 0)
	// A writer of 0.4.0 only deletes the row.
	j.applyUpdate(peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Roster, Key: "earlier"}))
	j.runWriter(time.Minute)
	j.requireRowCounts(0, 0)
	var err error
	if len(listOutdatedNames(j.head.State)) == 0 {
		err = errors.New("no row refuses the upgrade")
	}
	knownbug.ExpectFailure(t, "K1049", err, "no row refuses the upgrade")
}
