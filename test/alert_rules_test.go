package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// readAlertQuery returns the expression of the alert rule with alertName.
func readAlertQuery(t *testing.T, alertName string) string {
	content, err := os.ReadFile(alertRulesPath)
	require.NoError(t, err)
	match := regexp.MustCompile(`alert: ` + alertName + `\n(?: *#.*\n)* *expr: (.*)`).FindSubmatch(content)
	require.NotNil(t, match, alertName)
	return string(match[1])
}

// startMetricsServer returns the address of a scrape target, which calls formatMetrics with the number of each scrape.
func startMetricsServer(t *testing.T, formatMetrics func(scrapeCount int64) string) string {
	var scrapeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		_, _ = io.WriteString(w, formatMetrics(scrapeCount.Add(1)))
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// K1341: the roster of a stale voter no longer changes.
func TestFleetAlertsIgnoreAStaleVoter(t *testing.T) {
	t.Parallel()
	testnode.FindProgram(t, "prometheus")
	const metricsFormat = `tidemark_live %[1]d
tidemark_voter_is_writer %[1]d
tidemark_fleet_region_members{member_region="east"} %[2]d
tidemark_fleet_region_blocking_members{member_region="east"} %[3]d
tidemark_fleet_region_expired_members{member_region="east"} %[3]d
tidemark_fleet_agents{state="silent"} %[1]d
tidemark_fleet_agent_pending_index %[4]d
`
	liveAddress := startMetricsServer(t, func(scrapeCount int64) string { return fmt.Sprintf(metricsFormat, 1, 0, scrapeCount, 0) })
	staleAddress := startMetricsServer(t, func(int64) string { return fmt.Sprintf(metricsFormat, 0, 2, 0, 7) })
	prometheus := startPrometheusProgram(t, fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs: [{job_name: tidemark, static_configs: [{targets: [%q, %q]}]}]
`, liveAddress, staleAddress))
	waitForSuccess(t, func() error {
		if series, err := prometheus.listSeries("count_over_time(tidemark_live[2m]) > 1"); len(series) < 2 {
			return errors.Join(err, fmt.Errorf("%d of 2 targets were scraped twice", len(series)))
		}
		return nil
	})

	for alertName, expectedCount := range map[string]int{
		"TidemarkFleetMemberSilent": 1, "TidemarkFleetRegionExpired": 1, "TidemarkAgentsInDoubt": 1, "TidemarkAgentStalled": 0,
	} {
		t.Run(alertName, func(t *testing.T) {
			series, err := prometheus.listSeries(readAlertQuery(t, alertName))
			require.NoError(t, err)
			require.Len(t, series, expectedCount)
		})
	}
}

// K1258: a restored cluster denies Prometheus until its permissions are approved, although it has a writer.
func TestVotersThatDenyPrometheusAreNotTakenForALostWriter(t *testing.T) {
	t.Parallel()
	testnode.FindProgram(t, "prometheus")
	denyingServer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	t.Cleanup(denyingServer.Close)
	for expectedAlertName, address := range map[string]string{
		"TidemarkNoVoterScraped": denyingServer.Listener.Addr().String(),
		"TidemarkNoWriter":       startMetricsServer(t, func(int64) string { return "tidemark_live 0\ntidemark_voter_is_writer 0\n" }),
	} {
		t.Run(expectedAlertName, func(t *testing.T) {
			t.Parallel()
			prometheus := startPrometheusProgram(t, fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs: [{job_name: tidemark, static_configs: [{targets: [%q]}]}]
`, address))
			waitForSuccess(t, func() error { return prometheus.checkQuery("up") })
			for _, alertName := range []string{"TidemarkNoWriter", "TidemarkNoVoterScraped"} {
				series, err := prometheus.listSeries(readAlertQuery(t, alertName))
				require.NoError(t, err)
				require.Equal(t, alertName == expectedAlertName, len(series) > 0, alertName)
			}
		})
	}
}

// K1391.
func TestAlertsNeedNoScrapeOfTheWriter(t *testing.T) {
	t.Parallel()
	testnode.FindProgram(t, "prometheus")
	followerAddress := startMetricsServer(t, func(int64) string {
		return "tidemark_live 1\ntidemark_voter_is_writer 0\ntidemark_fleet_region_blocking_members{member_region=\"east\"} 1\n"
	})
	replicaAddress := startMetricsServer(t, func(int64) string { return "tidemark_live 0\n" })
	prometheus := startPrometheusProgram(t, fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs: [{job_name: tidemark, static_configs: [{targets: [%q, %q]}]}]
`, followerAddress, replicaAddress))
	for _, address := range []string{followerAddress, replicaAddress} {
		waitForSuccess(t, func() error { return prometheus.checkQuery(fmt.Sprintf("tidemark_live{instance=%q}", address)) })
	}
	for alertName, expectedCount := range map[string]int{"TidemarkNoWriter": 0, "TidemarkNodeStale": 1, "TidemarkFleetMemberSilent": 1} {
		t.Run(alertName, func(t *testing.T) {
			series, err := prometheus.listSeries(readAlertQuery(t, alertName))
			require.NoError(t, err)
			require.Len(t, series, expectedCount)
		})
	}
}

// K1393: by default, Prometheus scrapes the voters up to a minute apart, and evaluates the rule up to a minute later.
func TestAlertForAnExpiredRegionOutlastsTheDefaultIntervals(t *testing.T) {
	t.Parallel()
	testnode.FindProgram(t, "prometheus")
	var expiredCount atomic.Int64
	address := startMetricsServer(t, func(int64) string {
		count := expiredCount.Load()
		return fmt.Sprintf(`tidemark_live 1
tidemark_fleet_region_members{member_region="east"} %d
tidemark_fleet_region_expired_members{member_region="east"} %d
`, 3-count, count)
	})
	prometheus := startPrometheusProgram(t, fmt.Sprintf(`
global: {scrape_interval: 1s}
scrape_configs: [{job_name: tidemark, static_configs: [{targets: [%q]}]}]
`, address))
	waitForSuccess(t, func() error { return prometheus.checkQuery("tidemark_live") })
	expiredCount.Store(3)
	query := readAlertQuery(t, "TidemarkFleetRegionExpired")
	waitForSuccess(t, func() error {
		if series, err := prometheus.listSeries(query); len(series) == 0 {
			return errors.Join(err, errors.New("the rule has no result"))
		}
		return nil
	})
	var data struct{ Result []any }
	require.NoError(t, prometheus.getData(fmt.Sprintf("query?query=%s&time=%d", url.QueryEscape(query), time.Now().Add(150*time.Second).Unix()), &data))
	require.Len(t, data.Result, 1)
}
