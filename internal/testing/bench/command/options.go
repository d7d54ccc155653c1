package command

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/driver"
	"github.com/dosmark/tidemark/internal/testing/bench/heavy"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

const (
	formatTable = "table"
	formatJSON  = "json"

	minRecordCount = 100
	maxRecordCount = 1 << 30
)

// options holds the flags. A zero value of a scenario's setting selects the scenario's default.
type options struct {
	systemNames  []string
	repeatCount  int
	outputFormat string

	recordCount, valueSize          int
	isIncompressible, watchesSample bool
	rates                           []int
	duration, joinInterval          time.Duration
	settleTimeout, peerTimeout      time.Duration
	seed                            uint64
	watcherCount                    int
	replicaCounts                   map[string]int
	heavyCertificates               string
	caseNames                       []string
	scale                           float64
	fleet                           bench.FleetOptions
	mirrors                         bench.MirrorOptions
	network                         packetnet.Options
	isPlaintext, savesProfiles      bool
	lossPercents                    []float64
	darkPath, failedNodeNames       []string
	startTime                       time.Time
	tls                             config.TLS
	regionCertificateDirectory      string
	artifactDirectory               string

	directory, programDirectory, manifestPath, topologyPath string
	topology                                                topology.Topology
}

func (o *options) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.systemNames, "system", []string{"tidemark"}, "systems to measure: tidemark, tidemark-etcd-api, etcd, nats, or NAME=PROGRAM for another build of Tidemark")
	flags.IntVar(&o.repeatCount, "repeats", 1, "runs of each scenario on each system")
	flags.StringVar(&o.outputFormat, "output", formatTable, "table, or json for one line per run")
	flags.IntVar(&o.recordCount, "records", 0, "number of keys (default: the scenario's)")
	flags.IntVar(&o.valueSize, "value-size", 0, "bytes in each value (default: the scenario's)")
	flags.BoolVar(&o.isIncompressible, "incompressible", false, "write random bytes instead of JSON policies")
	flags.IntSliceVar(&o.rates, "rate", nil, "offered writes per second, one run for each (default: the scenario's)")
	flags.DurationVar(&o.duration, "duration", 0, "length of each measured interval (default: the scenario's)")
	flags.DurationVar(&o.joinInterval, "join-interval", 9*time.Second, "time between joins in the main job; 0 disables them")
	flags.DurationVar(&o.settleTimeout, "settle-timeout", 30*time.Second, "longest wait for a quiet disk before a measurement; 0 disables the wait")
	flags.DurationVar(&o.peerTimeout, "peer-timeout", 5*time.Minute, "time after which a run of etcd or nats is reported as failed")
	flags.IntVar(&o.watcherCount, "watchers", 0, "watchers on each replica in the fleet scenario, or in all in watch-fanout")
	flags.StringToIntVar(&o.replicaCounts, "replicas", nil, "replicas that the main and confirm scenarios add to a local cluster, such as ap-south=100,eu-west=20")
	flags.IntVar(&o.mirrors.MirrorCount, "mirrors", 0, "mirrors in the main job, each with its own certificate and connection; on etcd, clients that list and watch")
	flags.IntVar(&o.mirrors.MirrorPrefixCount, "mirror-prefixes", 0, "services whose keys each mirror holds, of 40,000 (default: 2 to 10)")
	flags.StringSliceVar(&o.mirrors.MirrorRegions, "mirror-regions", nil, "regions that have the mirrors (default: all)")
	flags.StringSliceVar(&o.caseNames, "cases", nil, "cases of the fairness scenario (default: all of "+strings.Join(heavy.ListCaseNames(), ", ")+")")
	flags.StringVar(&o.heavyCertificates, "heavy-certificates", "", "of the fairness scenario's heavy client: own (default), shared with the other clients of its node, or many, one for each connection")
	flags.Float64Var(&o.scale, "scale", 0, "factor on the size of each case of fairness, and on the reads, racing clients and simultaneous joins of requirements (default 1)")
	flags.DurationVar(&o.fleet.Retention, "retention", 0, "age at which Tidemark nodes trim their history (default: theirs)")
	flags.Int64Var(&o.fleet.CopyRateLimit, "copy-rate-limit", 0, "bytes per second at which a Tidemark joiner copies values (default: no limit)")
	flags.Uint64Var(&o.fleet.DiskSize, "disk-size", 0, "bytes of each node's tmpfs, if --dir is a tmpfs (default: half of the memory)")
	flags.Int64Var(&o.fleet.HistorySize, "history-size", 0, "bytes of each Tidemark voter's archive (default: the voter's)")
	flags.BoolVar(&o.fleet.HasSchema, "schema", false, "validate every key's JSON policy against a schema, in a Tidemark cluster that the benchmark starts")
	flags.StringVar(&o.fleet.PreloadDirectory, "preload-dir", "", "parent of the voters' stores in join-large (default: --dir)")
	flags.Uint64Var(&o.seed, "seed", 0, "seed of the data and the arrival times (default: new for each repeat)")
	flags.StringVar(&o.directory, "dir", "/dev/shm", "parent of each run's data directory; all nodes share its disk, unless it is a tmpfs")
	flags.StringVar(&o.programDirectory, "bin", "", "directory with tidemark, etcd and nats-server (default: that of this program)")
	flags.StringVar(&o.manifestPath, "cluster", "", "cluster.json of running Tidemark or etcd nodes to use instead of a local cluster; start those with role joiner yourself")
	flags.StringVar(&o.topologyPath, "topology", "", "topology file (default: six regions, voters placed 2+2+2)")
	flags.StringVar(&o.tls.CAFile, "tls-ca", "", "CA certificate of a --cluster")
	flags.StringVar(&o.tls.CertificateFile, "tls-cert", "", "an administrator's certificate for a --cluster")
	flags.StringVar(&o.tls.KeyFile, "tls-key", "", "its private key")
	flags.StringVar(&o.regionCertificateDirectory, "tls-region-certs", "", "directory with administrator-REGION.pem and its key, for each region's clients of a Tidemark --cluster (default: all use --tls-cert)")
	flags.BoolVar(&o.watchesSample, "watch-sample", false, "time one key in 36, if this machine cannot watch every write on every replica")
	flags.TimeVar(&o.startTime, "start-at", time.Time{}, []string{time.RFC3339}, "time at which the measured load on a --cluster begins, in RFC 3339")
	flags.StringSliceVar(&o.failedNodeNames, "failed-nodes", nil, "nodes of a --cluster that you fail yourself, 2 s after --start-at")
	flags.BoolVar(&o.isPlaintext, "plaintext", false, "start the nodes without TLS")
	flags.StringVar(&o.artifactDirectory, "artifacts", "", "directory that receives the logs and metrics of each run's nodes")
	flags.BoolVar(&o.savesProfiles, "profile", false, "also save each Tidemark node's profiles and execution trace in --artifacts")

	flags.Float64SliceVar(&o.lossPercents, "loss", nil, "percent of the packets between regions that are lost each way, one run for each")
	flags.Float64Var(&o.network.MeanBurstLength, "loss-burst", 0, "mean number of consecutive lost packets (default: independent losses)")
	flags.Float64Var(&o.network.ReorderPercent, "reorder", 0, "percent of those packets that arrive 10 ms late")
	flags.Float64Var(&o.network.DuplicatePercent, "duplicate", 0, "percent of those packets that arrive twice")
	flags.Float64Var(&o.network.BandwidthMbit, "bandwidth", 0, "Mbit/s from each region to each other, with a queue of 100 ms (default: no limit)")
	flags.StringSliceVar(&o.darkPath, "dark-path", nil, "the two regions whose path main-dark interrupts (default: the first two with voters)")
	flags.BoolVar(&o.network.BlocksUDP, "block-udp", false, "drop all UDP between regions")
	flags.StringVar(&o.network.CongestionControl, "congestion-control", packetnet.DefaultCongestionControl, "the hosts' default TCP algorithm, such as cubic or bbr")
}

func (o *options) chooseSeed() uint64 { return cmp.Or(o.seed, uint64(rand.Uint32())) }

func (o options) buildPlan(scenarioPatterns []string) (_ *plan, err error) {
	if err := o.validateFlags(); err != nil {
		return nil, err
	}
	if o.topology, err = topology.Load(o.topologyPath); err != nil {
		return nil, err
	}
	for _, region := range o.darkPath {
		if err := o.topology.CheckRegion(region); err != nil {
			return nil, fmt.Errorf("--dark-path: %w", err)
		}
	}
	for _, region := range o.mirrors.MirrorRegions {
		if err := o.topology.CheckRegion(region); err != nil {
			return nil, fmt.Errorf("--mirror-regions: %w", err)
		}
	}
	plan := &plan{options: o}
	if plan.networks, err = o.listNetworks(); err != nil {
		return nil, err
	}
	for _, pattern := range scenarioPatterns {
		previousCount := len(plan.scenarios)
		for _, scenario := range bench.Scenarios {
			if isMatch, _ := filepath.Match(pattern, scenario.Name); isMatch {
				plan.scenarios = append(plan.scenarios, o.overrideDefaults(scenario))
			}
		}
		if len(plan.scenarios) == previousCount {
			return nil, fmt.Errorf("unknown scenario %q; --help lists them", pattern)
		}
	}
	for _, name := range o.systemNames {
		system, err := o.buildSystem(name)
		if err != nil {
			return nil, err
		}
		plan.systems = append(plan.systems, system)
	}
	return plan, nil
}

func (o *options) validateFlags() error {
	switch {
	case o.outputFormat != formatTable && o.outputFormat != formatJSON:
		return fmt.Errorf("--output is %q; expected %s or %s", o.outputFormat, formatTable, formatJSON)
	case o.repeatCount < 1:
		return fmt.Errorf("--repeats is %d; expected at least 1", o.repeatCount)
	case o.recordCount != 0 && (o.recordCount < minRecordCount || o.recordCount > maxRecordCount):
		return fmt.Errorf("--records is %d; expected %d to %d", o.recordCount, minRecordCount, maxRecordCount)
	case o.valueSize != 0 && (o.valueSize < workload.MinValueSize || o.valueSize > kv.MaxValueSize):
		return fmt.Errorf("--value-size is %d; expected %d to %d", o.valueSize, workload.MinValueSize, kv.MaxValueSize)
	case slices.ContainsFunc(o.rates, func(rate int) bool { return rate < 1 }):
		return fmt.Errorf("--rate is %v; expected at least 1", o.rates)
	case o.duration < 0 || o.joinInterval < 0:
		return fmt.Errorf("--duration is %v and --join-interval is %v; neither may be negative", o.duration, o.joinInterval)
	case o.settleTimeout < 0:
		return fmt.Errorf("--settle-timeout is %v; expected at least 0", o.settleTimeout)
	case o.peerTimeout <= 0:
		return fmt.Errorf("--peer-timeout is %v; expected more than 0", o.peerTimeout)
	case o.savesProfiles && o.artifactDirectory == "":
		return errors.New("--profile needs --artifacts")
	case o.manifestPath == "" && o.tls.IsEnabled():
		return errors.New("--tls-ca, --tls-cert and --tls-key need --cluster; a local cluster has certificates of its own")
	case o.regionCertificateDirectory != "" && !o.tls.IsEnabled():
		return errors.New("--tls-region-certs needs --tls-ca, --tls-cert and --tls-key")
	case o.manifestPath != "" && (o.network.String() != "" || o.lossPercents != nil):
		return errors.New("the flags of the emulated network, such as --loss, do not apply to a --cluster")
	case o.mirrors.MirrorCount < 0 || o.mirrors.MirrorCount > 0 && slices.Contains(o.systemNames, "nats"):
		return fmt.Errorf("--mirrors is %d; expected at least 0, and 0 for nats", o.mirrors.MirrorCount)
	case o.mirrors.MirrorPrefixCount < 0 || o.mirrors.MirrorPrefixCount > client.MaxMirrorPrefixCount:
		return fmt.Errorf("--mirror-prefixes is %d; expected 1 to %d", o.mirrors.MirrorPrefixCount, client.MaxMirrorPrefixCount)
	case o.watchesSample && slices.Contains(o.systemNames, "nats"):
		return errors.New("--watch-sample does not support nats")
	case o.failedNodeNames != nil && (o.manifestPath == "" || o.startTime.IsZero()):
		return errors.New("--failed-nodes needs --cluster and --start-at")
	case o.darkPath != nil && (len(o.darkPath) != 2 || o.darkPath[0] == o.darkPath[1]):
		return fmt.Errorf("--dark-path is %q; expected two different regions", o.darkPath)
	}
	return nil
}

// listNetworks returns the options of each emulated network to measure on, or only nil for a --cluster.
func (o *options) listNetworks() (networks []*packetnet.Options, err error) {
	if o.manifestPath != "" {
		return []*packetnet.Options{nil}, nil
	}
	if o.lossPercents == nil {
		return []*packetnet.Options{&o.network}, o.network.Validate()
	}
	for _, lossPercent := range o.lossPercents {
		network := o.network
		network.LossPercent = lossPercent
		networks, err = append(networks, &network), cmp.Or(err, network.Validate())
	}
	return networks, err
}

func (o *options) overrideDefaults(scenario bench.Scenario) bench.Scenario {
	scenario.Dataset.KeyCount = cmp.Or(o.recordCount, scenario.Dataset.KeyCount)
	if o.valueSize != 0 {
		scenario.Dataset.ValueSize, scenario.Dataset.InitialValueSize = o.valueSize, 0
	}
	scenario.Dataset.IsIncompressible = scenario.Dataset.IsIncompressible || o.isIncompressible
	if o.isIncompressible {
		scenario.Dataset.Edits = ""
	}
	scenario.Dataset.WatchesSample = o.watchesSample
	scenario.Duration = cmp.Or(o.duration, scenario.Duration)
	if len(o.rates) > 0 {
		scenario.Rates = o.rates
	}
	return scenario
}

func (o *options) buildSystem(name string) (bench.System, error) {
	credentials, err := bench.LoadCredentials(o.tls)
	if err != nil {
		return bench.System{}, err
	}
	manifest := driver.Manifest{Path: o.manifestPath, Credentials: credentials, RegionCertificateDirectory: o.regionCertificateDirectory}
	if name, program, isOtherBuild := strings.Cut(name, "="); isOtherBuild {
		executable, err := resolveProgram(program)
		return driver.NewTidemark(name, driver.TidemarkOptions{Executable: executable, Manifest: manifest}), err
	}
	switch name {
	case "tidemark", "tidemark-etcd-api":
		tidemark := driver.TidemarkOptions{Manifest: manifest, UsesEtcdAPI: name == "tidemark-etcd-api"}
		if o.manifestPath == "" {
			tidemark.Executable, err = o.findProgram("tidemark")
		}
		return driver.NewTidemark(name, tidemark), err
	case "etcd":
		if o.manifestPath != "" {
			return driver.AttachEtcd(manifest), nil
		}
		executable, err := o.findProgram("etcd")
		return driver.NewEtcd(executable), err
	case "nats":
		if o.manifestPath != "" {
			return bench.System{}, errors.New("--cluster supports only Tidemark and etcd")
		}
		executable, err := o.findProgram("nats-server")
		return driver.NewNATS(executable), err
	}
	return bench.System{}, fmt.Errorf("unknown system %q; --help lists them", name)
}

func (o *options) findProgram(name string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	return resolveProgram(filepath.Join(cmp.Or(o.programDirectory, filepath.Dir(self)), name))
}

func resolveProgram(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return exec.LookPath(path)
}
