// Package chart installs the Helm chart into a real Kubernetes API server, and runs its pods as local processes.
package chart

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

const (
	exitUnconfirmed = 6
	// mainRegion also runs the replicas, the agent, the remover and the backup.
	mainRegion  = "us-east"
	examplePath = chartPath + "/example-values.yaml"
)

// Each region has a release in a namespace of its name.
var regions = []string{mainRegion, "us-west", "eu-west"}

type chartCluster struct {
	*kubelet
	executable string
	// voterIPs has the addresses of each region's voters.
	voterIPs map[string][]string
}

func TestChart(t *testing.T) {
	c := newChartCluster(t)
	c.checkSchemas()
	c.createSecrets()

	var jobs, voters []*runningPod
	for _, region := range regions {
		c.applyRelease(region, "--set=voter.setup={init}")
		for index, ip := range c.voterIPs[region] {
			name := fmt.Sprintf("tidemark-voter-%d-setup", index)
			jobs = append(jobs, c.startPod(region, "job", name, name, ip))
		}
	}
	for _, job := range jobs {
		require.NoError(t, job.processes["setup"].Wait())
	}
	for _, region := range regions {
		c.applyRelease(region)
		for index, ip := range c.voterIPs[region] {
			voters = append(voters, c.startPod(region, "statefulset", "tidemark-voter", fmt.Sprint("tidemark-voter-", index), ip))
		}
	}
	c.waitUntilReady(voters...)
	c.runTidemark(0, "admin", "permissions", "grant", "--client=agent", "--read=access/")
	c.runTidemark(0, "admin", "permissions", "grant", "--client=backup", "--read=")

	replica, evicted, orphaned := c.startComponent("replica", 1), c.startComponent("replica", 2), c.startComponent("replica", 3)
	agent, backup := c.startComponent("agent", 1), c.startComponent("backup", 1)
	c.startComponent("remover", 1)
	c.waitUntilReady(replica, evicted, orphaned, agent, backup)
	c.runTidemark(0, "put", "access/alice", `"reader"`, "--wait-fleet")
	decision, err := agent.fetchText("http", 8181, "/v1/data/access/alice", nil)
	require.NoError(t, err)
	require.JSONEq(t, `{"result": "reader"}`, decision)
	c.checkScrapes(map[*runningPod]string{voters[0]: "tidemark_voter_admitted 1", replica: "tidemark_serving 1", agent: "tidemark_agent_ready 1", backup: "tidemark_backup_lag_seconds"})

	c.checkRemover(evicted, orphaned, agent)

	// No disruption budget allows an eviction while a voter of another region is missing.
	voters[len(voters)-1].killContainer("voter")
	waitUntil(t, "the first voter is not ready", func() error {
		if err := voters[0].checkProbes(); err == nil || !strings.Contains(err.Error(), "missing voters: eu-west-2") {
			return fmt.Errorf("the result of its probes is %v", err) //nolint:errorlint // It can be nil.
		}
		return nil
	})

	c.checkRestore(backup, voters[0])
}

// checkRestore prepares the emptied volume of voter from the files of backup.
func (c *chartCluster) checkRestore(backup, voter *runningPod) {
	waitUntil(c.t, "the backup has a snapshot", func() error {
		metrics, err := backup.fetchText("http", backup.findPort("monitor"), "/metrics", nil)
		if err == nil && strings.Contains(metrics, "\ntidemark_backup_snapshots_total 0\n") {
			return errors.New("tidemark_backup_snapshots_total is 0")
		}
		return err
	})
	backup.killContainer("backup")
	voter.killContainer("voter")
	volumePath := c.getClaimPath(mainRegion, "data-tidemark-voter-0")
	require.NoError(c.t, os.RemoveAll(volumePath))
	c.runKubectl("", "create", "configmap", "tidemark-reviewer", "--namespace", mainRegion, "--from-file=ops.pem="+filepath.Join(c.directory, "tls/administrator-ops.pem"))
	c.applyRelease(mainRegion, "--set=voter.setup={restore,/backup/us-east,--reviewer=/etc/reviewer/ops.pem}")
	job := c.startPod(mainRegion, "job", "tidemark-voter-0-setup", "restore", voter.ip)
	require.NoError(c.t, job.processes["setup"].Wait())
	require.DirExists(c.t, filepath.Join(volumePath, "voter", "store"))
}

func newChartCluster(t *testing.T) *chartCluster {
	c := &chartCluster{executable: filepath.Join(t.TempDir(), "tidemark"), voterIPs: map[string][]string{}}
	programs := map[string]string{"registry.example.com/tidemark:latest": c.executable, "openpolicyagent/opa:1.22.4": testnode.FindProgram(t, "opa")}
	c.kubelet = newKubelet(startAPIServer(t), programs)
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", c.executable, "../../cmd/tidemark").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, region := range regions {
		c.createNamespace(region)
		c.voterIPs[region] = []string{c.allocateIP(), c.allocateIP()}
	}
	return c
}

// checkSchemas has the API server validate the options that TestChart does not install.
func (c *chartCluster) checkSchemas() {
	render := func(values string) (string, error) {
		return c.tryProgram(values, "helm", "template", "tidemark", chartPath, "--values", examplePath, "--values=-")
	}
	validate := func(manifests string) error {
		_, err := c.tryProgram(manifests, "kubectl", "create", "--dry-run=server", "--validate=strict", "--filename=-")
		return err
	}
	const options = `{region: us-east, imagePullSecrets: [{name: registry}], remover: {allNamespaces: true, trustNodeDeletion: true},
		backup: {url: "s3://bucket/prefix", envFrom: [{secretRef: {name: s3}}], serviceAccountAnnotations: {role: backup}},
		voter: {setup: %s, setupEnvFrom: [{secretRef: {name: s3}}], hostSharedMemory: true, storage: {className: fast}, nodeSelector: {pool: voters},
			tolerations: [{key: voters, operator: Exists}], service: {type: LoadBalancer, annotations: {host: "{{ .voterName }}.example.com"}}}}`
	for values, expectedText := range map[string]string{
		fmt.Sprintf(options, "[]"):                              "us-east-2.example.com'",
		fmt.Sprintf(options, `[restore, "s3://bucket/prefix"]`): "kind: Job",
		"{region: sa-east}":                                     "kind: HorizontalPodAutoscaler",
	} {
		manifests, err := render(values)
		require.NoError(c.t, err)
		require.Contains(c.t, manifests, expectedText)
		require.NoError(c.t, validate(manifests))
		require.ErrorContains(c.t, validate(strings.ReplaceAll(manifests, "volumeMounts:", "volumeMount:")), `volumeMount"`)
	}
	for values, expectedText := range map[string]string{
		"{}":                            "region",
		"{region: us-east, voters: {}}": "voters",
		"{region: us-east, agent: {prefixes: []}}":       "agent.prefixes",
		"{region: us-east, backup: {url: /backup/main}}": "backup.claimName",
	} {
		_, err := render(values)
		require.ErrorContains(c.t, err, expectedText)
	}
}

func (c *chartCluster) createSecrets() {
	certificates := map[string]string{"replica": "replica-fleet", "remover": "remover-hook", "agent": "client-agent", "backup": "client-backup", "monitor": "client-monitor"}
	var voterNames []string
	for _, region := range regions {
		for _, name := range []string{region + "-1", region + "-2"} {
			voterNames, certificates["voter-"+name] = append(voterNames, name), "voter-"+name
		}
	}
	c.runTidemark(0, "certs", "tls", "--voter", strings.Join(voterNames, ","), "--replica=fleet", "--remover=hook",
		"--client=agent,backup,monitor", "--administrator=ops", "--host=tidemark")
	var secrets []map[string]any
	for secretName, fileName := range certificates {
		data := map[string][]byte{}
		for key, name := range map[string]string{"ca.crt": "ca.pem", "tls.crt": fileName + ".pem", "tls.key": fileName + "-key.pem"} {
			var err error
			data[key], err = os.ReadFile(filepath.Join(c.directory, "tls", name))
			require.NoError(c.t, err)
		}
		secrets = append(secrets, newObject("Secret", "tidemark-"+secretName, "data", data))
	}
	claim := json.RawMessage(`{"accessModes": ["ReadWriteMany"], "resources": {"requests": {"storage": "1Gi"}}}`)
	for _, region := range regions {
		c.createObjects(region, append(secrets, newObject("PersistentVolumeClaim", "backup", "spec", claim))...)
	}
}

func (c *chartCluster) applyRelease(region string, arguments ...string) {
	arguments = append(arguments, "--values", examplePath, "--set=region="+region, "--set=backup.url=/backup/"+region, "--set=backup.claimName=backup")
	for name, ips := range c.voterIPs {
		arguments = append(arguments, fmt.Sprintf("--set=voterAddresses.%s={%s:7460,%s:7460}", name, ips[0], ips[1]))
	}
	c.runHelm(append([]string{"upgrade", "--install", "tidemark", chartPath, "--namespace", region}, arguments...)...)
}

func (c *chartCluster) startComponent(name string, number int) *runningPod {
	return c.startPod(mainRegion, "deployment", "tidemark-"+name, fmt.Sprintf("tidemark-%s-%d", name, number), c.allocateIP())
}

func (c *chartCluster) waitUntilReady(pods ...*runningPod) {
	c.t.Helper()
	for _, p := range pods {
		waitUntil(c.t, p.Metadata.Name+" passes its probes", p.checkProbes)
	}
}

// runTidemark runs a command as an administrator, and requires its exit status.
func (c *chartCluster) runTidemark(expectedStatus int, arguments ...string) string {
	c.t.Helper()
	command := exec.CommandContext(c.t.Context(), c.executable, arguments...)
	command.Dir, command.Env = c.directory, []string{
		"HOME=" + c.directory, "TIDEMARK_ENDPOINT=" + c.voterIPs[mainRegion][0] + ":7460",
		"TIDEMARK_TLS_CA=tls/ca.pem", "TIDEMARK_TLS_CERT=tls/administrator-ops.pem", "TIDEMARK_TLS_KEY=tls/administrator-ops-key.pem",
	}
	output, err := command.CombinedOutput()
	require.Equal(c.t, expectedStatus, command.ProcessState.ExitCode(), "tidemark %q: %v\n%s", arguments, err, output)
	return string(output)
}

// checkScrapes fetches the metrics of each pod with the settings of the PodMonitor.
func (c *chartCluster) checkScrapes(expectedMetrics map[*runningPod]string) {
	type secretKey struct{ Name, Key string }
	var monitor struct {
		Spec struct {
			Selector            struct{ MatchLabels map[string]string }
			PodMetricsEndpoints []struct {
				endpoint
				TLSConfig *struct {
					ServerName string
					CA, Cert   struct{ Secret secretKey }
					KeySecret  secretKey
				}
			}
		}
	}
	c.getObject(&monitor, mainRegion, "podmonitor", "tidemark")
	readKey := func(key secretKey) []byte {
		return c.readFiles(mainRegion, volumeSource{Secret: &objectReference{Name: key.Name}})[key.Key]
	}
	scrapedCount := 0
	for _, target := range monitor.Spec.PodMetricsEndpoints {
		tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
		if settings := target.TLSConfig; settings != nil {
			certificate, err := tls.X509KeyPair(readKey(settings.Cert.Secret), readKey(settings.KeySecret))
			require.NoError(c.t, err)
			tlsConfig.ServerName, tlsConfig.Certificates = settings.ServerName, []tls.Certificate{certificate}
			tlsConfig.RootCAs.AppendCertsFromPEM(readKey(settings.CA.Secret))
		}
		for p, expectedMetric := range expectedMetrics {
			if port := p.findPort(target.Port); port != 0 && p.hasLabels(monitor.Spec.Selector.MatchLabels) {
				metrics, err := p.fetchText(target.Scheme, port, "/metrics", tlsConfig)
				require.NoError(c.t, err)
				require.Contains(c.t, metrics, expectedMetric)
				scrapedCount++
			}
		}
	}
	require.Len(c.t, expectedMetrics, scrapedCount)
}

// checkRemover ends three pods, of which the API server can prove the end of only two.
func (c *chartCluster) checkRemover(evicted, orphaned, agent *runningPod) {
	getName := func(p *runningPod) string { return p.Metadata.Name + "." + p.Metadata.UID }
	// The command lists every replica, and the agents that are not live.
	waitForListing := func(p *runningPod, isExpected bool) {
		waitUntil(c.t, fmt.Sprintf("the listing of %s is %v", p.Metadata.Name, isExpected), func() error {
			if fleet := c.runTidemark(0, "fleet", "--output=json"); strings.Contains(fleet, `"name":"`+getName(p)) != isExpected {
				return errors.New(fleet)
			}
			return nil
		})
	}

	// To the cluster, a replica that is cut off with its node looks like a killed one. The agent's OPA keeps enforcing.
	orphaned.killContainer("replica")
	orphaned.reportStatus("Failed", map[string]string{"type": "DisruptionTarget", "status": "True", "reason": "DeletionByPodGC"})
	orphaned.deleteObject()
	agent.killContainer("agent")
	agent.reportStatus("Running")
	evicted.killContainer("replica")
	waitForListing(evicted, true)
	evicted.reportStatus("Failed")
	waitForListing(evicted, false)
	evicted.deleteObject()
	waitForListing(agent, true)

	agent.killContainer("opa")
	agent.reportStatus("Failed")
	agent.deleteObject()
	waitForListing(agent, false)

	grant := []string{"admin", "permissions", "grant", "--client=agent"}
	require.Contains(c.t, c.runTidemark(exitUnconfirmed, slices.Concat(grant, []string{"--read=a/"})...), getName(orphaned))
	c.runTidemark(0, "fleet", "remove", getName(orphaned))
	c.runTidemark(0, slices.Concat(grant, []string{"--read=b/"})...)
	c.runTidemark(0, "delete", "access/alice", "--wait-fleet")
}
