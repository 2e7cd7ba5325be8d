package srt

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"net"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	gosrt "github.com/datarhei/gosrt"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// gosrt sends the last reply of a handshake once, and ignores a caller who asks again. This file sends it again, from the copy that gosrt logs.

// replies has those of the callers that have been accepted, and have sent no frame yet.
type replies struct {
	socket syscall.RawConn
	// open counts what is in byCaller, so that other handshakes cost nothing.
	open     atomic.Int64
	byCaller sync.Map // of *reply, by the caller's socket id
}

type reply struct {
	to     *net.UDPAddr
	from   atomic.Value // of net.Addr
	packet atomic.Pointer[[]byte]
}

// expect comes before a request is accepted. forget may be called more than once.
func (r *replies) expect(request gosrt.ConnRequest) (_ *reply, forget func()) {
	to, _ := request.RemoteAddr().(*net.UDPAddr)
	answer := &reply{to: to}
	r.open.Add(1)
	r.byCaller.Store(request.PeerSocketId(), answer)
	return answer, sync.OnceFunc(func() {
		r.byCaller.CompareAndDelete(request.PeerSocketId(), answer)
		r.open.Add(-1)
	})
}

// These are offsets in a handshake packet.
const destinationAt, typeAt, senderAt = 12, 36, 40

var dumpLine = regexp.MustCompile(`(?m)^[0-9a-f]{8}  ([0-9a-f ]+)\|`)

// find takes the dump of a packet. If that concludes a handshake, it returns the reply of the caller whose id is at the offset.
func (r *replies) find(dump func() string, at int) (_ *reply, packet []byte) {
	if r.open.Load() == 0 {
		return nil, nil
	}
	for _, line := range dumpLine.FindAllStringSubmatch(dump(), -1) {
		packet, _ = hex.AppendDecode(packet, []byte(strings.ReplaceAll(line[1], " ", "")))
	}
	const conclusion = 0xffffffff
	if len(packet) < senderAt+4 || binary.BigEndian.Uint32(packet[typeAt:]) != conclusion {
		return nil, nil
	}
	found, _ := r.byCaller.Load(binary.BigEndian.Uint32(packet[at:]))
	answer, _ := found.(*reply)
	return answer, packet
}

func (r *replies) keep(sent func() string) {
	if answer, packet := r.find(sent, destinationAt); answer != nil {
		answer.packet.CompareAndSwap(nil, &packet)
	}
}

func (r *replies) repeat(received func() string) {
	answer, _ := r.find(received, senderAt)
	if answer == nil {
		return
	}
	if from, ok := answer.from.Load().(*net.UDPAddr); ok && answer.packet.Load() != nil {
		_ = r.send(*answer.packet.Load(), from.IP, answer.to) // The caller asks once more.
	}
}

// send names its source, since a machine may have several addresses.
func (r *replies) send(packet []byte, from net.IP, to *net.UDPAddr) error {
	var twin int
	var refusal error
	if err := errors.Join(r.socket.Control(func(fd uintptr) {
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		if twin, refusal = syscall.Dup(int(fd)); refusal == nil {
			syscall.CloseOnExec(twin)
		}
	}), refusal); err != nil {
		return err
	}
	file := os.NewFile(uintptr(twin), "srt")
	defer file.Close()
	conn, err := net.FilePacketConn(file)
	if err != nil {
		return err
	}
	defer conn.Close()
	source := (&ipv6.ControlMessage{Src: from}).Marshal()
	if from.To4() != nil {
		source = (&ipv4.ControlMessage{Src: from}).Marshal()
	}
	_, _, err = conn.(*net.UDPConn).WriteMsgUDP(packet, source, to)
	return err
}
