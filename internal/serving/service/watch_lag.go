package service

import "time"

// maxWatchLag is how long a node may hold a change that a live watch has not been sent.
const maxWatchLag = time.Second

// markIfBehind makes update stale with reason if the watch lags its node. Its client would otherwise take old data for current.
func (w *Watch) markIfBehind(update *Update, reason string) {
	if !update.IsStale() && w.cursor < w.service.dispatcher.cursor.Load() && w.service.options.Store.HasOlderChange(w.cursor, maxWatchLag) {
		update.StaleReason, update.LiveDuration, update.SilenceTimeout = reason, 0, 0
	}
}
