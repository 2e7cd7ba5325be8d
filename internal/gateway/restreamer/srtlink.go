package restreamer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/datarhei/gosrt/packet"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/restream"
)

// This file is the sending half of SRT. A tenant chooses the receiver, so nothing that it sends is kept, or sets the size of anything.
// See journal/decisions/gateways/srt-sender.md.

const (
	headerBytes               = 16
	sequenceMask, messageMask = 1<<31 - 1, 1<<26 - 1
	// These are flags: of a control packet, of the start of a range in a loss report, of a whole message, and of a packet that is sent again.
	controlBit, rangeBit, wholeMessage, resentBit = 1 << 31, 1 << 31, 3 << 30, 1 << 26
	keyShift                                      = 27

	// mostUnacknowledged is 9 s at 20 Mbit/s. Beyond the first heldStep, they are charged to the budget, so many at a time.
	mostUnacknowledged, heldStep = 16384, 256
	// Two new packets pay for sending one again. A link starts with firstResends, and may save up for mostUnacknowledged.
	resendCost, firstResends = 2, 1024
	// A packet that was only overtaken is reported once. So the last keptResends are for those that are reported again.
	keptResends = 256
	// One report has at most resendBurst sent again, which fit a receiver's socket. It repeats the rest.
	resendBurst = 256
	// readsPerSecond is ten times what a receiver has to say. The kernel drops the rest.
	readsPerSecond = 2000
	keepaliveEvery = time.Second
	silenceLimit   = 5 * time.Second
	// A link is too slow if a third of the packets of a period of lossPeriod were lost: never acknowledged,
	// or reported missing and then acknowledged only when they were due to be played, which is how a receiver skips one.
	lossPeriod, lossShare = 10 * time.Second, 3
)

// An srtLink is one call to a receiver. It is safe for concurrent use.
type srtLink struct {
	socket       net.Conn
	id, peer     uint32
	began        time.Time
	latency      time.Duration
	payloadBytes int
	// Only the goroutine that reads uses these two.
	received [packetBytes]byte
	reads    *rate.Limiter

	mu sync.Mutex
	// keys is nil without a passphrase.
	keys *srtKeys
	// requests are repeated until they are answered.
	requests map[packet.CtrlSubType][]byte
	// first is the sequence number of unacknowledged[0], or else of the next packet.
	unacknowledged  []sentPacket
	first, messages uint32
	// memory, if set, has room for extra more than the first heldStep of them.
	memory                    *budget.Hold
	extra                     int
	roundTrip, leastRoundTrip time.Duration
	resendCredit              int
	// sent and lost count the packets since periodBegan.
	periodBegan time.Time
	sent, lost  int
}

type sentPacket struct {
	data []byte
	// resent is zero if it has not been.
	sent, resent time.Time
	reported     bool
}

// A controlPacket's body is good until the next read.
type controlPacket struct {
	kind    packet.CtrlType
	subtype packet.CtrlSubType
	info    uint32
	body    []byte
}

func newSRTLink(socket net.Conn, latency time.Duration) *srtLink {
	return &srtLink{
		socket: socket, id: 1 + rand.Uint32N(1<<30-1), began: time.Now(), periodBegan: time.Now(), latency: latency,
		reads: rate.NewLimiter(readsPerSecond, readsPerSecond), requests: map[packet.CtrlSubType][]byte{}, resendCredit: resendCost * firstResends,
	}
}

func (l *srtLink) newPacket(first, second uint32, body []byte) []byte {
	data := make([]byte, 0, headerBytes+len(body))
	for _, word := range []uint32{first, second, uint32(time.Since(l.began).Microseconds()), l.peer} {
		data = binary.BigEndian.AppendUint32(data, word)
	}
	return append(data, body...)
}

func (l *srtLink) control(kind packet.CtrlType, subtype packet.CtrlSubType, info uint32, body []byte) {
	if body == nil {
		body = make([]byte, 4) // libsrt pads an empty one, and expects the same.
	}
	_, _ = l.socket.Write(l.newPacket(controlBit|uint32(kind)<<16|uint32(subtype), info, body)) // Any packet may be lost.
}

// send returns restream.TooSlow in place of the back pressure that SRT lacks.
func (l *srtLink) send(data []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for payload := range slices.Chunk(data, l.payloadBytes) {
		l.giveUp(now)
		sequence := (l.first + uint32(len(l.unacknowledged))) & sequenceMask
		l.messages = l.messages%messageMask + 1
		p := l.newPacket(sequence, wholeMessage|l.messages, payload)
		if l.keys != nil {
			key, announcement := l.keys.encrypt(p[headerBytes:], sequence)
			if setFlags(p, key.Val()<<keyShift); announcement != nil {
				l.requests[packet.EXTTYPE_KMREQ] = announcement
				l.sendRequests()
			}
		}
		l.unacknowledged = append(l.unacknowledged, sentPacket{data: p, sent: now})
		l.sent, l.resendCredit = l.sent+1, min(l.resendCredit+1, resendCost*mostUnacknowledged)
		if _, err := l.socket.Write(p); err != nil {
			return err
		}
	}
	if now.Sub(l.periodBegan) >= lossPeriod {
		if l.lost*lossShare > l.sent {
			return restream.TooSlow
		}
		l.periodBegan, l.sent, l.lost = now, 0, 0
	}
	return nil
}

func setFlags(data []byte, flags uint32) {
	binary.BigEndian.PutUint32(data[4:], binary.BigEndian.Uint32(data[4:])|flags)
}

// giveUp makes room for a packet, and forgets those that would come too late to be played.
func (l *srtLink) giveUp(now time.Time) {
	if extra := min(len(l.unacknowledged), mostUnacknowledged-1) / heldStep * heldStep; extra != l.extra && (l.memory == nil || l.memory.Resize(extra*packetBytes) == nil) {
		l.extra = extra
	}
	for len(l.unacknowledged) >= heldStep+l.extra || len(l.unacknowledged) > 0 && now.Sub(l.unacknowledged[0].sent) > l.latency+time.Second {
		l.lost++
		l.forget(1)
	}
}

// acknowledge takes the number of the first packet that the receiver still waits for.
func (l *srtLink) acknowledge(sequence uint32) {
	packets, due := min(max(l.indexOf(sequence), 0), len(l.unacknowledged)), time.Now().Add(-l.latency-l.leastRoundTrip*3/4)
	for _, p := range l.unacknowledged[:packets] {
		if p.reported && p.sent.Before(due) {
			l.lost++
		}
	}
	l.forget(packets)
}

func (l *srtLink) forget(packets int) {
	clear(l.unacknowledged[:packets])
	l.unacknowledged, l.first = l.unacknowledged[packets:], (l.first+uint32(packets))&sequenceMask
}

// indexOf returns a packet's place among the unacknowledged. It is negative for an earlier one.
func (l *srtLink) indexOf(sequence uint32) int { return int(int32((sequence-l.first)<<1) >> 1) }

func (l *srtLink) sendRequests() {
	for subtype, body := range l.requests {
		l.control(packet.CTRLTYPE_USER, subtype, 0, body)
	}
}

// read returns the next control packet for this link. A receiver has no data to send.
func (l *srtLink) read(deadline time.Time) (controlPacket, error) {
	if err := l.socket.SetReadDeadline(deadline); err != nil {
		return controlPacket{}, err
	}
	for {
		_ = l.reads.Wait(context.Background()) // It takes a millisecond at most.
		n, err := l.socket.Read(l.received[:])
		if err != nil {
			return controlPacket{}, err
		}
		word := func(i int) uint32 { return binary.BigEndian.Uint32(l.received[4*i:]) }
		c := controlPacket{kind: packet.CtrlType(word(0) &^ controlBit >> 16), subtype: packet.CtrlSubType(word(0)), info: word(1)}
		if n >= headerBytes && word(0)&controlBit != 0 && (word(3) == l.id || word(3) == 0 && c.kind == packet.CTRLTYPE_HANDSHAKE) {
			c.body = l.received[headerBytes:n]
			return c, nil
		}
	}
}

// listen returns when the receiver hangs up or falls silent, or the link is closed.
func (l *srtLink) listen() {
	for heard, due := time.Now(), time.Now(); time.Since(heard) < silenceLimit; {
		if !time.Now().Before(due) {
			l.keepAlive()
			due = time.Now().Add(keepaliveEvery)
		}
		switch c, err := l.read(due); {
		case errors.Is(err, os.ErrDeadlineExceeded):
		case err != nil, c.kind == packet.CTRLTYPE_SHUTDOWN:
			return
		default:
			heard = time.Now()
			l.take(c)
		}
	}
}

func (l *srtLink) keepAlive() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sendRequests()
	l.control(packet.CTRLTYPE_KEEPALIVE, 0, 0, nil)
}

func (l *srtLink) take(c controlPacket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case c.kind == packet.CTRLTYPE_ACK && len(c.body) >= 4:
		l.acknowledge(binary.BigEndian.Uint32(c.body))
		if len(c.body) >= 8 { // A light one has no more, and gets no answer.
			l.roundTrip = time.Duration(binary.BigEndian.Uint32(c.body[4:])) * time.Microsecond
			l.leastRoundTrip = min(cmp.Or(l.leastRoundTrip, l.roundTrip), l.roundTrip)
			l.control(packet.CTRLTYPE_ACKACK, 0, c.info, nil)
		}
	case c.kind == packet.CTRLTYPE_NAK:
		l.resend(c.body)
	case c.kind == packet.CTRLTYPE_USER && c.subtype == packet.EXTTYPE_HSRSP:
		delete(l.requests, packet.EXTTYPE_HSREQ)
	case c.kind == packet.CTRLTYPE_USER && c.subtype == packet.EXTTYPE_KMRSP:
		delete(l.requests, packet.EXTTYPE_KMREQ)
	}
}

// resend takes a loss report: numbers and ranges, in order. It looks at no packet twice, whatever they are.
func (l *srtLink) resend(report []byte) {
	now, burst := time.Now(), 0
	for next := 0; len(report) >= 4; report = report[4:] {
		from := binary.BigEndian.Uint32(report)
		if from&rangeBit != 0 && len(report) >= 8 {
			report = report[4:]
		}
		last := min(l.indexOf(binary.BigEndian.Uint32(report)), len(l.unacknowledged)-1)
		for next = max(next, l.indexOf(from)); next <= last; next++ {
			p, needed := &l.unacknowledged[next], resendCost
			if !p.reported {
				p.reported, needed = true, resendCost*keptResends
			}
			if l.resendCredit >= needed && burst < resendBurst && now.Sub(p.resent) >= min(l.roundTrip, l.latency/4) {
				setFlags(p.data, resentBit)
				p.resent, l.resendCredit, burst = now, l.resendCredit-resendCost, burst+1
				_, _ = l.socket.Write(p.data) // The receiver asks again.
			}
		}
	}
}

func (l *srtLink) close() {
	l.control(packet.CTRLTYPE_SHUTDOWN, 0, 0, nil)
	_ = l.socket.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.forget(len(l.unacknowledged)); l.memory != nil {
		l.memory.Release()
		l.extra = 0
	}
}
