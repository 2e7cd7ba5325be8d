package playlist

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file tells a connection from a recording of an earlier one, whether or not that went on air.

// rememberedSessions is how many connections back a recording of one is refused.
const rememberedSessions = 1024

type session uint64

// A sessionLog has the last sessions that a channel's senders have shown. Freeze relies on its lists never being changed in place.
type sessionLog struct {
	// seen is newest last.
	seen []session
	// connections has the one that showed each of the last of those, or 0. It may be shorter than seen.
	connections []uint64
}

// A Session is one that a channel has taken, from a handshake or a Start.
type Session struct {
	Channel        string
	ID, Connection uint64
}

// NoteSessionOffline is for one from after a restore's backup. Give them oldest first.
func (m *Machine) NoteSessionOffline(s Session) {
	if ch, refusal := m.channel(s.Channel, true); refusal == 0 {
		ch.sessions.add(session(s.ID), s.Connection)
	}
}

// noteStart follows a command that began a broadcast.
func (out *Outcome) noteStart(cmd *pb.Command) {
	out.Started = append(out.Started, cmd.Channel)
	if start := cmd.GetStart(); start.GetSession() != 0 {
		out.Sessions = append(out.Sessions, Session{cmd.Channel, start.Session, start.Sender.GetConnection()})
	}
}

func (m *Machine) handshake(name string, cmd *pb.Handshake, out *Outcome) playview.Refusal {
	if m.version < version7 {
		return playview.ErrInvalid
	}
	ch, refusal := m.channel(name, true)
	if refusal != 0 {
		return refusal
	}
	if ch.sessions.isReplay(session(cmd.Session), cmd.Connection) {
		return playview.ErrReplayed
	}
	ch.sessions.add(session(cmd.Session), cmd.Connection)
	out.Sessions = append(out.Sessions, Session{name, cmd.Session, cmd.Connection})
	return 0
}

// isReplay reports whether another connection has shown the session. A connection of 0 is unlike any other.
func (l *sessionLog) isReplay(s session, connection uint64) bool {
	i := slices.Index(l.seen, s)
	if i < 0 {
		return false
	}
	i -= len(l.seen) - len(l.connections)
	return i < 0 || connection == 0 || l.connections[i] != connection
}

func (l *sessionLog) add(s session, connection uint64) {
	if s == 0 || slices.Contains(l.seen, s) {
		return
	}
	l.seen = append(l.seen[max(0, len(l.seen)+1-rememberedSessions):], s)
	if connection != 0 || len(l.connections) > 0 {
		l.connections = append(l.connections[max(0, len(l.connections)+1-rememberedSessions):], connection)
	}
}

// followedBy returns the sessions of two copies of one channel's log.
func (l sessionLog) followedBy(newer sessionLog) sessionLog {
	if len(l.seen) == 0 || len(newer.seen) == rememberedSessions {
		return newer
	}
	l.seen, l.connections = slices.Clip(l.seen), slices.Clip(l.connections)
	connections := slices.Concat(make([]uint64, max(len(newer.seen)-len(newer.connections), 0)), newer.connections)
	for i, s := range newer.seen {
		l.add(s, connections[i])
	}
	return l
}
