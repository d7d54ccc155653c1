package mirroring

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestReportOfManyLaggingPrefixesCoversNoOtherKey(t *testing.T) {
	const otherKey = "service/0099/rule"
	var lagging []*peerpb.LaggingPrefix
	for index := range roster.MaxLaggingPrefixCount + 1 {
		lagging = append(lagging, &peerpb.LaggingPrefix{Prefix: fmt.Appendf(nil, "service/%04d/", 2*index), Index: 1})
	}
	var err error
	for _, reported := range limitLagging(lagging) {
		if bytes.HasPrefix([]byte(otherKey), reported.Prefix) {
			err = fmt.Errorf("the lagging prefix %q covers %q, which no mirror holds", reported.Prefix, otherKey)
		}
	}
	knownbug.ExpectFailure(t, "K1237", err, "which no mirror holds")
}
