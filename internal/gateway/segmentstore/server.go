package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

const (
	// While a copy arrives, the sender hears of it this often, and so can tell a slow link from a dead one.
	heartbeatInterval = 50 * time.Millisecond
	heartbeatBytes    = 32 << 10
)

// Protocol answers other gateways, and recorders, on the link port.
func (s *Store) Protocol() transport.Protocol {
	return transport.Protocol{Family: protocol, Limits: limits, Serve: s.serve}
}

func (s *Store) serve(_ context.Context, conn *transport.Conn) error {
	peer := conn.Peer()
	if peer.Role != proof.RoleGateway && peer.Role != proof.RoleRecorder {
		return errors.New("only a gateway or a recorder may use the store")
	}
	err := conn.Send(kindGreeting, &greeting{s.cfg.Self, s.incarnation, s.offered()})
	for err == nil {
		var frame transport.Frame
		if frame, err = conn.Next(); err == nil {
			err = s.respond(conn, frame)
		}
	}
	return err
}

func (s *Store) respond(conn *transport.Conn, frame transport.Frame) error {
	var gateway string // A recorder may only fetch, and takes no copies.
	if peer := conn.Peer(); peer.Role == proof.RoleGateway {
		gateway = peer.Name
	}
	switch frame.Kind {
	case kindPing:
		return s.reply(conn, true)
	case kindFetch:
		var m fetchRequest
		if err := frame.Decode(&m); err != nil {
			return err
		}
		if seg := s.cache.find(m.channel, m.hash, gateway); seg != nil {
			return s.reply(conn, true, seg.blobs[seg.blob(m.hash)].Data)
		}
		return s.reply(conn, false)
	case kindCopy:
		if gateway == "" {
			return errors.New("only a gateway may leave a copy")
		}
		ok, err := s.takeCopy(conn, frame)
		if err != nil {
			return err
		}
		return s.reply(conn, ok)
	}
	return s.reply(conn, false) // A request of a later version.
}

func (s *Store) reply(conn *transport.Conn, ok bool, payload ...[]byte) error {
	kind := kindNo
	if ok {
		kind = kindYes
	}
	return conn.Send(kind, new(s.offered()), payload...)
}

// takeCopy does not hash the blobs: the sender is a gateway, which did, and TLS protects them on the way.
func (s *Store) takeCopy(conn *transport.Conn, frame transport.Frame) (taken bool, err error) {
	var m copyRequest
	if err := frame.Decode(&m); err != nil {
		return false, err
	}
	total := 0
	for _, b := range m.blobs {
		total += int(b.bytes)
	}
	if total != frame.PayloadBytes {
		return false, fmt.Errorf("a copy of %d bytes came with a payload of %d", total, frame.PayloadBytes)
	}
	// Copies arrive from all peers at once, so each takes its room before it is read.
	defer s.Release(int64(total))
	if s.reserved.Add(int64(total)); s.offered().spare() <= 0 {
		return false, nil
	}
	seg := &segment{
		id: m.id, channel: m.channel, position: m.position, until: m.until, lingerUntil: m.lingerUntil,
		blobs: make([]Blob, len(m.blobs)), custody: custody{partner: m.partner},
	}
	if seg.partner == s.incarnation {
		seg.partner = 0
	}
	if s.cfg.Receiving != nil {
		end := s.cfg.Receiving(total)
		defer func() { end(err == nil) }()
	}
	// A frozen peer would keep the room, and its copy would pass for a sign of a full link.
	stalled := time.AfterFunc(hangUpAfter, conn.Close)
	defer stalled.Stop()
	lastHeartbeat := time.Now()
	for i, b := range m.blobs {
		seg.blobs[i] = Blob{b.hash, make([]byte, b.bytes)}
		for part := range slices.Chunk(seg.blobs[i].Data, heartbeatBytes) {
			if err := conn.ReadPayload(part); err != nil {
				return false, err
			}
			if time.Since(lastHeartbeat) > heartbeatInterval {
				lastHeartbeat = time.Now()
				stalled.Reset(hangUpAfter)
				_ = conn.Send(kindHeartbeat, nil) // A closed link fails the next read.
			}
		}
	}
	// A drain that began meanwhile may have missed this copy, so the sender must not count on it.
	return s.cache.hold(seg) && !s.draining.Load(), nil
}
