package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// The scenario edits-phase is main-edits with a ledger that outlasts the process, so that several runs share one import.
// experiments/full-size runs it. SIGUSR1 ends its load early. It reads these environment variables:
//
//	LEDGER_FILE      the ledger; if the file is absent, the run only imports
//	TIMELINE_FILE    receives one JSON line for each node and second
//	RATE_STEPS       RATE:SECONDS,... where no RATE exceeds --rate; the last step lasts until the end
//	JOINER_REGIONS   regions whose joiner is read and watched during each of its joins
//	READ_BACK_COUNT  keys of this run that are read back; 0 reads every key of the dataset

const (
	// phaseBacklog bounds a gateway's writes in flight. A write beyond it counts as skipped, so that a fault leaves no burst behind.
	phaseBacklog        = 2 * time.Second
	phaseReadRate       = 50
	phaseCatchUpTimeout = 20 * time.Second
	// joinerGracePeriod is the time for which a joiner is still observed once it is complete.
	joinerGracePeriod = 3 * time.Second
)

func parseRateSteps(text string) (shape loadShape) {
	if text == "" {
		return nil
	}
	var rates, seconds []int
	for step := range strings.SplitSeq(text, ",") {
		var rate, length int
		_, _ = fmt.Sscanf(step, "%d:%d", &rate, &length)
		rates, seconds = append(rates, rate), append(seconds, length)
	}
	return func(elapsed time.Duration) int {
		for index, length := range seconds {
			if elapsed -= time.Duration(length) * time.Second; elapsed < 0 {
				return rates[index]
			}
		}
		return rates[len(rates)-1]
	}
}

func (l *Load) sendPhaseWrites(ctx context.Context, sender *sender, rate float64, rows *timeline) {
	ledger, random, name, regionIndex := l.run.Ledger, l.run.NewRandom(), sender.gateway.Name, sender.gateway.RegionIndex
	var buffer []byte
	for scheduledAt := range workload.ScheduleArrivals(ctx, rate, random) {
		if random.IntN(l.run.Rate) >= l.getRate(scheduledAt) {
			continue
		}
		select {
		case sender.slots <- struct{}{}:
		default:
			rows.updateRow(name, func(row *timelineRow) { row.Skipped++ })
			continue
		}
		write, record := ledger.BeginInto(buffer, l.run.Zipf.DrawKeyIndex(random), regionIndex, scheduledAt)
		buffer = record.Value
		lateness := workload.GetTime() - scheduledAt
		sender.lateness.Record(lateness)
		sender.writeIDs = append(sender.writeIDs, write.ID)
		l.pending.Add(1)
		sender.gateway.Client.Put(Put{Key: record.Key, Value: record.Value}, func(version uint64, err error) {
			ledger.Complete(write, classifyOutcome(err), version)
			rows.updateRow(name, func(row *timelineRow) {
				row.MaxLateness = max(row.MaxLateness, convertToMilliseconds(lateness))
				switch write.Outcome {
				case workload.Saved:
					row.Saved++
					row.replyLatencies = append(row.replyLatencies, convertToMilliseconds(write.CompletedAt-scheduledAt-l.run.floors[regionIndex][regionIndex]))
				case workload.Refused:
					row.Refused++
				default:
					row.Unknown++
				}
				if err != nil && row.Error == "" {
					row.Error = err.Error()
				}
			})
			<-sender.slots
			l.pending.Done()
		})
	}
}

// readRandomKeys sends checked reads of uniformly random keys to gateway until ctx ends.
func (r *Run) readRandomKeys(ctx context.Context, gateway Gateway, rows *timeline) {
	var pending sync.WaitGroup
	defer pending.Wait()
	random := r.NewRandom()
	for scheduledAt := range workload.ScheduleArrivals(ctx, phaseReadRate, random) {
		keyIndex := random.Uint32N(uint32(r.KeyCount))
		pending.Add(1)
		gateway.Client.Get(r.Ledger.GenerateKey(keyIndex), func(record workload.Record, cursor uint64, err error) {
			defer pending.Done()
			if err == nil {
				r.Ledger.CheckRead(keyIndex, record, cursor)
			}
			rows.updateRow(gateway.Name, func(row *timelineRow) {
				if err != nil {
					row.FailedReads++
					row.ReadError = err.Error()
					return
				}
				row.Reads++
				row.readLatencies = append(row.readLatencies, convertToMilliseconds(workload.GetTime()-scheduledAt))
			})
		})
	}
}

func measurePhase(ctx context.Context, run *Run) (err error) {
	path := os.Getenv("LEDGER_FILE")
	if err = run.Ledger.LoadFile(path); errors.Is(err, os.ErrNotExist) {
		if err := run.Import(ctx); err != nil {
			return err
		}
		return run.Ledger.SaveFile(path)
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run.Ledger.SaveFile(path)) }()
	if run.Duration > time.Second {
		if err := run.offerPhaseLoad(ctx); err != nil {
			return err
		}
	}
	run.readBackPhase(ctx)
	run.Ledger.Verify()
	return nil
}

func (r *Run) offerPhaseLoad(ctx context.Context) error {
	file, err := os.Create(os.Getenv("TIMELINE_FILE"))
	if err != nil {
		return err
	}
	defer file.Close()
	observers, err := r.ObserveGateways(ctx)
	if err != nil {
		return err
	}
	_ = waitForDuration(ctx, r.getStartDelay())
	loading, endLoad := signal.NotifyContext(ctx, syscall.SIGUSR1)
	defer endLoad()
	loading, cancel := context.WithTimeout(loading, warmUp+r.Duration)
	defer cancel()
	recording, endRecording := context.WithCancel(ctx)
	defer endRecording()
	rows := &timeline{rows: map[string]*timelineRow{}}
	go rows.writeRows(recording, file)

	load := &Load{MeasuredFrom: workload.GetTime() + warmUp, run: r, shape: parseRateSteps(os.Getenv("RATE_STEPS")), cancel: cancel}
	slog.Info("starting load", "rate", r.Rate, "unix_time", time.Now().Unix())
	rate := float64(r.Rate) / float64(len(r.Gateways))
	var readers sync.WaitGroup
	for _, gateway := range r.Gateways {
		sender := &sender{gateway: gateway, slots: make(chan struct{}, int(rate*phaseBacklog.Seconds())+1), lateness: NewHistogram()}
		load.senders = append(load.senders, sender)
		load.sending.Go(func() { load.sendPhaseWrites(loading, sender, rate, rows) })
		readers.Go(func() { r.readRandomKeys(loading, gateway, rows) })
	}
	var observersMutex sync.Mutex
	var joinObservers []*Observer
	for _, region := range strings.FieldsFunc(os.Getenv("JOINER_REGIONS"), func(character rune) bool { return character == ',' }) {
		joiner := Gateway{RegionIndex: slices.Index(r.Topology.Regions, region)}
		if joiner.Endpoint, err = r.Cluster.AddReplica(ctx, region); err != nil {
			return err
		}
		readers.Go(func() {
			for loading.Err() == nil {
				if observer := r.observeJoin(ctx, loading, joiner, rows); observer != nil {
					observersMutex.Lock()
					joinObservers = append(joinObservers, observer)
					observersMutex.Unlock()
				}
			}
		})
	}
	<-loading.Done()
	load.Stop()
	readers.Wait()
	catchingUp, endCatchUp := context.WithTimeout(ctx, phaseCatchUpTimeout)
	defer endCatchUp()
	for _, observer := range observers {
		if err := observer.Stop(catchingUp); err != nil {
			slog.Warn("the watch is incomplete", "error", err)
		}
	}
	r.addGroupFigures("permanent", observers)
	r.addGroupFigures("joiner", joinObservers)
	observers = append(observers, joinObservers...)
	for _, observer := range observers {
		observer.checkCompleteness()
		writeVisibilityRows(file, observer)
	}
	r.AddVisibilityFigures(observers)
	load.addReplyTable()
	load.AddFigures()
	return nil
}

func (r *Run) readBackPhase(ctx context.Context) {
	limit, _ := strconv.Atoi(os.Getenv("READ_BACK_COUNT"))
	isSelected := make([]bool, r.KeyCount)
	var keyIndexes []uint32
	for write := range r.Ledger.GetWrites() {
		if (limit == 0 || write.ScheduledAt != 0) && !isSelected[write.KeyIndex] {
			isSelected[write.KeyIndex] = true
			keyIndexes = append(keyIndexes, write.KeyIndex)
		}
	}
	r.NewRandom().Shuffle(len(keyIndexes), func(a, b int) { keyIndexes[a], keyIndexes[b] = keyIndexes[b], keyIndexes[a] })
	if limit > 0 {
		keyIndexes = keyIndexes[:min(limit, len(keyIndexes))]
	}
	startedAt, failures := time.Now(), make([]error, len(r.Gateways))
	var group sync.WaitGroup
	for index, gateway := range r.Gateways {
		group.Go(func() {
			catchingUp, cancel := context.WithTimeout(ctx, phaseCatchUpTimeout)
			defer cancel()
			if failures[index] = r.waitForSavedWrites(catchingUp, gateway); failures[index] != nil {
				return
			}
			reader, knownCursor := r.NewReader(gateway.Client, readBackWindow), r.Ledger.GetSavedVersion()
			for position := index; position < len(keyIndexes) && ctx.Err() == nil; position += len(r.Gateways) {
				reader.Read(keyIndexes[position], knownCursor, nil)
			}
			failures[index] = reader.Wait()
		})
	}
	group.Wait()
	r.Report.AddFigure("read_back_keys", float64(len(keyIndexes)))
	r.Report.AddFigure("read_back_s", time.Since(startedAt).Seconds())
	if err := errors.Join(failures...); err != nil {
		slog.Warn("the read-back is incomplete", "error", err) // A node that is still behind must not cost the run its other figures.
		r.Report.AddFigure("read_back_failed", 1)
	}
}

// observeJoin waits until joiner copies values and is current, and then reads and watches it until it is complete or loading ends.
func (r *Run) observeJoin(ctx, loading context.Context, joiner Gateway, rows *timeline) *Observer {
	var err error
	_ = waitForDuration(loading, 100*time.Millisecond)
	if r.waitUntilReady(loading, joiner.Endpoint) != nil {
		return nil
	}
	if joiner.Client, err = r.Cluster.Connect(joiner.Endpoint); err != nil {
		return nil
	}
	defer joiner.Client.Close()
	if status, err := joiner.Client.GetStatus(loading); err != nil || status.IsComplete || status.Cursor+uint64(maxServingLag.Seconds()*float64(peakRates[0])) < r.Ledger.GetSavedVersion() {
		return nil
	}
	slog.Info("joiner serves", "node", joiner.Name, "unix_ms", time.Now().UnixMilli())
	observer, err := r.StartObserver(ctx, joiner, 0)
	if err != nil {
		return nil
	}
	copying, endCopy := context.WithCancel(loading)
	go func() {
		defer endCopy()
		for waitForDuration(copying, 500*time.Millisecond) == nil {
			if status, err := joiner.Client.GetStatus(copying); err == nil && status.IsComplete {
				_ = waitForDuration(copying, joinerGracePeriod)
				return
			}
		}
	}()
	r.readRandomKeys(copying, joiner, rows)
	catchingUp, cancel := context.WithTimeout(ctx, joinerGracePeriod)
	defer cancel()
	if err := observer.Stop(catchingUp); err != nil {
		slog.Warn("the watch is incomplete", "error", err)
	}
	return observer
}
