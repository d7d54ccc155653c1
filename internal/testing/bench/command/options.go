package command

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/driver"
	"github.com/dosmark/tidemark/internal/testing/bench/heavy"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
	"github.com/dosmark/tidemark/internal/testing/topology"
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

	recordCount, valueSize     int
	isIncompressible           bool
	rates                      []int
	duration, joinInterval     time.Duration
	settleTimeout, peerTimeout time.Duration
	seed                       uint64
	watcherCount               int
	caseNames                  []string
	scale                      float64
	fleet                      bench.FleetOptions

	directory, programDirectory, manifestPath, topologyPath string
	topology                                                topology.Topology
}

func (o *options) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.systemNames, "system", []string{"tidemark"}, "systems to measure: tidemark, tidemark-tls, tidemark-etcd-api, etcd, nats")
	flags.IntVar(&o.repeatCount, "repeats", 1, "runs of each scenario on each system")
	flags.StringVar(&o.outputFormat, "output", formatTable, "table, or json for one line per run")
	flags.IntVar(&o.recordCount, "records", 0, "number of keys (default 2000000)")
	flags.IntVar(&o.valueSize, "value-size", 0, "bytes in each value (default: the scenario's)")
	flags.BoolVar(&o.isIncompressible, "incompressible", false, "write random bytes instead of JSON policies")
	flags.IntSliceVar(&o.rates, "rate", nil, "offered writes per second, one run for each (default: the scenario's)")
	flags.DurationVar(&o.duration, "duration", 0, "length of each measured interval (default: the scenario's)")
	flags.DurationVar(&o.joinInterval, "join-interval", 9*time.Second, "time between joins in the main job; 0 disables them")
	flags.DurationVar(&o.settleTimeout, "settle-timeout", 30*time.Second, "longest wait for a quiet disk before a measurement; 0 disables the wait")
	flags.DurationVar(&o.peerTimeout, "peer-timeout", 5*time.Minute, "time after which a run of etcd or nats is reported as failed")
	flags.IntVar(&o.watcherCount, "watchers", 0, "watchers on each replica in the fleet scenario, or in all in watch-fanout")
	flags.StringSliceVar(&o.caseNames, "cases", nil, "cases of the fairness scenario (default: all of "+strings.Join(heavy.ListCaseNames(), ", ")+")")
	flags.Float64Var(&o.scale, "scale", 0, "factor on the size of each case of the fairness scenario (default 1)")
	flags.DurationVar(&o.fleet.Retention, "retention", 0, "age at which Tidemark nodes trim their history (default: theirs)")
	flags.Int64Var(&o.fleet.CopyRateLimit, "copy-rate-limit", 0, "bytes per second at which a Tidemark joiner copies values (default: no limit)")
	flags.StringVar(&o.fleet.PreloadDirectory, "preload-dir", "", "parent of the voters' stores in join-large (default: --dir)")
	flags.Uint64Var(&o.seed, "seed", 0, "seed of the data and the arrival times (default: new for each repeat)")
	flags.StringVar(&o.directory, "dir", os.TempDir(), "parent of each run's data directory, on the disk to measure")
	flags.StringVar(&o.programDirectory, "bin", "", "directory with tidemark, etcd and nats-server (default: that of this program)")
	flags.StringVar(&o.manifestPath, "cluster", "", "cluster.json of running Tidemark or etcd nodes to use instead of a local cluster; start those with role joiner yourself")
	flags.StringVar(&o.topologyPath, "topology", "", "topology file (default: six regions, voters placed 2+2+1)")
}

func (o *options) chooseSeed() uint64 { return cmp.Or(o.seed, uint64(rand.Uint32())) }

func (o options) buildPlan(scenarioNames []string) (_ *plan, err error) {
	if err := o.validateFlags(); err != nil {
		return nil, err
	}
	if o.topology, err = topology.Load(o.topologyPath); err != nil {
		return nil, err
	}
	plan := &plan{options: o}
	for _, name := range scenarioNames {
		index := slices.IndexFunc(bench.Scenarios, func(scenario bench.Scenario) bool { return scenario.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("unknown scenario %q; --help lists them", name)
		}
		plan.scenarios = append(plan.scenarios, o.overrideDefaults(bench.Scenarios[index]))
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
	}
	return nil
}

func (o *options) overrideDefaults(scenario bench.Scenario) bench.Scenario {
	scenario.Dataset.KeyCount = cmp.Or(o.recordCount, scenario.Dataset.KeyCount)
	if o.valueSize != 0 {
		scenario.Dataset.ValueSize, scenario.Dataset.InitialValueSize = o.valueSize, 0
	}
	scenario.Dataset.IsIncompressible = scenario.Dataset.IsIncompressible || o.isIncompressible
	scenario.Duration = cmp.Or(o.duration, scenario.Duration)
	if len(o.rates) > 0 {
		scenario.Rates = o.rates
	}
	return scenario
}

func (o *options) buildSystem(name string) (bench.System, error) {
	switch name {
	case "tidemark", "tidemark-tls", "tidemark-etcd-api":
		tidemark := driver.TidemarkOptions{ManifestPath: o.manifestPath, UsesEtcdAPI: name == "tidemark-etcd-api", UsesTLS: name == "tidemark-tls"}
		var err error
		if o.manifestPath == "" {
			tidemark.Executable, err = o.findProgram("tidemark")
		}
		return driver.NewTidemark(name, tidemark), err
	case "etcd":
		if o.manifestPath != "" {
			return driver.AttachEtcd(o.manifestPath), nil
		}
		executable, err := o.findProgram("etcd")
		return driver.NewEtcd(executable), err
	case "nats":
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
	path, err := filepath.Abs(filepath.Join(cmp.Or(o.programDirectory, filepath.Dir(self)), name))
	if err != nil {
		return "", err
	}
	return exec.LookPath(path)
}
