package connlimit

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// steerEvery is well under the time from a sender's first file to its second.
const steerEvery = 200 * time.Millisecond

// TrustedQueues returns the further listeners at which a port's trusted origins arrive. There is one on Linux.
// The port must be from Listen. Each is given to wrap.
func (r *Limiter) TrustedQueues(port net.Listener, wrap func(net.Listener) net.Listener) (queues []net.Listener, closeAll func()) {
	queue, err := share(port)
	if err != nil {
		slog.Warn("senders must share the kernel's queue of connections with viewers", "error", err)
		return nil, func() {}
	}
	steer(queue, nil)
	ctx, cancel := context.WithCancel(context.Background())
	var seen uint64
	go pace.Repeat(ctx, steerEvery, func() {
		var tags []uint32
		if tags, seen = r.steering.since(seen); tags != nil {
			steer(queue, tags)
		}
	})
	return []net.Listener{wrap(queue)}, func() { cancel(); _ = queue.Close() }
}

// share lets a port be shared only now that it is bound, so that a second process still finds it in use.
func share(port net.Listener) (net.Listener, error) {
	reuse := func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }
	if err := setOption(port, reuse); err != nil {
		return nil, err
	}
	config := listenConfig()
	config.Control = func(_, _ string, raw syscall.RawConn) error { return control(raw, reuse) }
	return config.Listen(context.Background(), "tcp", port.Addr().String())
}

func steer(queue net.Listener, tags []uint32) {
	program := steeringProgram(tags)
	if err := setOption(queue, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}); err != nil {
		slog.Warn("could not tell the kernel the senders' addresses", "error", err)
	}
}

// steeringProgram gives a SYN the index of its socket: 1 if its source has one of the tags, and otherwise 0.
func steeringProgram(tags []uint32) []unix.SockFilter {
	const (
		ipHeader                          = 1<<32 - 0x100000 // SKF_NET_OFF
		loadWord, ifEqual, skip, returnIt = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_JMP | unix.BPF_JA, unix.BPF_RET
	)
	program := []unix.SockFilter{
		{Code: unix.BPF_LDX | unix.BPF_IMM},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: ipHeader},
		{Code: unix.BPF_ALU | unix.BPF_RSH, K: 4},
		{Code: ifEqual, K: 4, Jt: 2},
		{Code: loadWord, K: ipHeader + 8}, // The first half of an IPv6 source's /64.
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: loadWord, K: ipHeader + 12}, // Its second half, or an IPv4 source.
		{Code: unix.BPF_ALU | unix.BPF_XOR | unix.BPF_X},
		{Code: unix.BPF_ALU | unix.BPF_AND, K: tagMask},
	}
	for some := range slices.Chunk(tags, math.MaxUint8) { // A branch reaches no further.
		for i, tag := range some {
			program = append(program, unix.SockFilter{Code: ifEqual, K: tag, Jt: uint8(len(some) - i)})
		}
		program = append(program, unix.SockFilter{Code: skip, K: 1}, unix.SockFilter{Code: returnIt, K: 1})
	}
	return append(program, unix.SockFilter{Code: returnIt})
}

func setOption(l net.Listener, set func(fd int) error) error {
	raw, err := l.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	return control(raw, set)
}

func control(raw syscall.RawConn, set func(fd int) error) (err error) {
	closed := raw.Control(func(fd uintptr) { err = set(int(fd)) })
	return cmp.Or(closed, err)
}
