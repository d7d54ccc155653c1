package packetnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	// A frame of the ring has room for the kernel's header and a packet of mtu bytes.
	frameSize = 2 << 10
	blockSize = 32 << 10
	// frameCount packets can wait for the path's thread. That is 10 Gbit/s for maxWaitTime.
	frameCount = 8192
)

// captureRing receives the packets that a device transmits, each with the time of its transmission.
// The kernel copies them into shared memory, so their arrival wakes no thread and needs no system call.
type captureRing struct {
	descriptor int
	frames     []byte
	nextFrame  int
	// No unread packet was sent before earliestTime. That bounds the effect of a step of the wall clock, which the kernel's timestamps use.
	earliestTime time.Time
}

func openCaptureRing(deviceIndex int) (*captureRing, error) {
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a packet socket: %w", err)
	}
	layout := &unix.TpacketReq{Block_size: blockSize, Block_nr: frameCount * frameSize / blockSize, Frame_size: frameSize, Frame_nr: frameCount}
	allProtocols := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	configurationError := errors.Join(
		attachOutgoingFilter(descriptor),
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2),
		unix.SetsockoptTpacketReq(descriptor, unix.SOL_PACKET, unix.PACKET_RX_RING, layout),
		unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: deviceIndex}))
	if configurationError != nil {
		return nil, errors.Join(fmt.Errorf("configure a packet socket: %w", configurationError), unix.Close(descriptor))
	}
	frames, err := unix.Mmap(descriptor, 0, frameCount*frameSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map the ring of a packet socket: %w", err), unix.Close(descriptor))
	}
	return &captureRing{descriptor: descriptor, frames: frames, earliestTime: time.Now()}, nil
}

// attachOutgoingFilter excludes the packets that the path itself writes to the device.
func attachOutgoingFilter(descriptor int) error {
	instructions, err := bpf.Assemble([]bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.PACKET_OUTGOING, SkipFalse: 1},
		bpf.RetConstant{Val: mtu},
		bpf.RetConstant{Val: 0},
	})
	if err != nil {
		return err
	}
	program := &unix.SockFprog{Len: uint16(len(instructions)), Filter: (*unix.SockFilter)(unsafe.Pointer(&instructions[0]))}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
}

// readPackets passes up to frameCount captured packets to handlePacket, which must not retain them.
func (r *captureRing) readPackets(handlePacket func(packet []byte, sentAt time.Time)) {
	for range frameCount {
		frame := r.frames[r.nextFrame*frameSize:][:frameSize]
		header, checkedAt := (*unix.Tpacket2Hdr)(unsafe.Pointer(&frame[0])), time.Now()
		if atomic.LoadUint32(&header.Status)&unix.TP_STATUS_USER == 0 {
			r.earliestTime = checkedAt
			return
		}
		now := time.Now()
		age := max(now.Sub(time.Unix(int64(header.Sec), int64(header.Nsec))), 0)
		r.earliestTime = now.Add(-min(age, now.Sub(r.earliestTime)))
		handlePacket(frame[header.Net:][:header.Snaplen], r.earliestTime)
		atomic.StoreUint32(&header.Status, unix.TP_STATUS_KERNEL)
		r.nextFrame = (r.nextFrame + 1) % frameCount
	}
}

// takeDropCount returns the number of packets that found the ring full since the previous call.
func (r *captureRing) takeDropCount() (int64, error) {
	statistics, err := unix.GetsockoptTpacketStats(r.descriptor, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err != nil {
		return 0, err
	}
	return int64(statistics.Drops), nil
}

func (r *captureRing) closeRing() error {
	return errors.Join(unix.Munmap(r.frames), unix.Close(r.descriptor))
}
