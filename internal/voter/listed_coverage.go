package voter

import (
	"context"
	"sync"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/coverage"
)

// UpdateListedCoverage calls fetchCoverage for each running voter of the previous release, and records the results.
func (v *Voter) UpdateListedCoverage(ctx context.Context, fetchCoverage func(ctx context.Context, name string) *coverage.Summary) {
	var incarnations map[string]batch.Incarnation
	v.lock.Run(func() { incarnations = v.core.machine.ListVotersWithoutCoverage() })
	var calls sync.WaitGroup
	for name, incarnation := range incarnations {
		calls.Go(func() {
			summary := fetchCoverage(ctx, name)
			v.lock.Run(func() { v.core.machine.SetListedCoverage(name, incarnation, summary) })
		})
	}
	calls.Wait()
}
