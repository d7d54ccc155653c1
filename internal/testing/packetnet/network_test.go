package packetnet

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/platform/timeslice"
)

const (
	testPort = 7460
	// testDelay is the one-way delay between us-east and us-west.
	testDelay = 40 * time.Millisecond
)

var errIsolation error

func TestMain(m *testing.M) {
	errIsolation = IsolateProcess()
	os.Exit(m.Run())
}

func startNetwork(t testing.TB, options Options) *Network {
	if errIsolation != nil && os.Getenv("TIDEMARK_REQUIRE_PROGRAMS") == "" {
		t.Skip(errIsolation)
	}
	require.NoError(t, errIsolation)
	network, err := New(topology.GetDefault(), options, 1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	return network
}

// testHost is a host with a UDP socket and a TCP listener on testPort.
type testHost struct {
	*Host
	endpoint netip.AddrPort
	socket   *net.UDPConn
	listener net.Listener
}

func addTestHost(t testing.TB, network *Network, region string) testHost {
	host, err := network.AddHost(region)
	require.NoError(t, err)
	result := testHost{Host: host, endpoint: netip.AddrPortFrom(host.GetAddress(), testPort)}
	require.NoError(t, host.RunInNamespace(func() (err error) {
		result.socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(result.endpoint))
		if err == nil {
			result.listener, err = net.Listen("tcp", result.endpoint.String())
		}
		return err
	}))
	t.Cleanup(func() { result.socket.Close(); result.listener.Close() })
	return result
}

func requireDelivery(t *testing.T, source, target testHost, isExpected bool) time.Duration {
	t.Helper()
	sentAt, timeout := time.Now(), 3*testDelay
	if isExpected {
		timeout = 10 * time.Second
	}
	_, err := source.socket.WriteToUDPAddrPort([]byte("datagram"), target.endpoint)
	require.NoError(t, err)
	require.NoError(t, target.socket.SetReadDeadline(sentAt.Add(timeout)))
	_, err = target.socket.Read(make([]byte, mtu))
	require.Equal(t, isExpected, err == nil, "read error: %v", err)
	return time.Since(sentAt)
}

func TestOnlyPacketsBetweenRegionsUseAPath(t *testing.T) {
	network := startNetwork(t, Options{})
	east, neighbor, west := addTestHost(t, network, "us-east"), addTestHost(t, network, "us-east"), addTestHost(t, network, "us-west")
	require.GreaterOrEqual(t, requireDelivery(t, east, west, true), testDelay)

	network.GetPath("us-east", "us-west").SetConditions(netfault.Conditions{LossPercent: 100})
	requireDelivery(t, east, west, false)
	requireDelivery(t, west, east, true)
	requireDelivery(t, east, neighbor, true)
}

func TestPartitionBlocksOneDirection(t *testing.T) {
	network := startNetwork(t, Options{})
	blocked := addTestHost(t, network, "us-east")
	for _, region := range []string{"us-east", "us-west"} {
		other := addTestHost(t, network, region)
		for _, directions := range [][2]bool{{true, false}, {false, true}, {false, false}} {
			require.NoError(t, blocked.SetBlocked(directions[0], directions[1]))
			requireDelivery(t, blocked, other, !directions[0])
			requireDelivery(t, other, blocked, !directions[1])
			fromRouter, err := net.Dial("tcp", blocked.endpoint.String())
			require.NoError(t, err)
			fromRouter.Close()
		}
	}
}

func TestTCPPassesWhereUDPIsBlocked(t *testing.T) {
	const byteCount = 100_000
	network := startNetwork(t, Options{BlocksUDP: true, CongestionControl: "reno"})
	east, west := addTestHost(t, network, "us-east"), addTestHost(t, network, "us-west")
	requireDelivery(t, east, west, false)

	dialed, err := east.DialContext(t.Context(), "tcp", west.endpoint.String())
	require.NoError(t, err)
	defer dialed.Close()
	go dialed.Write(make([]byte, byteCount)) //nolint:errcheck // The read fails too.
	accepted, err := west.listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	_, err = io.CopyN(io.Discard, accepted, byteCount)
	require.NoError(t, err)

	statistics, err := network.GetPath("us-east", "us-west").TakeStatistics()
	require.NoError(t, err)
	require.Greater(t, statistics.SentPackets, int64(byteCount/mtu))
	file, err := dialed.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	algorithm, err := unix.GetsockoptString(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	require.NoError(t, err)
	require.Equal(t, "reno", algorithm)
}

func TestHostDoesNotInheritTheShortTimeSlice(t *testing.T) {
	host := addTestHost(t, startNetwork(t, Options{}), "us-east")
	var hostDuration time.Duration
	require.NoError(t, host.RunInNamespace(func() error {
		hostDuration = timeslice.GetDuration()
		return nil
	}))
	if hostDuration == 0 {
		t.Skip("this kernel or scheduling policy has no custom time slices")
	}
	require.Greater(t, hostDuration, timeslice.ShortDuration)
	require.Equal(t, timeslice.ShortDuration, timeslice.GetDuration())
}

// A path reads its packets only every maxWaitTime, so their delay must count from the kernel's timestamp, and never from earlier.
func TestNoPacketArrivesBeforeItsDelay(t *testing.T) {
	network := startNetwork(t, Options{})
	east, west := addTestHost(t, network, "us-east"), addTestHost(t, network, "us-west")
	for packetIndex := range 10 {
		time.Sleep(maxWaitTime * time.Duration(packetIndex) / 10)
		require.GreaterOrEqual(t, requireDelivery(t, east, west, true), testDelay)
	}
}

// BenchmarkAddedDelay sends 45 MB/s in bursts over one path. It reports the time from each send
// to its receipt beyond the configured delay, which includes the receiver's wake-up.
func BenchmarkAddedDelay(b *testing.B) {
	const burstLength, payloadSize = 32, 1400
	network := startNetwork(b, Options{})
	east, west := addTestHost(b, network, "us-east"), addTestHost(b, network, "us-west")
	origin := time.Now()
	go func() {
		for payload, ticks := make([]byte, payloadSize), time.Tick(time.Millisecond); b.Context().Err() == nil; <-ticks {
			for range burstLength {
				binary.BigEndian.PutUint64(payload, uint64(time.Since(origin)))
				_, _ = east.socket.WriteToUDPAddrPort(payload, west.endpoint) // It fails after the cleanup.
			}
		}
	}()
	var addedDelays []time.Duration
	for payload := make([]byte, payloadSize); b.Loop(); {
		_, err := west.socket.Read(payload)
		require.NoError(b, err)
		addedDelays = append(addedDelays, time.Since(origin)-time.Duration(binary.BigEndian.Uint64(payload))-testDelay)
	}
	slices.Sort(addedDelays)
	for unit, fraction := range map[string]float64{"p50_us": 0.5, "p99_us": 0.99, "p99.9_us": 0.999} {
		b.ReportMetric(float64(addedDelays[int(fraction*float64(len(addedDelays)))].Microseconds()), unit)
	}
}
