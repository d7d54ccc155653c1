package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

const (
	dashboardPath  = "../deploy/grafana/tidemark.json"
	alertRulesPath = "../deploy/prometheus/alerts.yaml"
)

var (
	// queryTokenPattern matches a list of labels, a range, a number or a call, and else captures a selector.
	queryTokenPattern = regexp.MustCompile(`(?:by|on|without|ignoring|group_left|group_right) ?\([^)]*\)|\[[^\]]*\]|\d[\w.]*|\w+ ?\(|([a-zA-Z_][\w:]*(?:\{[^}]*\})?)`)
	queryKeywords     = []string{"and", "or", "unless", "bool", "offset", "sum", "min", "max", "avg", "count"}
	legendPattern     = regexp.MustCompile(`\{\{(\w+)\}\}`)
)

// prometheusServer is the address of a real Prometheus.
type prometheusServer string

// startPrometheus scrapes the nodes and a continuous backup as docs/monitoring.md says, and loads the alert rules.
func (s *scenario) startPrometheus() prometheusServer {
	var targets []string
	for _, node := range s.cluster.GetNodes() {
		targets = append(targets, node.HTTPAddress)
	}
	files, _ := s.cluster.GetCertificateFiles()
	backupAddress := testnode.ReserveAddress(s.t)
	testnode.StartProgram(s.t, executable, "backup", s.t.TempDir(), "--follow", "--http-listen", backupAddress, "--endpoint", s.cluster.GetNodes()[0].Address,
		"--tls-ca", files.CAFile, "--tls-cert", files.CertificateFile, "--tls-key", files.KeyFile)
	rulesPath, err := filepath.Abs(alertRulesPath)
	require.NoError(s.t, err)
	return startPrometheusProgram(s.t, fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs:
  - job_name: tidemark
    scheme: https
    tls_config: {ca_file: %q, cert_file: %q, key_file: %q}
    static_configs: [{targets: [%s]}]
  - job_name: tidemark-backup
    static_configs: [{targets: [%s]}]
`, rulesPath, files.CAFile, files.CertificateFile, files.KeyFile, strings.Join(targets, ", "), backupAddress))
}

func startPrometheusProgram(t *testing.T, settings string) prometheusServer {
	address := testnode.ReserveAddress(t)
	testnode.StartProgram(t, "prometheus", "--config.file="+writeFile(t, settings), "--web.listen-address="+address)
	return prometheusServer(address)
}

func (p prometheusServer) getData(path string, data any) error {
	response, err := (&http.Client{Timeout: progressTimeout}).Get("http://" + string(p) + "/api/v1/" + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := struct {
		Data  any
		Error string
	}{Data: data}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("%s: %s", response.Status, body.Error))
	}
	return nil
}

// listSeries returns the labels of each series in the result of query.
func (p prometheusServer) listSeries(query string) (series []map[string]string, _ error) {
	var data struct {
		Result []struct{ Metric map[string]string }
	}
	if err := p.getData("query?query="+url.QueryEscape(query), &data); err != nil {
		return nil, fmt.Errorf("%s: %w", query, err)
	}
	for _, sample := range data.Result {
		series = append(series, sample.Metric)
	}
	return series, nil
}

// checkQuery evaluates query, and then each of its selectors alone, because Prometheus takes an unknown metric for an empty one.
func (p prometheusServer) checkQuery(query string) error {
	if _, err := p.listSeries(query); err != nil {
		return err
	}
	for _, match := range queryTokenPattern.FindAllStringSubmatch(query, -1) {
		if selector := match[1]; selector != "" && !slices.Contains(queryKeywords, selector) {
			if series, err := p.listSeries(selector); len(series) == 0 {
				return errors.Join(err, fmt.Errorf("%s: no series matches %s", query, selector))
			}
		}
	}
	return nil
}

// checkPanelQuery also requires a result, with each label that legend shows.
func (p prometheusServer) checkPanelQuery(query, legend string) error {
	if err := p.checkQuery(query); err != nil {
		return err
	}
	series, err := p.listSeries(query)
	if len(series) == 0 {
		return errors.Join(err, fmt.Errorf("%s: the result is empty", query))
	}
	for _, match := range legendPattern.FindAllStringSubmatch(legend, -1) {
		if series[0][match[1]] == "" {
			return fmt.Errorf("%s: the result lacks the label %s", query, match[1])
		}
	}
	return nil
}

type panelTarget struct{ Expr, LegendFormat string }

// readPanelTargets gives the dashboard's variables their values.
func readPanelTargets(t *testing.T) (targets []panelTarget) {
	content, err := os.ReadFile(dashboardPath)
	require.NoError(t, err)
	text := strings.NewReplacer("$job", "tidemark", "$__rate_interval", "1m").Replace(string(content))
	var dashboard struct {
		Panels []struct{ Targets []panelTarget }
	}
	require.NoError(t, json.Unmarshal([]byte(text), &dashboard))
	for _, panel := range dashboard.Panels {
		targets = append(targets, panel.Targets...)
	}
	require.Len(t, targets, strings.Count(text, `"expr"`))
	require.NotEmpty(t, targets)
	return targets
}

// waitForSuccess reports the last error of check if it does not succeed in time.
func waitForSuccess(t *testing.T, check func() error) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) { assert.NoError(c, check()) }, progressTimeout, 200*time.Millisecond)
}

func TestPrometheusEvaluatesTheDashboardAndTheAlerts(t *testing.T) {
	testnode.FindProgram(t, "prometheus")
	s := startCluster(t, devcluster.Options{UsesTLS: true})
	s.startWorkload(getDefaultWorkload())
	slowVoter := s.getNode(s.listVoters(s.findWriter())[1])
	s.injectAction(devcluster.ActionSlowDisk, slowVoter.Name)
	prometheus := s.startPrometheus()

	for _, target := range readPanelTargets(t) {
		waitForSuccess(t, func() error { return prometheus.checkPanelQuery(target.Expr, target.LegendFormat) })
	}
	waitForSuccess(t, func() error {
		return prometheus.checkQuery(fmt.Sprintf(`ALERTS{alertname="TidemarkDiskSlow", instance=%q}`, slowVoter.HTTPAddress))
	})

	var rules struct {
		Groups []struct {
			Rules []struct{ Name, Query, Health, LastError string }
		}
	}
	require.NoError(t, prometheus.getData("rules", &rules))
	content, err := os.ReadFile(alertRulesPath)
	require.NoError(t, err)
	ruleCount := 0
	for _, group := range rules.Groups {
		for _, rule := range group.Rules {
			ruleCount++
			require.Equal(t, "ok", rule.Health, "%s: %s", rule.Name, rule.LastError)
			waitForSuccess(t, func() error { return prometheus.checkQuery(rule.Query) })
		}
	}
	require.Equal(t, strings.Count(string(content), "- alert:"), ruleCount)

	for query, expectedError := range map[string]string{
		`absent(tidemark_no_such_metric == 1)`:                         "no series matches tidemark_no_such_metric",
		`tidemark_live or sum by (job) (rate(tidmark_keys[5m]))`:       "no series matches tidmark_keys",
		`tidemark_live == 0 and on () tidemark_bottlenecks{kind="no"}`: "no series matches tidemark_bottlenecks",
		`rate(tidemark_live)`:                                          "400 Bad Request",
	} {
		require.ErrorContains(t, prometheus.checkQuery(query), expectedError)
	}
	require.ErrorContains(t, prometheus.checkPanelQuery("sum by (title) (tidemark_node_info)", "{{name}}"), "lacks the label name")
}
