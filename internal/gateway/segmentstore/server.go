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
	early := &unfinished{cache: &s.cache}
	defer early.freeOlder(0)
	if peer.Role == proof.RoleGateway {
		s.served.Store(conn, early)
		defer s.served.Delete(conn)
	}
	err := conn.Send(kindGreeting, &greeting{s.cfg.Self, s.incarnation, s.offered(), s.cfg.Location})
	for err == nil {
		var frame transport.Frame
		if frame, err = conn.Next(); err == nil {
			err = s.respond(conn, frame, early)
		}
	}
	return err
}

func (s *Store) respond(conn *transport.Conn, frame transport.Frame, early *unfinished) error {
	var gateway string // A recorder may only fetch, and takes no copies.
	if peer := conn.Peer(); peer.Role == proof.RoleGateway {
		gateway = peer.Name
	}
	switch frame.Kind {
	case kindPing:
		if err := s.pingNamed(frame); err != nil {
			return err
		}
		return s.reply(conn, true)
	case kindLinkFull:
		s.spare(gateway)
		return s.reply(conn, true)
	case kindFetch:
		var m fetchRequest
		if err := frame.Decode(&m); err != nil {
			return err
		}
		seg := s.cache.find(m.channel, m.hash, gateway)
		if seg == nil && gateway == "" {
			seg = s.cache.findKept(m.channel, m.hash)
		}
		if seg != nil {
			return s.reply(conn, true, seg.pieces(m.hash)...)
		}
		return s.reply(conn, false)
	case kindCopy, kindCopyRest, kindEarly:
		if gateway == "" {
			return errors.New("only a gateway may leave a copy")
		}
		take := s.takeCopy
		if frame.Kind == kindEarly {
			take = s.takeEarly
		}
		ok, err := take(conn, frame, early)
		if err != nil {
			return err
		}
		return s.reply(conn, ok)
	case kindDropEarly:
		var m earlyBytes
		if err := frame.Decode(&m); err != nil {
			return err
		}
		early.free(early.remove(m.id))
		return s.reply(conn, true)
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

// takeCopy does not hash the blobs: the sender is a gateway, which did, and compared them with the early bytes. TLS protects them on the way.
func (s *Store) takeCopy(conn *transport.Conn, frame transport.Frame, early *unfinished) (taken bool, err error) {
	var m restRequest
	if frame.Kind == kindCopyRest {
		err = frame.Decode(&m)
	} else {
		err = frame.Decode(&m.copyRequest)
	}
	if err != nil {
		return false, err
	}
	var begun *unfinishedCopy
	if frame.Kind == kindCopyRest {
		begun = early.remove(m.earlyID)
		defer early.free(begun)
	}
	total := 0
	for _, b := range m.blobs {
		total += int(b.dataBytes) + int(b.suffixBytes)
	}
	if total != frame.PayloadBytes {
		return false, fmt.Errorf("a copy of %d bytes came with a payload of %d", total, frame.PayloadBytes)
	}
	// Copies arrive from all peers at once, so each takes its room before it is read.
	defer s.Release(int64(total))
	s.reserved.Add(int64(total))
	if s.offered().spare() <= 0 {
		return false, nil
	}
	seg := &segment{
		id: m.id, channel: m.channel, position: m.position, until: m.until, lingerUntil: m.lingerUntil,
		part: m.part, blobs: make([]Blob, len(m.blobs)), custody: custody{partner: m.partner},
	}
	if seg.partner == s.incarnation {
		seg.partner = 0
	}
	end := s.cfg.Receiving(total)
	whole, err := s.readBlobs(conn, &m.copyRequest, seg)
	if end(err == nil); !whole || !begun.complete(seg, m.starts) {
		return false, err
	}
	early.free(begun) // Its room passes to the segment.
	if !seg.sound() {
		return false, errors.New("a copy has a slice of bytes that it lacks")
	}
	if !s.cache.hold(seg) {
		return false, nil
	}
	s.cache.absorbParts(seg)
	// A drain that began meanwhile may have missed this copy, so the sender must not count on it.
	return !s.draining.Load(), nil
}

// readBlobs fills in a copy's blobs. It reports false, with no error, if one that was not sent is not held either.
func (s *Store) readBlobs(conn *transport.Conn, m *copyRequest, seg *segment) (whole bool, _ error) {
	in := beginArrival(conn)
	defer in.end()
	for i, b := range m.blobs {
		if b.held {
			held, found := s.cache.heldBlob(m.channel, b.hash)
			if !found {
				return false, nil
			}
			seg.blobs[i] = Blob{b.hash, b.slices, held.Data, held.Suffix}
			continue
		}
		sent := make([]byte, int(b.dataBytes)+int(b.suffixBytes))
		seg.blobs[i] = Blob{b.hash, b.slices, sent[:b.dataBytes], sent[b.dataBytes:]}
		if err := in.read(sent); err != nil {
			return false, err
		}
	}
	return true, nil
}

// An arrival reads one payload, and tells its sender that it does. It hangs up on one that stalls:
// a frozen peer would keep the room, and its copy would pass for a sign of a full link.
type arrival struct {
	conn          *transport.Conn
	stalled       *time.Timer
	lastHeartbeat time.Time
}

func beginArrival(conn *transport.Conn) arrival {
	return arrival{conn, time.AfterFunc(hangUpAfter, conn.Close), time.Now()}
}

func (a *arrival) end() { a.stalled.Stop() }

func (a *arrival) read(into []byte) error {
	for piece := range slices.Chunk(into, heartbeatBytes) {
		if err := a.conn.ReadPayload(piece); err != nil {
			return err
		}
		if time.Since(a.lastHeartbeat) > heartbeatInterval {
			a.lastHeartbeat = time.Now()
			a.stalled.Reset(hangUpAfter)
			_ = a.conn.Send(kindHeartbeat, nil) // A closed link fails the next read.
		}
	}
	return nil
}
