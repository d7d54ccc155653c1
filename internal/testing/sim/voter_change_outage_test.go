package sim

import (
	"testing"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// A change of the simulated schedule also makes this seed pass, so find the cause before removing the known issue.
func TestHealthyMajoritySavesWritesDuringAChangeOfTheVoters(t *testing.T) {
	_, err := Run(35185152098485, nil)
	knownbug.ExpectFailure(t, "K465", err, "has saved no write")
}
