package sequencer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// A replica of 0.3.0 states no format version, and cannot read version 4. One of 0.4.0 sends the same entry, and must be accepted.
func TestWriterOfFormatVersion4RefusesTheRegistrationOfAnEarlierRelease(t *testing.T) {
	writer := newTestWriter(t)
	writer.orderWrite(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_UpgradeVersion{UpgradeVersion: batch.FormatVersion4}})
	row := clusterstate.Change{Table: clusterstate.Roster, Key: "a", Value: (&peerpb.RosterEntry{MemberId: 1}).Encode()}
	entry := writer.orderWrite(&peerpb.ForwardedWrite{Kind: &peerpb.ForwardedWrite_StateUpdate{StateUpdate: peerpb.NewStateUpdate(row)}})
	writer.saveBatches(len(writer.unsaved))
	require.EqualValues(t, batch.FormatVersion4, writer.store.GetHead().FormatVersion)
	var err error
	if entry.Outcome == batch.OutcomeApplied {
		err = errors.New("the registration is saved")
	}
	knownbug.ExpectFailure(t, "K982", err, "the registration is saved")
}
