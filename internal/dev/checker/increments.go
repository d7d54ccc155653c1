package checker

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/dosmark/tidemark/api"
)

// incrementCounter sends one increment to random nodes until it has an outcome, and sometimes until it has two.
func (r *Run) incrementCounter(random *rand.Rand) {
	options := &api.WriteOptions{RequestId: cryptorand.Text(), FirstAttempt: true, RetryAfterCursor: r.newestCursor.Load()}
	var increment Increment
	for answerCount := 1 + random.IntN(4)/3; len(increment.Results) < answerCount; options.FirstAttempt = false {
		_, driver := selectDriver[nodeDriver](r)
		ctx, cancel := context.WithTimeout(r.lifetime, callTimeout)
		response, _ := driver.node.Increment(ctx, &api.IncrementRequest{Key: r.getUnlistedKey("counter"), Options: options})
		cancel()
		if increment.Outcome = cmp.Or(increment.Outcome, response.GetOutcome()); response.GetOutcome() == api.Outcome_OUTCOME_SAVED {
			value, _ := strconv.Atoi(strings.Join(response.Values, " ")) // A malformed value is 0, which no increment returns.
			increment.Results = append(increment.Results, IncrementResult{response.Cursor, value})
		} else if !r.sleepWhileRunning(retryDelay) || response.GetOutcome() == api.Outcome_OUTCOME_REFUSED || response.GetCode() == api.WriteCode_WRITE_CODE_REQUEST_ID_EXPIRED {
			break
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Increments = append(r.history.Increments, increment)
}

// checkIncrements requires the values 1, 2, 3 and so on in cursor order. Each unknown outcome may account for one gap.
func (a *analysis) checkIncrements() {
	promise, unknownCount := a.report.GetResult(PromiseIncrements), 0
	var results []IncrementResult
	for _, increment := range a.history.Increments {
		if increment.Outcome == api.Outcome_OUTCOME_UNKNOWN {
			unknownCount++
		} else if distinct := slices.Compact(slices.Clone(increment.Results)); len(distinct) > 0 {
			promise.recordCheck(len(distinct) == 1, func() string { return fmt.Sprintf("one request ID has the results %+v", distinct) })
			results = append(results, distinct[0])
		}
	}
	slices.SortFunc(results, func(a, b IncrementResult) int { return cmp.Compare(a.Cursor, b.Cursor) })
	var previous IncrementResult
	for _, result := range results {
		gap := result.Value - previous.Value - 1
		promise.recordCheck(0 <= gap && gap <= unknownCount, func() string { return fmt.Sprintf("the result %+v follows %+v", result, previous) })
		previous, unknownCount = result, max(0, unknownCount-max(0, gap))
	}
}
