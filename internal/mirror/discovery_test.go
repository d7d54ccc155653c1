package mirror

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
)

func (s *testStream) sendForeignSnapshot() {
	snapshot := s.newSnapshot(50, newPut("allow/foreign", 2))
	snapshot.Snapshot = &api.SnapshotStart{ClusterId: "foreign", LineageId: "foreign"}
	s.sendResponse(snapshot)
}

func TestOnlyAnEndpointDefinesTheCluster(t *testing.T) {
	for name, answer := range map[string]func(*testStream){
		"with its ID first": func(s *testStream) {
			s.sendResponse(&api.SubscribeResponse{ClusterId: "foreign", NodeAddresses: []string{"foreign:1"}})
			s.sendForeignSnapshot()
		},
		"with its ID in the snapshot": func(s *testStream) {
			s.sendResponse(&api.SubscribeResponse{NodeAddresses: []string{"foreign:1"}})
			s.sendForeignSnapshot()
		},
		"with a refusal": func(s *testStream) {
			s.mirror.streams[0].endStream(errUnavailable)
			s.endStream(status.Error(codes.PermissionDenied, "no grant"))
		},
	} {
		for _, clusterID := range []string{"", testCluster} {
			t.Run(name, func(t *testing.T) {
				m := newTestMirror(t, Options{Endpoints: []string{"voter:1"}, ClusterID: clusterID})
				m.streams[0].sendResponse(&api.SubscribeResponse{ClusterId: testCluster, NodeAddresses: []string{"crashed:1"}})
				require.Equal(t, "crashed:1", m.getLastStream().address)
				answer(m.getLastStream())
				require.Empty(t, m.state.ClusterID)
				require.True(t, IsTemporary(m.state.GetRefusal(m.now)), "OpenMirror would fail")
				require.Equal(t, []string{"crashed:1"}, m.machine.addresses.discovered)

				own := m.streams[0]
				for own.isClosed || own.address != "voter:1" {
					own = m.waitForStream()
				}
				own.sendResponse(own.newSnapshot(10, newPut("allow/a", 2)))
				m.requireVersion("allow/a", 2)
			})
		}
	}
}

func TestAddressesOfAnUnnamedClusterWaitForItsSnapshot(t *testing.T) {
	m := newTestMirror(t, Options{Endpoints: []string{"voter:1"}})
	first := m.streams[0]
	first.sendResponse(&api.SubscribeResponse{NodeAddresses: []string{"replica:1"}})
	require.Empty(t, m.machine.addresses.discovered)
	first.sendResponse(first.newSnapshot(10))
	require.Equal(t, []string{"replica:1"}, m.machine.addresses.discovered)
}

func TestMirrorReturnsToItsDiscoveredNodeOnceItsEndpointIsGone(t *testing.T) {
	m := newTestMirror(t, Options{Endpoints: []string{"removed:1"}})
	m.streams[0].sendResponse(&api.SubscribeResponse{ClusterId: testCluster, NodeAddresses: []string{"replica:1"}})
	current := m.getLastStream()
	current.sendResponse(current.newSnapshot(10))
	current.renewFor(time.Second, func(response *api.SubscribeResponse) { response.NodeAddresses = []string{"removed:1"} })
	current.endStream(errUnavailable)

	for range 2 { // As a discovered node, and as the endpoint.
		removed := m.waitForStream()
		require.Equal(t, "removed:1", removed.address)
		removed.endStream(errUnavailable)
	}
	require.Equal(t, "replica:1", m.waitForStream().address)
}
