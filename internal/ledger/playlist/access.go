package playlist

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// setAccess notes where the channel's own video begins, if it is a new one.
func (ch *channel) setAccess(access playview.Access) {
	last := ch.control.Access
	access.FirstOwn = last.FirstOwn
	if last.IsOfNamesake(access.CreationID, access.Recreated) {
		access.FirstOwn, ch.cues = ch.next(), cueQueue{}
		if log := ch.control.recordingLog; log != nil {
			ch.control.recordingLog = &pb.RecordingLog{ChangedUnixMs: log.ChangedUnixMs}
		}
	}
	ch.control.Access = access
}

// ResetAccess is for a restore, whose money group may be later or earlier than the backup of this one.
func (m *Machine) ResetAccess(name string, access playview.Access) {
	if access.Version == 0 && m.channels[name] == nil {
		return
	}
	if ch, refusal := m.channel(name, true); refusal == 0 {
		ch.setAccess(access)
		ch.shown.Access = ch.control.Access
	}
}
