package srt

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// ignoreNewCallers has the kernel drop the first packet of each handshake, or stop that. A caller sends it again every 250 ms.
func ignoreNewCallers(socket syscall.RawConn, ignore bool) error {
	if !ignore {
		return setOption(socket, unix.SO_DETACH_FILTER, 0)
	}
	const udpHeader, handshakePacket, induction = 8, 0x8000_0000, 1
	const load, jumpIfEqual, keepBytes = unix.BPF_LD | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_RET
	filter := []unix.SockFilter{
		{Code: load, K: udpHeader},
		{Code: jumpIfEqual, K: handshakePacket, Jf: 3},
		{Code: load, K: udpHeader + typeAt},
		{Code: jumpIfEqual, K: induction, Jf: 1},
		{Code: keepBytes, K: 0},
		{Code: keepBytes, K: 1 << 16},
	}
	return control(socket, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
	})
}

// connectTo has a socket receive from the relay alone. It can still send to anyone.
func connectTo(socket syscall.RawConn, relay net.Conn) error {
	to := relay.LocalAddr().(*net.UDPAddr)
	var address unix.Sockaddr = &unix.SockaddrInet6{Port: to.Port, Addr: [16]byte(to.IP.To16())}
	if ip := to.IP.To4(); ip != nil {
		address = &unix.SockaddrInet4{Port: to.Port, Addr: [4]byte(ip)}
	}
	return control(socket, func(fd int) error { return unix.Connect(fd, address) })
}
