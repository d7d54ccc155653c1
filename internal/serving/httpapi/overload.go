package httpapi

import (
	"encoding/json"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
)

// An overloaded node looks for a request ID only in a small body that arrives in time.
const (
	maxInspectedBodySize = 4 << 10
	inspectionTimeout    = time.Second
)

var writeRoutes = []string{"put", "increment", "delete", "delete-prefix", "transact"}

// WriteOverloadResponse answers a request that admission has refused because of cause.
// Status 429 means that a write is refused, so it is only for one that can have no other attempt (I4).
func WriteOverloadResponse(writer http.ResponseWriter, request *http.Request, cause error) {
	if answerPossibleRepeat(writer, request, api.WriteCode_WRITE_CODE_OVERLOADED, cause) {
		return
	}
	writer.Header().Set("Content-Type", jsonMediaType)
	writer.WriteHeader(http.StatusTooManyRequests)
	_ = writeLine(writer, status.New(codes.ResourceExhausted, cause.Error()).Proto()) // It fails only if the client has gone.
}

// WriteDenialResponse is WriteOverloadResponse for a caller whose certificate is refused, and status 403.
func WriteDenialResponse(writer http.ResponseWriter, request *http.Request, cause error) {
	if !answerPossibleRepeat(writer, request, api.WriteCode_WRITE_CODE_PERMISSION_DENIED, cause) {
		http.Error(writer, cause.Error(), http.StatusForbidden)
	}
}

// answerPossibleRepeat gives a write that may have a request ID the outcome unknown. It returns false for any other request.
func answerPossibleRepeat(writer http.ResponseWriter, request *http.Request, code api.WriteCode, cause error) bool {
	isWrite := slices.Contains(writeRoutes, strings.TrimPrefix(path.Clean(request.URL.Path), PathPrefix)) // The mux redirects to the clean path.
	if !isWrite || !mayHaveRequestID(writer, request) {
		return false
	}
	writer.Header().Set("Content-Type", jsonMediaType)
	unknown := &api.WriteResponse{Outcome: api.Outcome_OUTCOME_UNKNOWN, Code: code, Reason: cause.Error()}
	_ = writeResponse(request.Context(), writer, unknown) // It fails only if the client has gone.
	return true
}

func mayHaveRequestID(writer http.ResponseWriter, request *http.Request) bool {
	if request.ContentLength > maxInspectedBodySize || http.NewResponseController(writer).SetReadDeadline(time.Now().Add(inspectionTimeout)) != nil {
		return true
	}
	var write struct {
		Options struct {
			RequestID string `json:"request_id"`
		} `json:"options"`
	}
	return json.NewDecoder(io.LimitReader(request.Body, maxInspectedBodySize)).Decode(&write) != nil || write.Options.RequestID != ""
}
