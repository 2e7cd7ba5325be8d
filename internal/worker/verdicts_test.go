package worker

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestAVerdictIsKeptAfterItsConvictionUntilItsOutputIsWithdrawn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.cfg.DrainTimeout, w.ledger.withdrawn = time.Millisecond, make(chan *pb.WithdrawOutputRequest)
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	cheat := g.welcome().dispute()
	receive(t, w.ledger.convicted)
	stop()
	require.NoError(t, wait())

	stop, wait = w.start()
	require.Equal(t, canon.Marshal(&cheat), receive(t, w.ledger.withdrawn).Receipt)
	stop()
	require.NoError(t, wait())
	w.requireOnlyAFiledVerdict()
}

func (w *world) requireOnlyAFiledVerdict() {
	files, err := os.ReadDir(w.cfg.Dir)
	require.NoError(w.t, err)
	require.Len(w.t, files, 1)
	require.Contains(w.t, files[0].Name(), filedSuffix)
}

func TestAVerdictIsKeptUntilTheLedgerHasItsEvidence(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.cfg.DrainTimeout, w.ledger.deposited = time.Millisecond, make(chan *pb.Evidence)
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	g.welcome().dispute()
	receive(t, w.ledger.convicted)
	stop()
	require.NoError(t, wait())
	kept, _ := filepath.Glob(filepath.Join(w.cfg.Dir, "*"+verdictSuffix))
	require.Len(t, kept, 1)

	w.start()
	require.NotEmpty(t, receive(t, w.ledger.deposited).Source)
}

func TestARefereeRepeatsItsWithdrawalsOnlyToALedgerThatWasRestored(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.ledger.withdrawn = make(chan *pb.WithdrawOutputRequest, 10)
	// It is down through the restores to lives 2 and 3.
	for run, step := range []struct{ life, withdrawals int64 }{{1, 1}, {1, 1}, {3, 2}, {3, 2}, {4, 3}} {
		w.ledger.set(func() { w.ledger.life = step.life })
		g := w.gateway("gateway-1")
		stop, wait := w.start()
		if s := g.welcome(); run == 0 {
			s.dispute()
			receive(t, w.ledger.convicted)
		}
		stop()
		require.NoError(t, wait())
		require.Len(t, w.ledger.withdrawn, int(step.withdrawals))
		require.Empty(t, w.ledger.convicted, "staff may have overturned it")
	}
}

func TestOnlyTheNewestFiledVerdictsAreKept(t *testing.T) {
	dir := t.TempDir()
	for age, name := range []string{"b" + filedSuffix, "c" + filedSuffix, "a" + filedSuffix, "d" + verdictSuffix} {
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		require.NoError(t, os.Chtimes(filepath.Join(dir, name), time.Time{}, time.Unix(int64(100-age), 0)))
	}
	require.NoError(t, keepNewestFiled(dir, 2))
	left, _ := os.ReadDir(dir)
	require.Len(t, left, 3)
	require.NoFileExists(t, filepath.Join(dir, "a"+filedSuffix))
}

func TestAnOutputIsWithdrawnWhileTheMoneyGroupIsDown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.cfg.DrainTimeout, w.ledger.withdrawn = time.Millisecond, make(chan *pb.WithdrawOutputRequest)
	w.ledger.answers = slices.Repeat([]error{errDown}, 10_000)
	g := w.gateway("gateway-1")
	w.start()
	cheat := g.welcome().dispute()
	withdrawal := receive(t, w.ledger.withdrawn)
	require.Equal(t, canon.Marshal(&cheat), withdrawal.Receipt)
	require.Empty(t, w.ledger.convicted)
}

func TestEachOfACheatsOutputsIsWithdrawnThoughTheDiskStalls(t *testing.T) {
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.cfg.DrainTimeout, w.ledger.withdrawn = time.Millisecond, make(chan *pb.WithdrawOutputRequest)
	stalled, disk := make(chan struct{}), writeVerdict
	resume := sync.OnceFunc(func() { close(stalled) })
	defer resume()
	defer func() { writeVerdict = disk }()
	writeVerdict = func(path string, data []byte, mode os.FileMode) error {
		<-stalled
		return disk(path, data, mode)
	}
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()
	o := s.offer(1)
	cheat := identity.New()
	first := proof.Receipt{Job: s.job(o, 0), Output: proof.Hash{1}, Worker: cheat.Key()}
	second := proof.Receipt{Job: first.Job, Output: proof.Hash{2}, Worker: cheat.Key()}
	cheat.Sign(w.network.Key, &first)
	cheat.Sign(w.network.Key, &second)
	o.Tasks[0].Claims = []proof.Receipt{first, second}
	s.whole(o)
	withdrawn := [][]byte{receive(t, w.ledger.withdrawn).Receipt, receive(t, w.ledger.withdrawn).Receipt}
	require.ElementsMatch(t, [][]byte{canon.Marshal(&first), canon.Marshal(&second)}, withdrawn)
	resume()
	stop()
	require.NoError(t, wait())
}
