package store

import "time"

// diskErrorLifetime spans several retries. A task's first steps can succeed on a disk on which it never completes.
const diskErrorLifetime = 5 * errorRetryInterval / 2

type diskFailure struct {
	err      error
	failedAt time.Duration
}

// GetDiskError returns the error of Run's latest failed maintenance, if that is recent.
func (m *maintainer) GetDiskError() error {
	if failure := m.diskFailure.Load(); failure != nil && m.options.Clock.GetElapsed()-failure.failedAt < diskErrorLifetime {
		return failure.err
	}
	return nil
}
