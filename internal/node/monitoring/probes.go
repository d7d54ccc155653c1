package monitoring

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/dosmark/tidemark/internal/serving/service"
)

// ServeLiveness answers /livez, and always succeeds. A node that cannot recover exits by itself, and
// restarting a voter because its peers are down would make an outage worse.
func ServeLiveness(writer http.ResponseWriter, _ *http.Request) {
	fmt.Fprintln(writer, "ok")
}

// NewReadinessHandler returns the handler of /readyz. The query parameter
// "strict" asks whether the node has fully recovered, as a rolling restart must.
func NewReadinessHandler(getStatus func() service.Status, mustBeComplete bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := CheckReadiness(getStatus(), mustBeComplete, request.URL.Query().Has("strict")); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

// RequireAllVoters makes a voter's readiness handler fail for the query parameter "all-voters" while any voter is down or has not recovered.
// An orchestrator that sees only one region then restarts no second voter.
func RequireAllVoters(readiness http.HandlerFunc, listUnreadyVoters func() []string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if names := listUnreadyVoters(); len(names) > 0 && request.URL.Query().Has("all-voters") {
			http.Error(writer, "recovering or missing voters: "+strings.Join(names, ", "), http.StatusServiceUnavailable)
			return
		}
		readiness(writer, request)
	}
}

// RequireHistory makes a voter's readiness handler fail for the query parameter "strict" while checkCopies fails.
// The next voter's disk may be erased once that probe succeeds.
func RequireHistory(readiness http.HandlerFunc, checkCopies func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := checkCopies(); err != nil && request.URL.Query().Has("strict") {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		readiness(writer, request)
	}
}

// CheckReadiness accepts a stale node unless isStrict. When the quorum is lost
// every node is stale, and a load balancer that dropped them all would stop reads.
func CheckReadiness(status service.Status, mustBeComplete, isStrict bool) error {
	switch {
	case !status.IsServing:
		return fmt.Errorf("not serving: %s", cmp.Or(status.StaleReason, "the node is stopping"))
	case status.DiskError != nil:
		return errors.New("the store cannot write to its disk")
	case !status.IsComplete && (mustBeComplete || isStrict):
		return errors.New("still copying values")
	case isStrict && status.IsStale():
		return fmt.Errorf("stale: %s", status.StaleReason)
	case isStrict && status.IsVoter && !status.IsAdmitted:
		return errors.New("not yet admitted to the quorum")
	}
	return nil
}
