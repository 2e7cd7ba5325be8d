package webhook

import (
	"math/rand/v2"

	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/restream"
)

var restreamTurns = map[restream.State]outbox.Turn{restream.Live: outbox.RestreamLive, restream.Failed: outbox.RestreamFailed, restream.Idle: outbox.RestreamIdle}

// RestreamChanged reports a restream's new state.
func (e *Events) RestreamChanged(channel string, creation playview.Creation, id string, state restream.State, cause restream.Cause) {
	// The number tells a repeat of this report from the next one.
	e.enqueue(report{channel, outbox.Report{Creation: creation, Turn: restreamTurns[state], Times: rand.Uint32(), Restream: id, Cause: string(cause)}})
}
