package loopback

import (
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedPortAdmitsItsServerButNoOtherReservation(t *testing.T) {
	reservation, err := ReserveAnyPort()
	require.NoError(t, err)
	defer reservation.Release()

	for range 2 { // The reservation outlasts a restart of the server.
		_, err = ReserveUnusedPort(netip.MustParseAddrPort(reservation.Address).Port())
		require.ErrorIs(t, err, syscall.EADDRINUSE)
		_, err = net.Dial("tcp", reservation.Address)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)

		listener, err := net.Listen("tcp", reservation.Address)
		require.NoError(t, err)
		_, err = ReserveSavedAddress(reservation.Address)
		require.ErrorIs(t, err, syscall.EADDRINUSE)
		require.NoError(t, listener.Close())
	}
}

// Without the reservations, about 1 in 7,000 listeners would get each of the ports.
func TestKernelNeverAssignsAReservedPort(t *testing.T) {
	isReserved := map[string]bool{}
	for range 200 {
		reservation, err := ReserveUnusedPort(0)
		require.NoError(t, err)
		defer reservation.Release()
		isReserved[reservation.Address] = true
	}
	require.Len(t, isReserved, 200)
	for range 500 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		require.False(t, isReserved[listener.Addr().String()])
	}
}

func TestSavedAddressMustBeALoopbackPort(t *testing.T) {
	for _, address := range []string{"", "localhost:12000", "[::1]:12000"} {
		_, err := ReserveSavedAddress(address)
		require.ErrorContains(t, err, "127.0.0.1:PORT")
	}
}

// K1172: a node binds the same port for UDP, which the kernel may have assigned although the TCP port is reserved.
func TestReservedPortIsOutsideTheDefaultEphemeralRange(t *testing.T) {
	const lastEphemeralPort = 60_999
	reservation, err := ReserveAnyPort()
	require.NoError(t, err)
	defer reservation.Release()
	require.Greater(t, int(netip.MustParseAddrPort(reservation.Address).Port()), lastEphemeralPort)
}
