package statuspage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"

	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newPeer(name, region string) *peerpb.Peer {
	return &peerpb.Peer{Name: name, Region: region, Address: name + ":7460"}
}

func newMember(peer *peerpb.Peer, status *peerpb.NodeStatus, path ...*peerpb.Peer) replica.FleetNode {
	status.Peer, status.Path = peer, path
	return replica.FleetNode{Peer: peer, Status: status}
}

func TestReportShowsTheRelayTreeAndEachState(t *testing.T) {
	writer, lost := newPeer("writer", "east"), newPeer("lost", "west")
	relayA, relayB := newPeer("relay-a", "west"), newPeer("relay-b", "west")
	head, olderHead := &peerpb.JournalPosition{Epoch: 2, Index: 9, Cursor: 7}, &peerpb.JournalPosition{Epoch: 1, Index: 5}
	report := BuildReport([]replica.FleetNode{
		newMember(relayB, &peerpb.NodeStatus{Head: olderHead, WriterName: "lost", StaleReason: "silent"}, lost),
		newMember(relayA, &peerpb.NodeStatus{Head: olderHead}, writer),
		newMember(newPeer("z-copying", "west"), &peerpb.NodeStatus{Head: olderHead, KeyCount: 1000, MissingValueCount: 1}, writer, relayA),
		newMember(newPeer("empty", "east"), &peerpb.NodeStatus{StaleReason: "starting"}),
		newMember(writer, &peerpb.NodeStatus{Head: head, IsVoter: true, WriterName: "writer", Voters: []*peerpb.Peer{writer, lost}}),
		{Peer: lost, Err: errors.New("connection refused")},
	})

	require.Equal(t, "writer", report.Writer)
	require.EqualValues(t, 2, report.Epoch)
	var rows []string
	for _, node := range report.Nodes {
		rows = append(rows, fmt.Sprintf("%d %s %s %s: %s", node.Depth, node.Name, node.Role, node.State, node.Detail))
	}
	require.Equal(t, []string{
		"0 empty replica joining: copying the index",
		"0 writer writer live: ",
		"0 lost voter unreachable: connection refused",
		"1 relay-b relay stale: silent",
		"0 relay-a relay live: ",
		"1 z-copying replica joining: serving; 99% copied",
	}, rows)
}

func TestPageOfALargeFleetExpandsOnlyTheSilentMembers(t *testing.T) {
	var fleet []replica.FleetNode
	for index := range 2000 {
		peer := newPeer(fmt.Sprint("replica-", index), fmt.Sprint("region-", index%6))
		fleet = append(fleet, newMember(peer, &peerpb.NodeStatus{Head: &peerpb.JournalPosition{Index: 9, Cursor: 7}}))
	}
	fleet[1001].Member = &peerpb.FleetMember{ConfirmedCursor: 5, SilenceNanos: int64(time.Minute)}
	response := httptest.NewRecorder()
	NewHandler("observer", func(context.Context) []replica.FleetNode { return fleet }).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))

	expanded, collapsed, _ := strings.Cut(response.Body.String(), "</details>")
	require.Regexp(t, `(?s)<details open>.*replica-1001.*silent for 1m0s, last confirmed cursor 5`, expanded)
	require.Equal(t, 6, strings.Count(collapsed, "<details >"))
}

func TestHeadlineCountsExpiredNodesAndAgents(t *testing.T) {
	voter := newMember(newPeer("voter", "east"), &peerpb.NodeStatus{Head: &peerpb.JournalPosition{Index: 9}})
	voter.Agents = &peerpb.FleetAgents{
		StateCounts: map[string]uint64{"live": 7, "rejecting": 1, "silent": 0},
		Listed:      []*peerpb.FleetAgent{{Name: "opa", State: "rejecting", Reason: "<b>syntax</b>"}},
	}
	expired := replica.FleetNode{Peer: newPeer("earlier", "south"), Member: &peerpb.FleetMember{IsExpired: true, Entry: &peerpb.RosterEntry{MergedCount: 3}}}
	response := httptest.NewRecorder()
	NewHandler("observer", func(context.Context) []replica.FleetNode { return []replica.FleetNode{voter, expired} }).
		ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))

	headline, sections, _ := strings.Cut(response.Body.String(), "</dl>")
	require.Regexp(t, `(?s)Nodes.*>3 expired<.*>1 live<.*Agents.*>7 live<.*>1 rejecting<`, headline)
	require.NotContains(t, headline, "0 silent")
	require.Regexp(t, `>opa<.*>rejecting<.*&lt;b&gt;syntax`, sections)
}

func TestMarkupInNamesStaysText(t *testing.T) {
	const markup = `"><img src=x><script>document.title="injected"</script>`
	peer := &peerpb.Peer{Name: markup, Region: markup, Address: markup}
	status := &peerpb.NodeStatus{Head: &peerpb.JournalPosition{Index: 1}, WriterName: markup, StaleReason: markup, Version: markup}
	handler := NewHandler(markup, func(context.Context) []replica.FleetNode {
		return []replica.FleetNode{newMember(peer, status, peer)}
	})
	checkDocument := func(t *testing.T, source []byte) {
		document, err := html.Parse(bytes.NewReader(source))
		require.NoError(t, err)
		textCount := 0
		for node := range document.Descendants() {
			require.NotContains(t, []string{"img", "script"}, node.Data)
			if node.Type == html.TextNode && node.Data == markup {
				textCount++
			}
		}
		require.Equal(t, 6, textCount, "writer, region, name, upstream, address and detail")
	}

	t.Run("response", func(t *testing.T) {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/", nil))
		checkDocument(t, response.Body.Bytes())
	})
	t.Run("browser", func(t *testing.T) {
		server := httptest.NewServer(handler)
		defer server.Close()
		checkDocument(t, renderInBrowser(t, server.URL))
	})
}

// renderInBrowser returns the DOM that Chromium builds for url.
func renderInBrowser(t *testing.T, url string) []byte {
	browser := testnode.FindProgram(t, "chromium")
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(), "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium refuses to run as root otherwise.
	}
	document, err := exec.CommandContext(testnode.NewContext(t), browser, append(arguments, url)...).Output()
	require.NoError(t, err)
	return document
}
