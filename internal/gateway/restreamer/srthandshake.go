package restreamer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/restream"
)

// This file makes an SRT call: an induction, which fetches a cookie, and then a conclusion.

const (
	defaultLatency = 200 * time.Millisecond
	// A handshake is sent again after repeatAfter, and a receiver has callLimit to finish both.
	repeatAfter, callLimit = 250 * time.Millisecond, 3 * time.Second
	// packetBytes is the most that a packet has on the wire. Of those, wireHeaderBytes are IP's, UDP's and SRT's.
	packetBytes, wireHeaderBytes = 1500, 44
	srtVersion, oldSRTVersion    = 0x010401, 0x010203
	flowWindow                   = 25600
)

// callSRT returns a link on a socket that is connected to a receiver. Its errors are restream.Causes. It must run in crash.Contain.
func callSRT(ctx context.Context, socket net.Conn, target restream.Target) (*srtLink, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	l := newSRTLink(socket, cmp.Or(target.Latency, defaultLatency))
	call := &packet.CIFHandshake{
		IsRequest: true, Version: 4, HandshakeType: packet.HSTYPE_INDUCTION, SRTSocketId: l.id, MaxTransmissionUnitSize: packetBytes,
		MaxFlowWindowSize: flowWindow, InitialPacketSequenceNumber: circular.New(rand.Uint32()&sequenceMask, sequenceMask),
	}
	call.PeerIP.FromNetAddr(socket.RemoteAddr())
	answer, err := l.exchange(ctx, call)
	if err != nil {
		return nil, err
	}
	delay := uint16(l.latency.Milliseconds())
	call.Version, call.HandshakeType, call.SynCookie = min(max(answer.Version, 4), 5), packet.HSTYPE_CONCLUSION, answer.SynCookie
	call.SRTHS = &packet.CIFHandshakeExtension{
		SRTVersion: srtVersion, RecvTSBPDDelay: delay, SendTSBPDDelay: delay,
		SRTFlags: packet.CIFHandshakeExtensionFlags{TSBPDSND: true, TSBPDRCV: call.Version == 5, CRYPT: true, TLPKTDROP: true, PERIODICNAK: call.Version == 5, REXMITFLG: true},
	}
	if target.Passphrase != "" {
		l.keys = newSRTKeys(target.Passphrase, answer.EncryptionField)
		call.SRTKM = l.keys.wrapped(packet.EvenKeyEncrypted)
	}
	if call.Version == 5 {
		call.HasHS, call.HasKM, call.HasSID, call.StreamId = true, l.keys != nil, true, target.StreamID
	} else { // Before SRT 1.3, these follow the handshake.
		call.SRTHS.SRTVersion, call.SRTHS.RecvTSBPDDelay = oldSRTVersion, 0
		if l.requests[packet.EXTTYPE_HSREQ] = encode(call.SRTHS); l.keys != nil {
			l.requests[packet.EXTTYPE_KMREQ] = encode(call.SRTKM)
		}
	}
	if answer, err = l.exchange(ctx, call); err != nil {
		return nil, err
	}
	l.peer, l.first = answer.SRTSocketId, answer.InitialPacketSequenceNumber.Val()
	l.payloadBytes = min(payloadBytes, (int(answer.MaxTransmissionUnitSize)-wireHeaderBytes)/mpegts.PacketBytes*mpegts.PacketBytes)
	if l.payloadBytes <= 0 || call.HasKM && !answer.HasKM || call.HasHS && (!answer.HasHS || answer.SRTHS.SRTFlags.STREAM) {
		l.close()
		return nil, restream.Refused
	}
	if answer.HasHS { // The longer of the two holds.
		l.latency = max(l.latency, time.Duration(answer.SRTHS.RecvTSBPDDelay)*time.Millisecond)
	}
	return l, nil
}

// exchange sends a handshake until the receiver answers with one of its type, or rejects it.
func (l *srtLink) exchange(ctx context.Context, call *packet.CIFHandshake) (*packet.CIFHandshake, error) {
	for due := time.Now(); ctx.Err() == nil; {
		if !time.Now().Before(due) {
			l.control(packet.CTRLTYPE_HANDSHAKE, 0, 0, encode(call))
			due = time.Now().Add(repeatAfter)
		}
		c, err := l.read(due)
		if errors.Is(err, os.ErrDeadlineExceeded) || err == nil && c.kind != packet.CTRLTYPE_HANDSHAKE {
			continue
		} else if err != nil {
			break
		}
		answer := new(packet.CIFHandshake)
		if answer.Unmarshal(c.body) != nil || answer.HandshakeType.IsRejection() {
			return nil, restream.Refused
		} else if answer.HandshakeType == call.HandshakeType {
			return answer, nil
		}
	}
	return nil, restream.Unreachable
}

func encode(body packet.CIF) []byte {
	var b bytes.Buffer
	_ = body.Marshal(&b) // It fails only without a writer.
	return b.Bytes()
}
