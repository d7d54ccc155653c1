package service

import "time"

// maxWatchLag is how long a node may hold a change that a live watch has not been sent.
const maxWatchLag = time.Second

// markIfBehind makes update stale with reason if the watch lags its node. Its client would otherwise take old data for current.
func (w *Watch) markIfBehind(update *Update, reason string) {
	if !update.IsStale() && w.isBehind() {
		update.StaleReason, update.LiveDuration, update.SilenceTimeout = reason, 0, 0
	}
}

// isBehind compares the watch with the store, since the dispatcher can be behind too.
func (w *Watch) isBehind() bool {
	saved := w.service.options.Store
	return w.cursor < w.service.options.Liveness.GetRecoveryCursor() || w.cursor < saved.GetHead().Cursor && saved.HasOlderChange(w.cursor, maxWatchLag)
}
