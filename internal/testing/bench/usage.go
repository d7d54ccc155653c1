package bench

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/testing/bench/report"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

// Usage is a sample of the resources of one process on this machine.
type Usage struct {
	SampledAt  time.Time
	CPUSeconds float64
	// QueuedSeconds is the time for which the process's threads have waited for a core.
	QueuedSeconds float64
	// ContextSwitches counts how often they have been given one.
	ContextSwitches float64
	// AnonymousMB is resident memory that is not page cache.
	AnonymousMB float64
	// ReadMB and WrittenMB count transfers from and to the disk.
	ReadMB, WrittenMB float64
	// On the emulated network, SentMB and ReceivedMB count the traffic of the process's host, and
	// DroppedDatagrams what it has dropped because a socket's buffer was full.
	SentMB, ReceivedMB, DroppedDatagrams float64
}

// SampleUsage reads the resource usage of the process with pid from /proc.
func SampleUsage(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return Usage{}, err
	}
	devices, err := process.NetDev()
	if err != nil {
		return Usage{}, err
	}
	protocols, err := process.Snmp()
	if err != nil {
		return Usage{}, err
	}
	threads := sumThreadStatistics(pid)
	transfers, err := process.IO()
	return Usage{
		SampledAt: time.Now(), CPUSeconds: stat.CPUTime(), AnonymousMB: float64(status.RssAnon) / 1e6,
		QueuedSeconds: time.Duration(threads.WaitingNanoseconds).Seconds(), ContextSwitches: float64(threads.RunTimeslices),
		ReadMB: float64(transfers.ReadBytes) / 1e6, WrittenMB: float64(transfers.WriteBytes) / 1e6,
		SentMB: float64(devices[packetnet.DeviceName].TxBytes) / 1e6, ReceivedMB: float64(devices[packetnet.DeviceName].RxBytes) / 1e6,
		DroppedDatagrams: *protocols.Udp.RcvbufErrors,
	}, err
}

func sumThreadStatistics(pid int) (total procfs.ProcSchedstat) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		statistics, _ := thread.Schedstat() // A thread may have exited.
		total.WaitingNanoseconds += statistics.WaitingNanoseconds
		total.RunTimeslices += statistics.RunTimeslices
	}
	return total
}

// getStealSeconds returns the time for which a hypervisor has withheld this machine's cores.
func getStealSeconds() float64 {
	proc, _ := procfs.NewDefaultFS() // Without /proc, the report has no processes either.
	statistics, _ := proc.Stat()
	return statistics.CPUTotal.Steal
}

// GetCoresSince returns the mean number of cores that the process used since an earlier sample.
func (u Usage) GetCoresSince(earlier Usage) float64 {
	return (u.CPUSeconds - earlier.CPUSeconds) / u.SampledAt.Sub(earlier.SampledAt).Seconds()
}

// The processes of the benchmark itself have these names.
const generatorName, emulatorName = "load generator", "emulated network"

// listProcesses returns the benchmark's own processes and the initial nodes.
func (r *Run) listProcesses() []Endpoint {
	processes := []Endpoint{{Name: generatorName, PID: os.Getpid()}}
	if r.Network != nil {
		processes = append(processes, Endpoint{Name: emulatorName, PID: r.Network.GetProcessID()})
	}
	return append(processes, r.Cluster.GetNodes()...)
}

// processGroup is processes whose resources are reported as one sum.
type processGroup struct {
	name string
	pids []int
}

// sampleUsage fails if a process has exited.
func (g processGroup) sampleUsage() ([]Usage, error) {
	samples := make([]Usage, len(g.pids))
	var err error
	for index := 0; index < len(samples) && err == nil; index++ {
		samples[index], err = SampleUsage(g.pids[index])
	}
	return samples, err
}

// addUsageRow adds nothing for a group without processes, or with one that has exited.
func (g processGroup) addUsageRow(table *report.Table, earlier []Usage) {
	later, err := g.sampleUsage()
	if err != nil || len(later) == 0 {
		return
	}
	var cores, queuedThreads, switchRate, anonymousMB, readRate, writeRate float64
	for index, usage := range later {
		first := earlier[index]
		seconds := usage.SampledAt.Sub(first.SampledAt).Seconds()
		cores, anonymousMB = cores+usage.GetCoresSince(first), anonymousMB+usage.AnonymousMB
		queuedThreads += (usage.QueuedSeconds - first.QueuedSeconds) / seconds
		switchRate += (usage.ContextSwitches - first.ContextSwitches) / seconds
		readRate, writeRate = readRate+(usage.ReadMB-first.ReadMB)/seconds, writeRate+(usage.WrittenMB-first.WrittenMB)/seconds
	}
	first, last := earlier[0], later[0] // The processes of a group share one host's network counters.
	table.AddRow(g.name, cores, queuedThreads, math.Round(switchRate), anonymousMB, math.Round(readRate), math.Round(writeRate),
		(last.SentMB-first.SentMB)/last.SampledAt.Sub(first.SampledAt).Seconds(), last.DroppedDatagrams-first.DroppedDatagrams)
}

// trackUsage runs measure, and reports the disk's sync latency meanwhile and the resources of the
// benchmark, of every initial node that runs on this machine, and of groups.
func (r *Run) trackUsage(ctx context.Context, measure func() error, groups ...processGroup) error {
	nodes := r.listProcesses()
	for index, node := range nodes {
		groups = slices.Insert(groups, index, processGroup{node.Name, []int{node.PID}})
	}
	earlier := make([][]Usage, len(groups))
	for index, group := range groups {
		earlier[index], _ = group.sampleUsage() // The second sample fails too.
	}
	probeContext, stopProbe := context.WithCancel(ctx)
	var probe errgroup.Group
	syncs := NewHistogram()
	probe.Go(func() error {
		return probeDisk(probeContext, r.Directory, func(latency time.Duration) bool {
			syncs.Record(latency)
			return true
		})
	})
	probe.Go(func() error {
		r.saveProfiles(ctx, nodes, r.Duration/2)
		return nil
	})
	startedAt, stealSeconds := time.Now(), getStealSeconds()
	err := r.trackNetwork(measure)
	r.Report.AddFigure("stolen_cores", (getStealSeconds()-stealSeconds)/time.Since(startedAt).Seconds())
	stopProbe()
	if err := errors.Join(err, probe.Wait()); err != nil {
		return err
	}
	r.Report.AddFigure("disk_sync_p50_ms", syncs.GetPercentile(50))
	r.Report.AddFigure("disk_sync_p99_ms", syncs.GetPercentile(99))
	table := r.Report.AddTable("process", "cores", "queued_threads", "switches_per_s", "anonymous_mb", "read_mb_per_s", "written_mb_per_s", "sent_mb_per_s", "dropped_datagrams")
	for index, group := range groups {
		group.addUsageRow(table, earlier[index])
	}
	return nil
}

// measureDiskMB returns the allocated size of the files under directory.
func measureDiskMB(directory string) (float64, error) {
	const blockSize = 512
	var total int64
	err := filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil { // A running node deletes files.
			total += info.Sys().(*syscall.Stat_t).Blocks * blockSize
		}
		return nil
	})
	return float64(total) / 1e6, err
}
