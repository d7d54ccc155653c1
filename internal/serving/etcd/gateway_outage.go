package etcd

import (
	"context"
	"net/http"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/dosmark/tidemark/internal/serving/service"
)

// etcdRequestTimeout is how long an etcd with default settings waits for a leader before it fails a call.
const etcdRequestTimeout = 7 * time.Second

// delayOutageErrors makes a call that fails on a stale, starting or stopping node take as long as on an etcd
// without a leader. Gateway clients such as Patroni move to another endpoint after their own timeout, and
// never after an error response. A call with require-leader or a deadline has said how long it waits.
func delayOutageErrors(next http.Handler, backend *service.Service) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requiresLeader := request.Header.Get(runtime.MetadataHeaderPrefix+rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader
		if !requiresLeader && request.Header.Get("Grpc-Timeout") == "" {
			writer = delayingWriter{writer, request.Context(), backend, time.Now()}
		}
		next.ServeHTTP(writer, request)
	})
}

type delayingWriter struct {
	http.ResponseWriter
	ctx       context.Context
	backend   *service.Service
	startTime time.Time
}

// Unwrap serves http.ResponseController.
func (w delayingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w delayingWriter) WriteHeader(code int) {
	isUnavailableOrAborted := code == http.StatusServiceUnavailable || code == http.StatusConflict
	elapsed := time.Since(w.startTime) // A live node that cannot reach the writer reports no outage, but fails a call after forward.SendTimeout.
	if isUnavailableOrAborted && (max(elapsed, w.backend.GetOutageDuration()) >= leaderTimeout || w.backend.CheckServing() != nil) {
		select {
		case <-time.After(etcdRequestTimeout - elapsed):
		case <-w.ctx.Done():
		}
	}
	w.ResponseWriter.WriteHeader(code)
}
