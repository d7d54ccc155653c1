package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/report"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

// plan is a validated command line.
type plan struct {
	options
	scenarios []bench.Scenario
	systems   []bench.System
	networks  []*packetnet.Options
	reports   []*report.Report
}

// executeRuns alternates the systems within each repeat, so that a drift of the machine affects all
// alike. A failed run does not stop the others, and fails the command unless it is a peer's.
func (p *plan) executeRuns(ctx context.Context, output io.Writer) error {
	var failures error
	for _, scenario := range p.scenarios {
		for _, network := range slices.Repeat(p.networks, p.repeatCount) {
			seed := p.chooseSeed()
			for _, system := range p.systems {
				err := p.executeRates(ctx, output, scenario, system, network, seed)
				switch {
				case ctx.Err() != nil:
					return ctx.Err()
				case errors.Is(err, errors.ErrUnsupported) && len(p.systems)*len(p.scenarios) > 1:
					slog.Warn("skipped", "error", err)
				case err != nil:
					failures = errors.Join(failures, err)
				}
			}
		}
	}
	if len(p.reports) > 1 && p.outputFormat == formatTable {
		failures = errors.Join(failures, report.Summarize(p.reports).WriteText(output))
	}
	return failures
}

// executeRates runs scenario at each of its rates, up to the first at which system saturates or fails.
func (p *plan) executeRates(ctx context.Context, output io.Writer, scenario bench.Scenario, system bench.System, network *packetnet.Options, seed uint64) error {
	for _, rate := range scenario.Rates {
		settings := bench.Settings{
			FleetOptions: p.fleet, MirrorOptions: p.mirrors, WatcherCount: p.watcherCount, ReplicaCounts: p.replicaCounts,
			CaseNames: p.caseNames, Scale: p.scale, HeavyCertificates: p.heavyCertificates,
			Dataset: scenario.Dataset, Rate: rate, Duration: scenario.Duration,
			JoinInterval: p.joinInterval, SettleTimeout: p.settleTimeout, Topology: p.topology, Directory: p.directory,
			NetworkOptions: network, DarkPath: p.darkPath, StartTime: p.startTime, FailedNodeNames: p.failedNodeNames,
			IsPlaintext: p.isPlaintext, SavesProfiles: p.savesProfiles,
		}
		settings.Seed = seed
		if p.artifactDirectory != "" {
			settings.ArtifactDirectory = filepath.Join(p.artifactDirectory, fmt.Sprintf("%s-%s-%d-%d", scenario.Name, system.Name, rate, seed))
		}
		result, err := p.executeRun(ctx, scenario, system, settings)
		if ctx.Err() != nil || errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		if err != nil {
			result = settings.NewReport(scenario, system)
			result.Failure = err.Error()
			if system.IsPeer { // A peer's failure is a result of the comparison.
				err = nil
			}
			return errors.Join(err, p.writeReport(output, result))
		}
		if err := p.writeReport(output, result); err != nil || result.IsSaturated {
			return err
		}
	}
	return nil
}

// executeRun bounds the run of a peer, which may need many minutes to drain its queues after an overload.
func (p *plan) executeRun(ctx context.Context, scenario bench.Scenario, system bench.System, settings bench.Settings) (*report.Report, error) {
	if system.IsPeer {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, p.peerTimeout, fmt.Errorf("the run exceeded --peer-timeout %v", p.peerTimeout))
		defer cancel()
	}
	return bench.Execute(ctx, scenario, system, settings)
}

func (p *plan) writeReport(output io.Writer, result *report.Report) error {
	p.reports = append(p.reports, result)
	if p.outputFormat == formatJSON {
		return json.NewEncoder(output).Encode(result)
	}
	return result.WriteText(output)
}
