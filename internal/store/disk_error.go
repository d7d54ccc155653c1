package store

import (
	"time"

	"github.com/dosmark/tidemark/internal/store/segment"
)

// diskErrorLifetime spans several retries. A task's first steps can succeed on a disk on which it never completes.
const diskErrorLifetime = 5 * errorRetryInterval / 2

type diskFailure struct {
	err      error
	failedAt time.Duration
}

// GetDiskError returns the error of Run's latest failed maintenance or of ApplySigned's latest refusal, if that is recent.
func (m *maintainer) GetDiskError() error {
	if failure := m.diskFailure.Load(); failure != nil && m.options.Clock.GetElapsed()-failure.failedAt < diskErrorLifetime {
		return failure.err
	}
	return nil
}

// reportRefusal makes GetDiskError return err. It logs only the first of successive failures.
func (m *maintainer) reportRefusal(err error) {
	if m.GetDiskError() == nil {
		m.options.Logger.Error("the store refuses batches", "error", err)
	}
	m.diskFailure.Store(&diskFailure{err: err, failedAt: m.options.Clock.GetElapsed()})
}

// ProbeDisk writes and removes a file. GetDiskError reports a failure too.
func (m *maintainer) ProbeDisk() error {
	m.maintenanceMutex.Lock()
	defer m.maintenanceMutex.Unlock()
	if m.closed.Load() {
		return ErrClosed
	}
	return m.writeProbeFile()
}

// writeProbeFile is ProbeDisk for a caller that holds maintenanceMutex.
func (m *maintainer) writeProbeFile() error {
	m.mutex.Lock()
	name := m.buffers.allocateName(segment.KindValues) // Recovery accepts a values file without values.
	m.mutex.Unlock()
	err := m.directory.NewSegment(name).Flush()
	if err == nil {
		err = m.directory.Remove(name)
	}
	if err != nil {
		m.diskFailure.Store(&diskFailure{err: err, failedAt: m.options.Clock.GetElapsed()})
	}
	return err
}
