package datagram

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzSocketAddressSurvivesItsEncoding(f *testing.F) {
	f.Add([]byte{192, 0, 2, 1}, uint16(7460))
	f.Add(netip.MustParseAddr("2001:db8::1").AsSlice(), uint16(1))
	f.Fuzz(func(t *testing.T, encodedIP []byte, port uint16) {
		ip, isValid := netip.AddrFromSlice(encodedIP)
		if !isValid {
			return
		}
		encoded := encodeSocketAddress(netip.AddrPortFrom(ip, port))
		require.Equal(t, netip.AddrPortFrom(ip.Unmap(), port), decodeSocketAddress(&encoded))
	})
}
