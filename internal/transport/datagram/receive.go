package datagram

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// receiveSlotCount packets are received by one system call. A batch of the journal without GRO is about that many.
	receiveSlotCount = 16
	// maxReceiveBatchLength is about what the sockets of one session hold.
	maxReceiveBatchLength = 2048
	maxReceiveBufferSize  = 8 * maxPacketSize
)

// receiveBatch holds datagrams that were received together.
type receiveBatch struct {
	buffer    []byte
	datagrams []receivedDatagram
}

type receivedDatagram struct {
	data   []byte
	source netip.AddrPort
}

func (b *receiveBatch) hasRoom() bool { return len(b.datagrams) < maxReceiveBatchLength }

// addPacket copies a datagram, or a GSO batch of datagrams with datagramSize.
func (b *receiveBatch) addPacket(packet []byte, datagramSize int, source netip.AddrPort) {
	if cap(b.buffer)-len(b.buffer) < len(packet) {
		b.buffer = make([]byte, 0, min(2*cap(b.buffer)+len(packet), maxReceiveBufferSize))
	}
	b.buffer = append(b.buffer, packet...)
	for data := range slices.Chunk(b.buffer[len(b.buffer)-len(packet):], max(datagramSize, 1)) {
		b.datagrams = append(b.datagrams, receivedDatagram{data, source})
	}
}

func (b *receiveBatch) removeDatagrams() {
	clear(b.datagrams)
	b.buffer, b.datagrams = b.buffer[:0], b.datagrams[:0]
}

// packetReceiver holds the arguments of recvmmsg.
type packetReceiver struct {
	// headers are struct mmsghdr.
	headers [receiveSlotCount]struct {
		unix.Msghdr
		size uint32
	}
	slots [receiveSlotCount]struct {
		vector  unix.Iovec
		control [32]byte
		source  socketAddress
		packet  []byte
	}
}

// getPacketReceiver is for the event loop's goroutine.
var getPacketReceiver = sync.OnceValue(func() *packetReceiver {
	r := new(packetReceiver)
	for index := range r.slots {
		slot := &r.slots[index]
		slot.packet = make([]byte, maxPacketSize)
		slot.vector = unix.Iovec{Base: &slot.packet[0], Len: maxPacketSize}
		r.resetHeader(index)
	}
	return r
})

func (r *packetReceiver) resetHeader(index int) {
	slot := &r.slots[index]
	r.headers[index].Msghdr = unix.Msghdr{Name: &slot.source[0], Namelen: uint32(len(slot.source)), Iov: &slot.vector, Iovlen: 1, Control: &slot.control[0]}
	r.headers[index].SetControllen(len(slot.control))
}

// receivePackets adds some of the packets that wait in a socket to batch.
func (r *packetReceiver) receivePackets(descriptor int, batch *receiveBatch) {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&r.headers)), receiveSlotCount, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return
	}
	for index := range int(count) {
		header, slot := &r.headers[index], &r.slots[index]
		datagramSize := header.size
		if header.Controllen > 0 { // UDP_GRO is the only control message that is enabled.
			datagramSize = binary.NativeEndian.Uint32(slot.control[unix.CmsgLen(0):])
		}
		batch.addPacket(slot.packet[:header.size], int(datagramSize), decodeSocketAddress(&slot.source))
		r.resetHeader(index)
	}
}
