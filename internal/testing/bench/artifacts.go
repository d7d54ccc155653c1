package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"
)

// LogDirectoryName is the subdirectory of ClusterOptions.Directory that holds the nodes' logs.
const LogDirectoryName = "logs"

// GetURL returns the URL of path on the node's HTTP listener.
func (n Endpoint) GetURL(path string) string {
	if n.TLS == nil {
		return "http://" + n.HTTPAddress + path
	}
	return "https://" + n.HTTPAddress + path
}

func (n Endpoint) fetchPath(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.GetURL(path), nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Transport{TLSClientConfig: n.TLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

// saveResponses stores the response of each Tidemark node to path, if the run keeps artifacts.
func (r *Run) saveResponses(ctx context.Context, nodes []Endpoint, path, extension string) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, node := range nodes {
		if r.ArtifactDirectory == "" || node.HTTPAddress == "" {
			continue
		}
		requests.Go(func() {
			content, err := node.fetchPath(ctx, path)
			if err == nil {
				err = os.WriteFile(filepath.Join(r.ArtifactDirectory, node.Name+extension), content, 0o644)
			}
			if err != nil {
				slog.Warn("cannot save a response", "node", node.Name, "path", path, "error", err)
			}
		})
	}
}

// saveProfiles profiles the CPU for cpuDuration, then records an execution trace and the allocations.
func (r *Run) saveProfiles(ctx context.Context, nodes []Endpoint, cpuDuration time.Duration) {
	if r.SavesProfiles {
		stopProfile := r.startOwnProfile()
		r.saveResponses(ctx, nodes, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", max(cpuDuration.Seconds(), 1)), ".cpu.pprof")
		stopProfile()
		r.saveResponses(ctx, nodes, "/debug/pprof/trace?seconds=3", ".trace")
		r.saveResponses(ctx, nodes, "/debug/pprof/allocs", ".allocs.pprof")
	}
}

// startOwnProfile profiles the CPU of the load generator and its emulated network.
func (r *Run) startOwnProfile() (stop func()) {
	var profile bytes.Buffer
	startErr := pprof.StartCPUProfile(&profile)
	return func() {
		pprof.StopCPUProfile()
		err := errors.Join(startErr, os.WriteFile(filepath.Join(r.ArtifactDirectory, "generator.cpu.pprof"), profile.Bytes(), 0o644))
		if err != nil {
			slog.Warn("cannot save the profile of the load generator", "error", err)
		}
	}
}

func saveLogs(runDirectory, artifactDirectory string) {
	if err := os.CopyFS(artifactDirectory, os.DirFS(filepath.Join(runDirectory, LogDirectoryName))); err != nil && !os.IsNotExist(err) {
		slog.Warn("cannot save the logs", "error", err)
	}
	slog.Info("saved artifacts", "directory", artifactDirectory)
}
