package network

import (
	"encoding/binary"
	"errors"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These are from linux/netfilter/nfnetlink_queue.h.
const (
	msgPacket, msgVerdict, msgConfig = 0, 1, 2

	attrPacketHeader, attrVerdictHeader, attrMark, attrPayload = 1, 2, 3, 10

	configCommand, configParams, configMaxLen, configMask, configFlags = 1, 2, 3, 4, 5

	commandBind, copyPacket, flagGSO = 1, 2, 4

	verdictDrop, verdictAccept = 0, 1
)

const (
	// headerBytes is an IPv4 header and two ports: all that is copied of a packet.
	headerBytes = 24
	// The socket is full of unread packets long before the kernel holds maxHeld. Only that is reported.
	maxHeld, socketBytes = 1 << 24, 64 << 20
	// preambleBytes is the netlink and netfilter headers of a message.
	preambleBytes = unix.SizeofNlMsghdr + 4
)

var native, wire = binary.NativeEndian, binary.BigEndian

// A queue is one of the kernel's netfilter queues. It sends verdicts in batches and allocates nothing,
// since the library for this fell behind at 35,000 packets a second.
type queue struct {
	fd      int
	number  uint16
	in, out []byte
}

func openQueue(number uint16) (*queue, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_NETFILTER)
	if err != nil {
		return nil, err
	}
	q := &queue{fd: fd, number: number, in: make([]byte, 4096)}
	q.add(msgConfig,
		attribute{configCommand, []byte{commandBind, 0, 0, 0}},
		attribute{configParams, append(wire.AppendUint32(nil, headerBytes), copyPacket)},
		attribute{configMaxLen, wire.AppendUint32(nil, maxHeld)},
		attribute{configMask, wire.AppendUint32(nil, flagGSO)},
		attribute{configFlags, wire.AppendUint32(nil, flagGSO)})
	if err = errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBytes), q.flush()); err == nil {
		_, _, err = q.next() // A refusal is there by now.
	}
	if err != nil {
		return nil, errors.Join(err, q.close())
	}
	return q, nil
}

func (q *queue) close() error { return unix.Close(q.fd) }

type attribute struct {
	kind  uint16
	value []byte
}

func aligned(n int) int { return (n + 3) &^ 3 }

// add appends a message to the next batch.
func (q *queue) add(kind uint16, attributes ...attribute) {
	start := len(q.out)
	q.out = append(q.out, make([]byte, preambleBytes)...)
	for _, a := range attributes {
		q.out = native.AppendUint16(native.AppendUint16(q.out, uint16(unix.SizeofNlAttr+len(a.value))), a.kind)
		q.out = append(append(q.out, a.value...), make([]byte, aligned(len(a.value))-len(a.value))...)
	}
	message := q.out[start:]
	native.PutUint32(message, uint32(len(message)))
	native.PutUint16(message[4:], unix.NFNL_SUBSYS_QUEUE<<8|kind)
	native.PutUint16(message[6:], unix.NLM_F_REQUEST)
	wire.PutUint16(message[unix.SizeofNlMsghdr+2:], q.number)
}

// decide adds a packet's fate to the next batch.
func (q *queue) decide(id uint32, dropped bool) {
	header := [8]byte{3: verdictAccept}
	if wire.PutUint32(header[4:], id); dropped {
		header[3] = verdictDrop
	}
	q.add(msgVerdict, attribute{attrVerdictHeader, header[:]})
}

// flush returns once the kernel has delivered the batch's packets.
func (q *queue) flush() error {
	_, err := unix.Write(q.fd, q.out)
	q.out = q.out[:0]
	return err
}

// next returns a packet that the kernel holds, or false if there is no new one.
func (q *queue) next() (h held, ok bool, err error) {
	n, err := unix.Read(q.fd, q.in)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return h, false, nil
	case err != nil:
		return h, false, err
	case native.Uint16(q.in[4:]) != unix.NFNL_SUBSYS_QUEUE<<8|msgPacket:
		return h, false, syscall.Errno(-int32(native.Uint32(q.in[unix.SizeofNlMsghdr:])))
	}
	for rest := q.in[preambleBytes:n]; len(rest) >= unix.SizeofNlAttr; {
		length := int(native.Uint16(rest))
		switch value := rest[unix.SizeofNlAttr:length]; native.Uint16(rest[2:]) {
		case attrPacketHeader:
			h.id = wire.Uint32(value)
		case attrMark:
			h.mark = wire.Uint32(value)
		case attrPayload:
			h.bytes, h.source, h.destination = int(wire.Uint16(value[2:])), wire.Uint16(value[20:]), wire.Uint16(value[22:])
		}
		rest = rest[min(aligned(length), len(rest)):]
	}
	return h, true, nil
}

// takeThread gives the goroutine a thread that runs ahead of the nodes, as a kernel's own handling of packets does.
// The thread ends with the goroutine.
func takeThread() {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20) // Without it, more packets are counted as late.
}

// nap is finer than time.Sleep, which can overshoot by a millisecond.
func nap(d time.Duration) {
	span := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&span, nil) // A signal only cuts it short.
}
