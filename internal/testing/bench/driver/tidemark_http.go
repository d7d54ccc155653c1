package driver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// httpWindow is small, because each request in flight needs a connection.
	httpWindow             = 16
	maxIdleConnectionCount = 1024
)

// httpClient uses Tidemark's HTTP/JSON API. It leaves the other methods to the Go client.
type httpClient struct {
	bench.Client
	baseURL   string
	transport *http.Transport
	deadlines deadlineSource
}

// httpRecord is a record or an event. Generated keys are text.
type httpRecord struct {
	jsonl.Value
	Key     string `json:"key"`
	Version uint64 `json:"version,omitzero"`
	Cursor  uint64 `json:"cursor,omitzero"`
}

// httpResponse has the fields of all responses.
type httpResponse struct {
	Header struct {
		Cursor uint64 `json:"cursor"`
	} `json:"header"`
	Record  httpRecord   `json:"record"`
	Records []httpRecord `json:"records"`
	NextKey string       `json:"next_key"`
	Events  []httpRecord `json:"events"`
	Cursor  uint64       `json:"cursor"`
}

func newHTTPClient(node bench.Endpoint, native bench.Client) *httpClient {
	return &httpClient{Client: native, baseURL: node.GetURL("/v1/"), transport: &http.Transport{TLSClientConfig: node.TLS, MaxIdleConnsPerHost: maxIdleConnectionCount}}
}

func (r httpRecord) convertRecord() workload.Record {
	value, _ := r.DecodeValue() // The ledger reports a missing value.
	return workload.Record{Key: []byte(r.Key), Value: value, Version: max(r.Version, r.Cursor)}
}

// sendRequest passes each JSON value of a successful response to handle.
func (h *httpClient) sendRequest(ctx context.Context, method, path string, body []byte, handle func(*httpResponse)) error {
	request, err := http.NewRequestWithContext(ctx, method, h.baseURL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := h.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body) // The status is the error.
		return fmt.Errorf("%s %s: %s: %s", method, path, response.Status, message)
	}
	for decoder := jsontext.NewDecoder(response.Body); ; {
		var decoded httpResponse
		if err := json.UnmarshalDecode(decoder, &decoded); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		handle(&decoded)
	}
}

func (h *httpClient) Put(put bench.Put, done func(uint64, error)) {
	ctx := h.deadlines.getContext()
	go func() {
		var cursor uint64
		body, err := json.Marshal(httpRecord{Key: string(put.Key), Value: jsonl.EncodeValue(put.Value)})
		if err == nil {
			err = h.sendRequest(ctx, http.MethodPost, "put", body, func(response *httpResponse) { cursor = response.Cursor })
		}
		done(cursor, err)
	}()
}

func (h *httpClient) Get(key []byte, done func(workload.Record, uint64, error)) {
	ctx := h.deadlines.getContext()
	go func() {
		var result httpResponse
		err := h.sendRequest(ctx, http.MethodGet, "get?key="+url.QueryEscape(string(key)), nil, func(response *httpResponse) { result = *response })
		done(result.Record.convertRecord(), result.Header.Cursor, err)
	}()
}

func (h *httpClient) List(ctx context.Context, visit func(workload.Record)) (err error) {
	query := url.Values{"prefix": {workload.KeyPrefix}}
	for hasMore := true; hasMore && err == nil; {
		err = h.sendRequest(ctx, http.MethodGet, "list?"+query.Encode(), nil, func(response *httpResponse) {
			for _, record := range response.Records {
				visit(record.convertRecord())
			}
			hasMore = response.NextKey != ""
			query.Set("start_key", response.NextKey)
			query.Set("at_cursor", fmt.Sprint(response.Header.Cursor))
		})
	}
	return err
}

func (h *httpClient) Watch(ctx context.Context, prefix string, afterVersion uint64, deliver func(workload.Record)) error {
	path := fmt.Sprintf("watch?prefix=%s&after_cursor=%d", prefix, afterVersion)
	err := h.sendRequest(ctx, http.MethodGet, path, nil, func(response *httpResponse) {
		for _, event := range response.Events {
			deliver(event.convertRecord())
		}
	})
	if err == nil {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (h *httpClient) Close() error {
	h.transport.CloseIdleConnections()
	return nil
}
