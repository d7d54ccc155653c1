package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// maxWindowBytes bounds the values that one of the readerCount callers has in flight.
	maxWindowBytes = 2 << 20
	// The puts of all interfaces together stay within the default retention, so that a watch can replay them.
	maxPutCount = 200_000
	maxPutBytes = 256 << 20
)

func newInterfaceScenario(suffix string, keyCount, valueSize int) Scenario {
	return Scenario{
		Name: "interfaces-" + suffix, Summary: fmt.Sprintf("every interface, with %d values of %d bytes", keyCount, valueSize),
		HasOnlyVoters: true, Dataset: workload.Dataset{KeyCount: keyCount, ValueSize: valueSize},
		Rates: []int{0}, Duration: time.Second, Measure: measureInterfaces,
	}
}

// Interface is one way for a program to use a node.
type Interface struct {
	Name   string
	Client ListingClient
	// Window is the number of requests that each of several callers keeps in flight.
	Window     int
	IsReadOnly bool
}

// ListingClient is a Client that can also read all records.
type ListingClient interface {
	Client
	// List passes the records under workload.KeyPrefix to visit, in key order.
	List(ctx context.Context, visit func(workload.Record)) error
}

// InterfaceCluster is a Cluster that the interface scenarios can measure.
type InterfaceCluster interface {
	// GetExecutable returns the path of the command-line client.
	GetExecutable() string
	// ConnectInterfaces returns the interfaces of node.
	// The caller closes the clients, which it also receives with an error.
	ConnectInterfaces(ctx context.Context, run *Run, node Endpoint) ([]Interface, error)
}

// measureInterfaces times one operation at a time on an otherwise idle cluster. Each time includes the checks of the answers.
func measureInterfaces(ctx context.Context, run *Run) error {
	cluster, isSupported := run.Cluster.(InterfaceCluster)
	if !isSupported {
		return fmt.Errorf("%w: the scenario needs a Tidemark cluster that the benchmark starts", errors.ErrUnsupported)
	}
	node := run.GetHomeGateway().Endpoint
	if err := measureCommandLine(ctx, run, commandLine{executable: cluster.GetExecutable(), node: node}); err != nil {
		return err
	}
	interfaces, err := cluster.ConnectInterfaces(ctx, run, node)
	for _, target := range interfaces {
		defer target.Client.Close()
	}
	if err != nil {
		return err
	}
	status, err := run.GetHomeGateway().Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	measureReplay := func(ctx context.Context, run *Run, target Interface) error {
		return measureWatchReplay(ctx, run, target, status.Cursor)
	}
	for _, measure := range []func(context.Context, *Run, Interface) error{measureList, measureGets, measurePuts, measureReplay} {
		for _, target := range interfaces {
			if err := measure(ctx, run, target); err != nil {
				return fmt.Errorf("interface %s: %w", target.Name, err)
			}
		}
	}
	return nil
}

func (i Interface) getWindow(valueSize int) int { return min(i.Window, maxWindowBytes/valueSize) }

// measureTransfer repeats transfer for at least the run's duration, and reports the rate of the keys and values that it visits.
func measureTransfer(run *Run, name string, transfer func(visit func(workload.Record)) error) error {
	slog.Info("measuring", "operation", name)
	byteCount, startedAt := 0, time.Now()
	for byteCount == 0 || time.Since(startedAt) < run.Duration {
		err := transfer(func(record workload.Record) {
			run.Ledger.CheckRecord(record)
			byteCount += len(record.Key) + len(record.Value)
		})
		if err != nil {
			return err
		}
	}
	addTransferFigure(run, name, byteCount, startedAt)
	return nil
}

func addTransferFigure(run *Run, name string, byteCount int, startedAt time.Time) {
	run.Report.AddFigure(name+"_mb_per_s", float64(byteCount)/1e6/time.Since(startedAt).Seconds())
}

func measureList(ctx context.Context, run *Run, target Interface) error {
	return measureTransfer(run, target.Name+"_list", func(visit func(workload.Record)) error {
		var previousKey []byte
		recordCount := 0
		err := target.Client.List(ctx, func(record workload.Record) {
			if bytes.Compare(record.Key, previousKey) <= 0 {
				run.Ledger.ReportViolation("a list has key %q after %q", record.Key, previousKey)
			}
			previousKey, recordCount = append(previousKey[:0], record.Key...), recordCount+1
			visit(record)
		})
		if err == nil && recordCount != run.KeyCount {
			run.Ledger.ReportViolation("a list has %d records, expected %d", recordCount, run.KeyCount)
		}
		return err
	})
}

// measureWatchReplay reads the history of the puts, each of which has its own version after afterVersion.
func measureWatchReplay(ctx context.Context, run *Run, target Interface, afterVersion uint64) error {
	return measureTransfer(run, target.Name+"_watch", func(visit func(workload.Record)) error {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		version, lastVersion := afterVersion, run.Ledger.GetSavedVersion()
		err := target.Client.Watch(ctx, workload.KeyPrefix, afterVersion, func(record workload.Record) {
			if version++; record.Version != version {
				run.Ledger.ReportViolation("a watch delivered version %d, expected %d", record.Version, version)
			}
			visit(record)
			if version == lastVersion {
				cancel()
			}
		})
		if version == lastVersion {
			return nil
		}
		return err
	})
}

func measureGets(ctx context.Context, run *Run, target Interface) error {
	slog.Info("measuring", "operation", target.Name+"_gets")
	readers := make([]*Reader, readerCount)
	for index := range readers {
		readers[index] = run.NewReader(target.Client, target.getWindow(run.ValueSize))
	}
	loneReader := run.NewReader(target.Client, 1)
	run.Report.AddFigure(target.Name+"_gets_per_s", measureReadRate(ctx, run, readers))
	run.Report.AddFigure(target.Name+"_lone_get_us", 1e6/measureReadRate(ctx, run, []*Reader{loneReader}))
	err := loneReader.Wait()
	for _, reader := range readers {
		err = errors.Join(err, reader.Wait())
	}
	return err
}

// measurePuts overwrites Zipf keys in a closed loop.
func measurePuts(ctx context.Context, run *Run, target Interface) error {
	if target.IsReadOnly {
		return nil
	}
	slog.Info("measuring", "operation", target.Name+"_puts")
	var savedCount atomic.Int64
	var callers errgroup.Group
	startedAt := time.Now()
	for range readerCount {
		callers.Go(func() error {
			count, err := sendPuts(ctx, run, target, min(maxPutCount, maxPutBytes/run.ValueSize)/readerCount)
			savedCount.Add(int64(count))
			return err
		})
	}
	err := callers.Wait()
	run.Report.AddFigure(target.Name+"_puts_per_s", float64(savedCount.Load())/time.Since(startedAt).Seconds())
	return err
}

// sendPuts saves up to maxCount writes within the run's duration.
func sendPuts(ctx context.Context, run *Run, target Interface, maxCount int) (savedCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, run.Duration)
	defer cancel()
	random, results := run.NewRandom(), make(chan error, target.getWindow(run.ValueSize))
	for sentCount := 0; ; {
		if sentCount < min(maxCount, savedCount+cap(results)) && (sentCount == 0 || ctx.Err() == nil) {
			write, record := run.Ledger.Begin(run.Zipf.DrawKeyIndex(random), 0, workload.GetTime())
			target.Client.Put(Put{Key: record.Key, Value: record.Value}, func(version uint64, err error) {
				if err == nil {
					run.Ledger.Complete(write, workload.Saved, version)
				}
				results <- err
			})
			sentCount++
		} else if savedCount == sentCount {
			return savedCount, nil
		} else if err := <-results; err != nil {
			return savedCount, fmt.Errorf("put: %w", err)
		} else {
			savedCount++
		}
	}
}
