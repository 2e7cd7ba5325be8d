package playlist

import (
	"cmp"
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A debut is a broadcast that is over and has shown nothing yet, though it has pending positions. If one of them is listed, it is announced then.
type debut struct {
	broadcast uint64
	from, to  proof.Position
	end       outbox.Turn
	backup    bool
}

// end returns how an unlisted broadcast has ended, or 0.
func (a announced) end() outbox.Turn {
	switch a {
	case unlistedFinished:
		return outbox.Finished
	case unlistedStopped:
		return outbox.Stopped
	default:
		return 0
	}
}

// putOff keeps the notices of a broadcast that was so announced, and whose positions end before to.
func (m *Machine) putOff(ch *channel, b playview.Broadcast, backup bool, was announced, to proof.Position) {
	if was >= unlisted {
		ch.debuts = append(ch.debuts, debut{b.Number, b.Next, to, cmp.Or(was.end(), outbox.Replaced), backup})
	}
	for i := range ch.debuts {
		ch.debuts[i].to = min(ch.debuts[i].to, to) // A start may take positions back.
	}
	ch.debuts = slices.DeleteFunc(ch.debuts, func(d debut) bool { return d.to <= max(d.from, ch.shown.next()) })
}

// announceGap lets the gaps that one batch shows in a row share a letter, so that an outage does not fill the queue.
func (m *Machine) announceGap(ch *channel, position proof.Position, batchHasGap bool) {
	if ch.announcesGaps && (!batchHasGap || m.version < version7 || !m.outbox.LengthenRun(m.now, ch.name, position)) {
		m.postAbout(ch, outbox.Notice{Turn: outbox.Gapped, Position: position})
	}
}

// announceShown makes the notices of a broadcast that are due when an entry is shown.
func (m *Machine) announceShown(ch *channel, e *playview.Entry) {
	if len(ch.debuts) == 0 || e.Position < ch.debuts[0].from || e.Gap() && e.Position+1 < ch.debuts[0].to {
		return
	}
	if e.Gap() {
		ch.debuts = ch.debuts[1:]
		return
	}
	// Each that was replaced brings its successor with it.
	for turn := outbox.Started; len(ch.debuts) > 0; turn = outbox.Resumed {
		d := ch.debuts[0]
		m.postAbout(ch, outbox.Notice{Broadcast: d.broadcast, Turn: turn, Backup: d.backup})
		m.postAbout(ch, outbox.Notice{Broadcast: d.broadcast, Turn: d.end})
		if ch.debuts = ch.debuts[1:]; d.end != outbox.Replaced {
			return
		}
	}
	if ch.announced >= unlisted {
		m.announceNewest(ch, outbox.Resumed)
	}
}
