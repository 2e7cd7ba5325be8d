package worker

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// A fullLink is not ready for output until it is opened.
type fullLink struct {
	*transport.Conn
	mu     sync.Mutex
	opened bool
	wake   func()
}

func (l *fullLink) Ready(wake func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wake = wake
	return l.opened
}

func (l *fullLink) open() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.opened = true
	go l.wake()
}

func TestAFullLinkAnswersCancelsFirstAndGivesOnlyItsOwnGatewayNoRoom(t *testing.T) {
	w, full := newWorker(t), new(fullLink)
	held := w.holdRenditions()
	w.cfg.WrapLink = func(gateway string, conn *transport.Conn) Link {
		if gateway != "narrow" {
			return wideLink{conn}
		}
		full.Conn = conn
		return full
	}
	narrow, wide := w.gateway("narrow"), w.gateway("wide")
	w.start()
	s, other := narrow.welcome(), wide.welcome()
	s.assign(2)
	s.assign(1)
	renditions := []heldRendition{receive(t, held), receive(t, held), receive(t, held)}
	for i := range renditions {
		renditions[2-i].release()
	}
	s.awaitLoad(work.Load{Capacity: 3 * taskCost, Credit: 3 * taskCost})

	s.send(work.KindCancel, &work.Cancel{ID: 1})
	require.EqualValues(t, 2*taskCost, s.declined(work.Cancelled, "").Credit, "what it frees is not offered again")
	other.send(work.KindPing, nil)
	for load := other.heartbeat(); load.Credit != load.Capacity-2*taskCost; {
		load = other.heartbeat()
	}

	full.open()
	for _, id := range []work.TaskID{2, 3} {
		result, output := s.resultInParts()
		require.Equal(t, id, result.ID, "the oldest attempt goes first")
		require.Equal(t, result.Receipt.Output, proof.Sum(output))
	}
	s.awaitLoad(work.Load{Capacity: 2 * taskCost, Credit: 2 * taskCost})
}

// resultInParts reads one task's output, which must come in small pieces and not mixed with another's.
func (s *session) resultInParts() (result work.Result, output []byte) {
	for {
		m := receive(s.t, s.frames)
		require.NotZero(s.t, m.Kind)
		require.LessOrEqual(s.t, len(m.payload), 2*narrowPieceBytes)
		if output = append(output, m.payload...); m.Kind == work.KindResult {
			require.NoError(s.t, m.Decode(&result))
			return result, output
		}
	}
}
