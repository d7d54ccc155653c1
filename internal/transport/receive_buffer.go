package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// receiveBufferSize matches Linux's default limit on a send buffer.
const receiveBufferSize = 4 << 20

// GrowReceiveBuffer is a Control function for net.Dialer and net.ListenConfig.
//
// Linux starts a receive buffer at 128 KiB and grows it once per round trip, so a
// new connection between regions lags for seconds. SO_RCVBUF would be capped by
// net.core.rmem_max and would end that growth. Raising SO_RCVLOWAT has neither
// drawback, and the buffer keeps its size when the option is reset. The size is a
// limit, not an allocation. See journal/packet-loss.md.
func GrowReceiveBuffer(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		for _, size := range [...]int{receiveBufferSize, 1} {
			err = errors.Join(err, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, size))
		}
	})
	return errors.Join(controlErr, err)
}
