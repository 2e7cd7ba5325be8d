package worker

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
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

func TestAVerdictOutlastsItsRefereeWhileTheLedgerIsDown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.cfg.DrainTimeout, w.ledger.answers = time.Millisecond, slices.Repeat([]error{errDown}, 10_000)
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()
	cheat := s.dispute()
	s.expect(work.KindVerdict, nil)
	stop()
	require.NoError(t, wait())

	w.ledger.set(func() { w.ledger.answers = nil })
	stop, wait = w.start()
	require.Equal(t, canon.Marshal(&cheat), receive(t, w.ledger.convicted).Receipt)
	stop()
	require.NoError(t, wait())
	w.requireOnlyAFiledVerdict()
}

func TestAVerdictIsAnnouncedThoughTheDiskStalls(t *testing.T) {
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	stalled := make(chan struct{})
	resume := sync.OnceFunc(func() { close(stalled) })
	defer resume()
	w.cfg.DrainTimeout = time.Millisecond
	disk := writeVerdict
	defer func() { writeVerdict = disk }()
	writeVerdict = func(path string, data []byte, mode os.FileMode) error {
		<-stalled
		return disk(path, data, mode)
	}
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()
	cheat := s.dispute()
	s.expect(work.KindVerdict, nil)
	require.Equal(t, canon.Marshal(&cheat), receive(t, w.ledger.convicted).Receipt)
	resume()
	stop()
	require.NoError(t, wait())
	w.requireOnlyAFiledVerdict() // A file that comes after its conviction is removed too.
}

func TestARefereeNeedsAFolderThatItCanWrite(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.cfg.Dir = w.cfg.Key
	require.ErrorContains(t, Run(t.Context(), w.cfg), "worker.dir")
}
