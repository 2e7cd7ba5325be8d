package segmentstore

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof/canon"
)

// A gateway pings the peers that it relies on: its neighbours, and those that hold the other copy of a segment that may be listed.
// When one of them falls silent it calls the roll, which is a ping of all peers that names the silent. That finds the rest of a lost zone
// before repairs are sent there, and has every gateway ping the silent too, since their senders may come to any.

const (
	// pingAfter is how long the link to such a peer may be idle.
	pingAfter = 750 * time.Millisecond
	// A silence of rollCallAfter starts a roll call, but at most one in rollCallEvery.
	rollCallAfter, rollCallEvery = 400 * time.Millisecond, time.Second
	maxSilent                    = 64
	// A new link is pinged for measureFor, since its first round trips may have waited for other links' handshakes.
	measureFor = 5 * time.Second
)

// A rollCall is the head of a ping. A gateway before version 9 does not read it.
type rollCall struct{ silent []silentPeer }

func (m *rollCall) Fields(c *canon.Codec) {
	if c.More() {
		canon.List(c, &m.silent, maxSilent)
	}
}

type silentPeer rendezvous.Node

func (p *silentPeer) Fields(c *canon.Codec) { canon.U64(c, p) }

// tendLinks pings idle links, and ends silent ones. It returns the peers whose copies can still be counted on.
func (s *Store) tendLinks() (alive map[incarnation]*peer) {
	peers, neighbours, now := s.others(), s.neighbours().all, time.Now()
	hasNone := !slices.ContainsFunc(neighbours, (*link).answering)
	alive, s.pingTurn = make(map[incarnation]*peer, len(peers)), s.pingTurn+1
	var newlySilent []*peer
	for i, p := range peers {
		l := p.link.Load()
		if l == nil {
			continue
		}
		silence, open, reliedOn := l.silence(), !l.closed.Load(), p.isPartner || slices.Contains(neighbours, l)
		switch {
		case silence > hangUpAfter:
			l.conn.Close()
		case silence > rollCallAfter:
			if open && reliedOn && !p.namedSilent && !l.answering() {
				newlySilent = append(newlySilent, p)
			}
		case silence == 0:
			if p.namedSilent = false; now.Sub(l.conn.Heard()) <= pingAfter {
				break
			}
			// Each link has its turn too, so that no news of a peer's room gets very old.
			if p.unaskedAt.Store(&now); reliedOn || hasNone || now.Sub(l.opened) < measureFor || i == s.pingTurn%len(peers) {
				l.send(request{kind: kindPing}, nil)
			}
		}
		if p.isPartner = false; silence < lostAfter || open && l.patient() {
			alive[l.incarnation] = p
		}
	}
	if len(newlySilent) > 0 && now.Sub(s.rollCalledAt) >= rollCallEvery {
		s.rollCalledAt = now
		s.callRoll(newlySilent[:min(len(newlySilent), maxSilent)])
	}
	return alive
}

func (s *Store) callRoll(silent []*peer) {
	head := new(rollCall)
	for _, p := range silent {
		p.namedSilent, head.silent = true, append(head.silent, silentPeer(rendezvous.NodeOf(p.Name)))
	}
	for _, l := range s.links() {
		if l.answering() {
			l.send(request{kind: kindPing, head: head}, nil)
		}
	}
}

// pingNamed pings the peers that another gateway's ping names as silent. Only their own silence counts against them here.
func (s *Store) pingNamed(ping transport.Frame) error {
	var m rollCall
	if err := ping.Decode(&m); err != nil || len(m.silent) == 0 {
		return err
	}
	for _, l := range s.links() {
		if slices.Contains(m.silent, silentPeer(l.node)) && l.silence() == 0 && time.Since(l.conn.Heard()) > rollCallAfter {
			l.send(request{kind: kindPing}, nil)
		}
	}
	return nil
}

// InTouch reports whether this gateway is alone, or another answers it just now. CanHold is slower to turn false.
func (s *Store) InTouch() bool {
	return len(s.others()) == 0 || slices.ContainsFunc(s.neighbours().all, (*link).answering) ||
		slices.ContainsFunc(s.links(), func(l *link) bool { return l.answering() && time.Since(l.conn.Heard()) < lostAfter })
}

// Silent reports whether the other gateways owe answers, and all have sent nothing for that long. A full link is never silent for long.
func (s *Store) Silent(limit time.Duration) bool {
	return !s.InTouch() && !slices.ContainsFunc(s.links(), func(l *link) bool { return time.Since(l.conn.Heard()) < limit })
}

// Heard returns when each other gateway last sent anything on its link, by name. One that is seldom pinged counts as heard
// until about a second before it is asked, as it would have been if it were pinged every second.
func (s *Store) Heard() map[string]time.Time {
	heard := make(map[string]time.Time, len(s.others()))
	for _, p := range s.others() {
		if l := p.link.Load(); l != nil {
			at := l.conn.Heard()
			if unasked := p.unaskedAt.Load(); unasked != nil && unasked.Sub(at) > pingAfter+sweepInterval {
				at = unasked.Add(-pingAfter - sweepInterval)
			}
			heard[p.Name] = at
		}
	}
	return heard
}
