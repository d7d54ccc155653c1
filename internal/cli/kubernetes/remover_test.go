package kubernetes

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

func newRemover(settings Settings) *remover {
	return &remover{settings: &settings, logger: slog.New(slog.DiscardHandler), hasPending: syncutil.NewWakeup()}
}

func TestOnlyATerminatedPodIsRemoved(t *testing.T) {
	const (
		running    = `[{"state": {"running": {}}}]`
		terminated = `[{"state": {"terminated": {}}}]`
		orphaned   = `"conditions": [{"type": "DisruptionTarget", "reason": "DeletionByPodGC"}]`
	)
	for name, test := range map[string]struct {
		status                      string
		isRemoved, isRemovedByTrust bool
	}{
		"stopped":                  {`"phase": "Succeeded", "containerStatuses": ` + terminated, true, true},
		"evicted":                  {`"phase": "Failed", "containerStatuses": ` + terminated + `, "initContainerStatuses": ` + terminated, true, true},
		"deleted by force":         {`"phase": "Running", "containerStatuses": ` + running, false, false},
		"between two restarts":     {`"phase": "Running", "containerStatuses": ` + terminated, false, false},
		"rejected by its kubelet":  {`"phase": "Failed"`, false, false},
		"on a deleted node":        {`"phase": "Failed", "containerStatuses": ` + running + `, ` + orphaned, false, true},
		"restarting on that node":  {`"phase": "Failed", "containerStatuses": ` + terminated + `, ` + orphaned, false, true},
		"out of service, consumer": {`"phase": "Failed", "containerStatuses": ` + running + `, "initContainerStatuses": ` + terminated, false, true},
		"out of service, sidecar":  {`"phase": "Failed", "containerStatuses": ` + terminated + `, "initContainerStatuses": ` + running, false, true},
	} {
		var changed pod
		require.NoError(t, json.Unmarshal([]byte(`{"metadata": {"name": "pod", "uid": "1"}, "status": {`+test.status+`}}`), &changed))
		for trustsNodeDeletion, expected := range map[bool]bool{false: test.isRemoved, true: test.isRemovedByTrust} {
			r := newRemover(Settings{TrustsNodeDeletion: trustsNodeDeletion})
			const isDeleted = true
			r.handlePod(&changed, isDeleted)
			require.Equal(t, expected, slices.Equal(r.samplePendingNames(1), []string{"pod.1"}), "%s, TrustsNodeDeletion %v", name, trustsNodeDeletion)
		}
	}
}

func TestRemovalsOutlastAnOutageAndARefusedName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, outageEnd := newRemover(Settings{}), time.Now().Add(time.Minute)
		for index := range 1000 {
			r.pendingNames.Store(fmt.Sprint(index), nil)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		r.runRemovals(ctx, func(_ context.Context, names []string) error {
			if time.Now().Before(outageEnd) || slices.Contains(names, "7") {
				return errors.New("refused")
			}
			return nil
		})
		require.Equal(t, []string{"7"}, r.samplePendingNames(maxRemovalCount))
	})
}

func TestWatchContinuesAfterItsLastChange(t *testing.T) {
	formatEvent := func(eventType, version string) string {
		return fmt.Sprintf(`{"type": %q, "object": {"metadata": {"resourceVersion": %q}}}`, eventType, version)
	}
	responses := make(chan string, 1)
	versions := make(chan string, 1)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		versions <- request.URL.Query().Get("resourceVersion")
		fmt.Fprint(writer, <-responses)
	}))
	defer server.Close()
	settings := &Settings{APIAddress: server.Listener.Addr().String(), ServiceAccountDirectory: t.TempDir()}
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(filepath.Join(settings.ServiceAccountDirectory, "ca.crt"), authority, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(settings.ServiceAccountDirectory, "token"), []byte("token\n"), 0o600))

	watcher := podWatcher{settings: settings}
	for _, step := range []struct {
		expectedVersion, response string
		changeCount               int
		err                       error
	}{
		{"", formatEvent("ADDED", "5") + formatEvent("ADDED", "3"), 2, nil},
		{"", formatEvent("ADDED", "5") + formatEvent("BOOKMARK", "8"), 1, nil},
		{"8", formatEvent("DELETED", "9") + formatEvent("ADDED", "10"), 2, nil},
		{"10", `{"type": "ERROR", "object": {"code": 410}}`, 0, errHistoryExpired},
		{"", "", 0, nil},
	} {
		responses <- step.response
		changeCount := 0
		require.ErrorIs(t, watcher.watchPods(t.Context(), func(*pod, bool) { changeCount++ }), step.err)
		require.Equal(t, step.expectedVersion, <-versions)
		require.Equal(t, step.changeCount, changeCount)
	}
}
