package driver

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

// A throttled process runs on one core for throttleQuota in every throttlePeriod, like a container with a limit of 0.1 CPUs.
const (
	throttleQuota  = 10 * time.Millisecond
	throttlePeriod = 100 * time.Millisecond
)

// machine is what one server of any system runs on: a host of the emulated network and,
// unless the run measures a disk, a tmpfs of its own. It injects the faults that need no help from the server.
type machine struct {
	*packetnet.Host
	// mountPoint is "" if the data directory is on a shared disk.
	mountPoint string
	// sizeOption is the mount option that sets the size of the tmpfs.
	sizeOption string
}

func createMachine(options bench.ClusterOptions, region, dataDirectory string) (*machine, error) {
	host, err := options.Network.AddHost(region)
	if err != nil || !bench.IsOnTmpfs(options.Directory) {
		return &machine{Host: host}, err
	}
	sizeOption := "size=50%"
	if options.DiskSize != 0 {
		sizeOption = fmt.Sprint("size=", options.DiskSize)
	}
	if err := errors.Join(os.MkdirAll(dataDirectory, 0o700), unix.Mount("tmpfs", dataDirectory, "tmpfs", 0, "mode=700,"+sizeOption)); err != nil {
		return nil, fmt.Errorf("mount a tmpfs on %s: %w", dataDirectory, err)
	}
	return &machine{Host: host, mountPoint: dataDirectory, sizeOption: sizeOption}, nil
}

// Close disconnects the machine, and discards its tmpfs.
func (m *machine) Close() error {
	if m.mountPoint == "" {
		return m.Host.Close()
	}
	return errors.Join(m.Host.Close(), unix.Unmount(m.mountPoint, unix.MNT_DETACH))
}

// injectFault applies fault to the machine and to its process pid.
func (m *machine) injectFault(ctx context.Context, fault bench.Fault, pid int) (bench.Recovery, error) {
	switch fault {
	case bench.Kill:
		return bench.SkipRecovery, unix.Kill(pid, unix.SIGKILL)
	case bench.Pause:
		return func() error { return unix.Kill(pid, unix.SIGCONT) }, unix.Kill(pid, unix.SIGSTOP)
	case bench.BlockOutbound, bench.BlockInbound:
		return func() error { return m.SetBlocked(false, false) }, m.SetBlocked(fault == bench.BlockOutbound, fault == bench.BlockInbound)
	case bench.ThrottleCPU:
		return throttleProcess(ctx, pid)
	case bench.FillDisk:
		return m.fillDisk(ctx)
	}
	return nil, fmt.Errorf("%w: the fault %s needs Tidemark's fault layer", errors.ErrUnsupported, fault)
}

// fillDisk shrinks the tmpfs to what it holds, so that the kernel fails every allocation with ENOSPC.
func (m *machine) fillDisk(ctx context.Context) (bench.Recovery, error) {
	if m.mountPoint == "" {
		return nil, fmt.Errorf("%w: the fault %s needs the data on tmpfs", errors.ErrUnsupported, bench.FillDisk)
	}
	remount := func(options string) error { return unix.Mount("", m.mountPoint, "", unix.MS_REMOUNT, options) }
	// An attempt fails if the server has allocated more since Statfs.
	return func() error { return remount(m.sizeOption) }, bench.WaitUntil(ctx, bench.RequestTimeout, func(context.Context) error {
		var usage unix.Statfs_t
		if err := unix.Statfs(m.mountPoint, &usage); err != nil {
			return err
		}
		return remount(fmt.Sprint("nr_blocks=", max(usage.Blocks-usage.Bfree, 1)))
	})
}

// throttleProcess uses signals, because a cgroup would need privileges outside this process's namespaces, and outlive it.
func throttleProcess(ctx context.Context, pid int) (bench.Recovery, error) {
	var allCores, oneCore unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &allCores); err != nil {
		return nil, err
	}
	for core := 0; oneCore.Count() == 0; core++ {
		if allCores.IsSet(core) {
			oneCore.Set(core)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var throttling sync.WaitGroup
	throttling.Go(func() {
		for clock.Sleep(ctx, throttleQuota) && unix.Kill(pid, unix.SIGSTOP) == nil {
			clock.Sleep(ctx, throttlePeriod-throttleQuota)
			_ = unix.Kill(pid, unix.SIGCONT) // If the process has exited, the next signal ends the loop.
		}
	})
	return func() error {
		cancel()
		throttling.Wait()
		return setProcessAffinity(pid, &allCores)
	}, setProcessAffinity(pid, &oneCore)
}

func setProcessAffinity(pid int, cores *unix.CPUSet) error {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		err = errors.Join(err, unix.SchedSetaffinity(thread.PID, cores))
	}
	return err
}
