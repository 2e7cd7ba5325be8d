package worker

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

func TestABusyRefereeTakesOneDisputeThatDoesNotFit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	held := w.holdRenditions()
	s := w.link()
	s.whole(s.offer(1))
	spot := receive(t, held)
	large := func() {
		o := s.offer(1)
		o.Tasks[0].Cost, o.Tasks[0].Claims = 2*idle.Capacity, []proof.Receipt{s.claim(o, proof.Hash{1})}
		s.whole(o)
	}
	large()
	large()
	require.Equal(t, s.last, s.declined(work.Full, "").ID)
	receive(t, held).release()
	receive(t, held).release()
	s.expect(work.KindVerdict, nil)
	s.result()
	spot.release()
}

func TestASearchThatFailsDecidesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	answers := make(chan error, 2)
	answers <- errors.New("ffmpeg failed: signal: killed")
	answers <- nil
	w.cfg.search = func(context.Context, engine.Engine, *validate.Expectation) error { return <-answers }
	s := w.link()
	s.dispute()
	s.declined(work.Failed, "killed")
	s.dispute()
	s.expect(work.KindVerdict, nil)
}
