package httpapi_test

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestMain(m *testing.M) { testtls.RunWithoutAndWithTLS(m.Run) }

// exchange is one request, which is a POST if it has a body, and its expected response.
type exchange struct {
	path, body     string
	headers        map[string]string
	expectedStatus int
	// expectedText is a part of the response's body.
	expectedText string
}

func sendRequest(t *testing.T, node *testnode.Instance, e exchange) *http.Response {
	method := http.MethodGet
	if e.body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(testnode.NewContext(t), method, node.URL+e.path, strings.NewReader(e.body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json; charset=utf-8")
	for name, value := range e.headers {
		request.Header.Set(name, value)
	}
	request.Host = cmp.Or(e.headers["Host"], request.Host)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	return response
}

func runExchanges(t *testing.T, node *testnode.Instance, exchanges []exchange) {
	t.Helper()
	for _, e := range exchanges {
		response := sendRequest(t, node, e)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, cmp.Or(err, response.Body.Close()))
		require.Contains(t, string(body), e.expectedText, "%s %.100s", e.path, e.body)
		require.Equal(t, e.expectedStatus, response.StatusCode, "%s %.100s: %s", e.path, e.body, body)
	}
}

func TestKeysAreTextAndCursorsAreNumbers(t *testing.T) {
	runExchanges(t, testnode.Start(t, testnode.Options{}), []exchange{
		{"/v1/put", `{"key": "a/é", "value": "<b>"}`, nil, 200, `"cursor":2,"outcome":"saved"`},
		{"/v1/put", "\uFEFF{\"key_base64\": \"/w==\",\r\n\"value_base64\": \"/wA=\"}\r\n", nil, 200, `"cursor":3`},
		{"/v1/get?key=a/%C3%A9&min_cursor=2", "", nil, 200, `"key":"a/é","put_count":1,"value":"\u003cb\u003e","version":2`},
		{"/v1/get?key=%FF&linearizable=true", "", nil, 200, `"key_base64":"/w==","put_count":1,"value_base64":"/wA=","version":3`},
		{"/v1/get?key_base64=_w%3D%3D&at_cursor=2", "", nil, 200, `"version":0`},
		{"/v1/multi-get?keys=x&keys=a/%C3%A9", "", nil, 200, `"version":0},{"create_version":2`},
		{"/v1/multi-get", `{"keys": ["x"], "options": {"min_cursor": 3}}`, nil, 200, `"key":"x"`},
		{"/v1/list?limit=1&keys_only=true", "", nil, 200, `"next_key_base64":"/w=="`},
		{"/v1/transact", `{"conditions": [{"key": "x", "version": 0}], "operations": [{"type": "delete_prefix", "key": "a/"}]}`, nil, 200, `"cursor":4`},
		{"/v1/delete", `{"key": "x", "if_version": 9}`, nil, 412, `"code":"condition_failed","cursor":4,"outcome":"refused"`},
		{"/v1/status", "", nil, 200, `"cursor":4,`},
	})
}

func TestGetWithABodyIsRefused(t *testing.T) {
	const options = `{"options": {"min_cursor": 100}}`
	node := testnode.Start(t, testnode.Options{})
	for name, body := range map[string]io.Reader{"with a length": strings.NewReader(options), "chunked": io.MultiReader(strings.NewReader(options))} {
		request, err := http.NewRequestWithContext(testnode.NewContext(t), http.MethodGet, node.URL+"/v1/get?key=a", body)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusBadRequest, response.StatusCode, name)
	}
}

func TestBadInputNamesTheCauseAndChangesNothing(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	runExchanges(t, node, []exchange{
		{"/v1/get?key=a&mincursor=9", "", nil, 400, `query parameter \"mincursor\" is unknown`},
		{"/v1/get?key=a&min_cursor=-1", "", nil, 400, "min_cursor"},
		{"/v1/get", "", nil, 400, "key is empty"},
		{"/v1/multi-get?keys=a&keys_base64=Yg==&keys=c", "", nil, 400, "both as text and as base64"},
		{"/v1/watch?from=1", "", nil, 400, `query parameter \"from\" is unknown`},
		{"/v1/watch?cluster_id=other", "", nil, 400, "cluster ID differs"},
		{"/v1/put", `{"key": "a", "ifversion": 1}`, nil, 400, `no field \"ifversion\"`},
		{"/v1/put?if_version=7", `{"key": "a"}`, nil, 400, "takes no query parameters"},
		{"/v1/put", `{"key": "a", "if_version": null}`, nil, 400, `field \"if_version\" is null`},
		{"/v1/put", `{"key": "a", "if_version": 9, "if_version": 0}`, nil, 400, "duplicate"},
		{"/v1/put", `{"key": "a", "if_version": -1}`, nil, 400, `field \"if_version\"`},
		{"/v1/put", `{"key": "a", "value": "\ud800"}`, nil, 400, "surrogate"},
		{"/v1/put", `{"key": "a", "value_base64": "!"}`, nil, 400, "base64"},
		{"/v1/transact", "\n", nil, 400, "request body is empty"},
		{"/v1/put", `{"key": "a"`, nil, 400, "unexpected EOF"},
		{"/v1/multi-get", `{"keys": ["a", null]}`, nil, 400, `field \"keys\" is null`},
		{"/v1/multi-get", `{"keys": "a"}`, nil, 400, "expected a JSON array"},
		{"/v1/put", `{"key": "a", "value": {"nested": true}}`, nil, 400, `field \"value\"`},
		{"/v1/put", `{"key": "a", "key_base64": "Yg=="}`, nil, 400, "both as text and as base64"},
		{"/v1/put", "{\"key\": \"\xff\"}", nil, 400, "not valid UTF-8"},
		{"/v1/put", `{"key": "a"} {"key": "b"}`, nil, 400, "not a JSON object"},
		{"/v1/put", `{"value": "a"}`, nil, 400, `"outcome":"refused"`},
		{"/v1/put", `{"key": "a", "value": "` + strings.Repeat("v", 9<<20) + `"}`, nil, 400, "the limit is 8388608"},
		{"/v1/transact", `{"operations": [` + strings.Repeat("{},", 1<<20) + `{}]}`, nil, 400, "more than 10000 elements"},
		{"/v1/transact", `{"operations": [{"type": "erase", "key": "a"}]}`, nil, 400, `no value \"erase\"`},
	})
	require.EqualValues(t, 1, node.Store.GetHead().Cursor)
}

func TestRequestBodiesShareAMemoryLimit(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	startUpload := func(index int) net.Conn { // Each announces a body of the largest size.
		connection, err := net.Dial("tcp", path.Base(node.URL))
		require.NoError(t, err)
		if tlsConfig := testtls.Current.NewClientConfig(auth.RoleClient, fmt.Sprint("uploader-", index)); tlsConfig != nil {
			connection = tls.Client(connection, tlsConfig)
		}
		t.Cleanup(func() { connection.Close() })
		fmt.Fprint(connection, "POST /v1/put HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n",
			"Content-Length: 8388608\r\nExpect: 100-continue\r\n\r\n")
		return connection
	}
	waitUntilAccepted := func(upload net.Conn) {
		line, err := bufio.NewReader(upload).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, "100 Continue")
	}
	var uploads []net.Conn
	for i := range 8 {
		uploads = append(uploads, startUpload(i))
		waitUntilAccepted(uploads[i])
	}
	// The next one would leave no memory for smaller requests.
	queued := startUpload(len(uploads))
	node.WaitUntilQueued(t, "bytes of requests")
	runExchanges(t, node, []exchange{{"/v1/put", `{"key": "a", "value": "` + strings.Repeat("v", 5000) + `"}`, nil, 200, `"saved"`}})

	require.NoError(t, uploads[0].Close())
	waitUntilAccepted(queued)
}

func TestLargeTextIsEncodedInParts(t *testing.T) {
	node, value := testnode.Start(t, testnode.Options{}), strings.Repeat("a\u20ac<\x01\U0001F600", 20_000)
	node.Put(t, "a", value)
	runExchanges(t, node, []exchange{{"/v1/get?key=a", "", nil, 200, `"value":"` + strings.Repeat("a\u20ac\\u003c\\u0001\U0001F600", 20_000) + `",`}})
}

func TestUnknownOutcomeIsAServerError(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	node.Writer.SetPaused(true)
	runExchanges(t, node, []exchange{{"/v1/put", `{"key": "a"}`, map[string]string{"Grpc-Timeout": "500m"}, 504, `"outcome":"unknown"`}})
}

func TestWebPagesCannotWriteOrRebind(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	if testtls.Current == nil { // With TLS the browser refuses the certificate instead.
		runExchanges(t, node, []exchange{{"/v1/list", "", map[string]string{"Host": "page.example:80"}, 403, "page.example"}})
	}
	const put = `{"key": "a"}`
	runExchanges(t, node, []exchange{
		{"/v1/put", put, map[string]string{"Content-Type": "text/plain"}, 415, "Content-Type"},
		{"/v1/put", put, map[string]string{"Content-Type": "text/plain; application/json"}, 415, "Content-Type"},
		{"/v1/put", put, map[string]string{"Content-Type": ""}, 415, "Content-Type"},
		{"/v1/put", put, map[string]string{"Origin": "http://page.example"}, 403, "Origin"},
		{"/v1/put", put, map[string]string{"Origin": "null"}, 403, "Origin"},
		{"/v1/put?key=a", "", map[string]string{"X-HTTP-Method-Override": "POST"}, 501, "Method Not Allowed"},
		{"/v1/list", "", map[string]string{"Host": "LOCALHOST:80"}, 200, `"records":[]`},
		{"/v1/list", "", map[string]string{"Host": "[::1]:80"}, 200, `"records":[]`},
		{"/v1/list", "", map[string]string{"Host": "node.example"}, 200, `"records":[]`},
	})
}

func TestWatchStreamsJSONLines(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	response := sendRequest(t, node, exchange{path: "/v1/watch?prefix=a/"})
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	waitForLine := func(text string) {
		for !strings.Contains(lines.Text(), text) {
			require.True(t, lines.Scan(), "no line contains %s", text)
		}
	}
	waitForLine(`"events":[]`)
	node.Put(t, "a/1", "value")
	waitForLine(`"events":[{"cursor":2,"deleted":false,"key":"a/1","value":"value"}]`)
	node.Liveness.SetFault("test", "upstream lost")
	waitForLine(`"stale":true,"stale_reason":"upstream lost"`)
	node.StopService()
	waitForLine(`"code":14`)
	require.False(t, lines.Scan())
	require.ErrorIs(t, lines.Err(), io.ErrUnexpectedEOF, "a failed watch must not end as a complete response")
}

func TestIncrementsAndTTLs(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	runExchanges(t, node, []exchange{
		{"/v1/put", `{"key": "n", "value": "7", "ttl_ms": 0}`, nil, 400, "positive ttl_ms"},
		{"/v1/put", `{"key": "n", "value": "7", "ttl_ms": 9000000000001}`, nil, 400, "the limit is"},
		{"/v1/transact", `{"operations": [{"type": "put", "key": "n", "ttl_ms": 5}]}`, nil, 400, "put_with_ttl"},
		{"/v1/put", `{"key": "n", "value": "7", "ttl_ms": 1000}`, nil, 200, `"cursor":2`},
		{"/v1/increment", `{"key": "n"}`, nil, 200, `"values":["8"]`},
		{"/v1/transact", `{"operations": [{"type": "increment", "key": "n", "by": -9}]}`, nil, 200, `"values":["-1"]`},
		{"/v1/get?key=n", "", nil, 200, `"lease":"-`},
	})
	node.Writer.AdvanceTime(1001 * time.Millisecond)
	runExchanges(t, node, []exchange{{"/v1/get?key=n", "", nil, 200, `"version":0`}})
}
