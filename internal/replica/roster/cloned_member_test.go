package roster

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// The original is cut off, so it never learns that its entry was replaced.
func TestConfirmationWaitsForTheOriginalOfAClonedNode(t *testing.T) {
	j := newTestJournal(t)
	j.registerMember(j.newMember("a"))
	clone := j.registerMember(j.newMember("a"))
	confirmation := j.startConfirmation()
	require.Error(t, j.getResult(confirmation).Err)
	j.sendReport("", j.head.Index, clone)
	var err error
	if j.getResult(confirmation).Err == nil {
		err = errors.New("the write is confirmed without the original")
	}
	knownbug.ExpectFailure(t, "K1008", err, "without the original")
}
