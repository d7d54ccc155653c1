package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	// watchTimeout makes the API server end each watch. The client ends one that lasts twice as long.
	watchTimeout = time.Minute
	maxErrorSize = 1 << 10
)

// errHistoryExpired means that the API server no longer has the changes after the watcher's resource version.
var errHistoryExpired = errors.New("the API server has discarded changes of pods, so a terminated one may stay in the roster")

// podWatcher follows the selected pods with the watch call of the Kubernetes API.
type podWatcher struct {
	settings *Settings
	// resourceVersion is that of the latest event. Without one, a watch begins with the current pods.
	resourceVersion string
}

type watchEvent struct {
	Type   string          `json:"type"`
	Object json.RawMessage `json:"object"`
}

// watchPods calls onChange for each event, and returns nil when the API server ends the watch. The next call continues after the last event.
func (w *podWatcher) watchPods(ctx context.Context, onChange func(changed *pod, isDeleted bool)) error {
	ctx, cancel := context.WithTimeout(ctx, 2*watchTimeout)
	defer cancel()
	body, err := w.openWatch(ctx)
	if err != nil {
		return err
	}
	defer body.Close()
	for decoder := json.NewDecoder(body); ; {
		var event watchEvent
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the watch: %w", err)
		}
		if event.Type == "ERROR" {
			var failure struct{ Code int }
			_ = json.Unmarshal(event.Object, &failure) // The error quotes an object of any form.
			return w.convertFailure(failure.Code, event.Object)
		}
		var changed pod
		if err := json.Unmarshal(event.Object, &changed); err != nil {
			return fmt.Errorf("decode a pod: %w", err)
		}
		if event.Type != "BOOKMARK" {
			onChange(&changed, event.Type == "DELETED")
		}
		// The current pods come in any order, so only a later event says where the next watch can begin.
		if w.resourceVersion != "" || event.Type != "ADDED" {
			w.resourceVersion = changed.Metadata.ResourceVersion
		}
	}
}

func (w *podWatcher) convertFailure(code int, body []byte) error {
	if code == http.StatusGone {
		w.resourceVersion = ""
		return errHistoryExpired
	}
	return fmt.Errorf("the API server answers with status %d: %s", code, body)
}

// openWatch reads the service account's files each time, because the kubelet replaces them.
func (w *podWatcher) openWatch(ctx context.Context) (io.ReadCloser, error) {
	token, tokenErr := os.ReadFile(filepath.Join(w.settings.ServiceAccountDirectory, "token"))
	authority, authorityErr := os.ReadFile(filepath.Join(w.settings.ServiceAccountDirectory, "ca.crt"))
	if err := errors.Join(tokenErr, authorityErr); err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority) // The handshake fails if there is none.

	target := &url.URL{Scheme: "https", Host: w.settings.APIAddress, Path: "/api/v1"}
	if w.settings.Namespace != "" {
		target = target.JoinPath("namespaces", w.settings.Namespace)
	}
	target.RawQuery = url.Values{
		"watch": {"true"}, "allowWatchBookmarks": {"true"}, "labelSelector": {w.settings.Selector},
		"resourceVersion": {w.resourceVersion}, "timeoutSeconds": {fmt.Sprint(watchTimeout.Seconds())},
	}.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, target.JoinPath("pods").String(), nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize)) // A part of the text is enough.
		return nil, w.convertFailure(response.StatusCode, body)
	}
	return response.Body, nil
}
