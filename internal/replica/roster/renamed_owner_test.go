package roster

import (
	"errors"
	"testing"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestMemberWhoseCertificateIsRenamedKeepsOneEntry(t *testing.T) {
	j := newTestJournal(t)
	j.owner = "replica:edge"
	member := j.registerMember(j.newMember("renamed"))
	member.options.GetOwner = func() string { return "replica:fleet" }
	j.registerMember(member)
	var err error
	if rosterCount, _ := j.getRowCounts(); rosterCount > 1 {
		err = errors.New("the entry of the old name stays")
	}
	knownbug.ExpectFailure(t, "K232", err, "the entry of the old name stays")
}
