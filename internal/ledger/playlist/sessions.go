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

// A Session is one that a channel has taken, from a handshake or a Start.
type Session struct {
	Channel        string
	ID, Connection uint64
}

// NoteSessionOffline is for one from after a restore's backup. Give them oldest first.
func (m *Machine) NoteSessionOffline(s Session) {
	if ch, refusal := m.channel(s.Channel, true); refusal == 0 {
		ch.noteSession(session(s.ID), s.Connection)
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
	if ch.isReplay(session(cmd.Session), cmd.Connection) {
		return playview.ErrReplayed
	}
	ch.noteSession(session(cmd.Session), cmd.Connection)
	out.Sessions = append(out.Sessions, Session{name, cmd.Session, cmd.Connection})
	return 0
}

// isReplay reports whether another connection has shown the session. A connection of 0 is unlike any other.
func (ch *channel) isReplay(s session, connection uint64) bool {
	i := slices.Index(ch.sessions, s)
	if i < 0 {
		return false
	}
	i -= len(ch.sessions) - len(ch.connections)
	return i < 0 || connection == 0 || ch.connections[i] != connection
}

func (ch *channel) noteSession(s session, connection uint64) {
	if s == 0 || slices.Contains(ch.sessions, s) {
		return
	}
	ch.sessions = append(ch.sessions[max(0, len(ch.sessions)+1-rememberedSessions):], s)
	if connection != 0 || len(ch.connections) > 0 {
		ch.connections = append(ch.connections[max(0, len(ch.connections)+1-rememberedSessions):], connection)
	}
}
