package worker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// claim is a new worker's receipt for the first task.
func (s *session) claim(assign *work.Assign, output proof.Hash) proof.Receipt {
	signer := identity.New()
	receipt := proof.Receipt{Job: s.job(&assign.Source, assign.Tasks[0].Profile), Output: output, Worker: signer.Key()}
	signer.Sign(s.network.Key, &receipt)
	return receipt
}

// dispute sends one with a wrong claim, which it returns.
func (s *session) dispute() proof.Receipt {
	assign, data := s.offer(1)
	assign.Tasks[0].Claims = []proof.Receipt{s.claim(assign, proof.Hash{1})}
	s.send(work.KindAssign, assign, data)
	return assign.Tasks[0].Claims[0]
}

func TestConvictsOnlyTheSignerOfAWrongOutput(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.cfg.Dir, w.ledger.answers = "", []error{errDown, errDown}
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()
	assign, data := s.offer(1)
	s.send(work.KindAssign, assign, data)
	spot, right := s.result()
	require.Zero(t, spot.Receipt.Ticket)

	elsewhere, _ := s.offer(1)
	cheat, framed := s.claim(assign, proof.Hash{1}), s.claim(assign, proof.Sum(right))
	framed.Output[0]++
	assign.Tasks[0].ID = s.last
	assign.Tasks[0].Claims = []proof.Receipt{s.claim(assign, proof.Sum(right)), framed, s.claim(elsewhere, proof.Hash{2}), cheat}
	s.send(work.KindAssign, assign, data)
	var announced work.Verdict
	s.expect(work.KindVerdict, &announced)
	require.Equal(t, cheat, announced.Claim)
	verdict, output := s.result()
	require.Equal(t, right, output)
	require.Equal(t, uint16(2), verdict.Free)

	stop()
	require.NoError(t, wait())
	require.Len(t, w.ledger.convicted, 1)
	filed := <-w.ledger.convicted
	require.Equal(t, canon.Marshal(&cheat), filed.Receipt)
	require.Equal(t, canon.Marshal(&verdict.Receipt), filed.Verdict)
}

func TestAVerdictReachesEveryGatewayWhileTheLedgerIsOutOfReach(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.ledger.answers = slices.Repeat([]error{errDown}, 10_000)
	second := w.gateway("gateway-2")
	s := w.link()
	other := second.welcome()
	cheat := s.dispute()
	hears := func(s *session) {
		var verdict work.Verdict
		s.expect(work.KindVerdict, &verdict)
		require.Equal(t, cheat, verdict.Claim)
		require.Equal(t, *w.id.Certificate, verdict.Referee)
	}
	hears(s)
	s.result()
	hears(other)
	hears(w.gateway("gateway-3").welcome())

	w.ledger.set(func() { w.ledger.answers = nil })
	require.Equal(t, canon.Marshal(&cheat), receive(t, w.ledger.convicted).Receipt)
}

func TestSettlesACancelledDispute(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	held, s := w.holdRenditions(), w.link()
	cheat := s.dispute()
	first, second := receive(t, held), receive(t, held)
	s.send(work.KindCancel, &work.Cancel{ID: 1})
	require.Equal(t, work.Load{Free: 1, Seen: 1}, s.declined(work.Cancelled, "").Load)
	first.release()
	second.release()
	require.Equal(t, canon.Marshal(&cheat), receive(t, w.ledger.convicted).Receipt)
	require.Eventually(t, func() bool {
		_ = s.conn.Send(work.KindPing, nil)
		var load work.Load
		m := <-s.frames
		return m.Kind == work.KindPulse && m.Decode(&load) == nil && load.Free == 2
	}, testTimeout, work.PulseEvery/10)
}

func TestDoubtConvictsNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	held, g := w.holdRenditions(), w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()

	s.dispute()
	receive(t, held).release()
	receive(t, held).Done([]byte("other"), nil)
	s.declined(work.Failed, "two runs differ")

	s.dispute()
	receive(t, held).Done([]byte("same"), nil)
	receive(t, held).Done([]byte("same"), nil)
	require.Equal(t, uint16(2), s.declined(work.BadSource, "malformed").Free)

	stop()
	require.NoError(t, wait())
	require.Empty(t, w.ledger.convicted)
}

func TestADamagedSourceConvictsNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.FFmpeg)
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()
	info, err := mpegts.Scan(clip.Segment(0))
	require.NoError(t, err)
	video := info.Video.Frames()
	video[0].Data = video[0].Data[:len(video[0].Data)/2]
	data := mpegts.Write(mpegts.H264, video, nil)

	assign, _ := s.offer(1)
	assign.Source.Hash, assign.Source.Frames = proof.Sum(data), clip.SegmentFrames
	assign.Tasks[0].Claims = []proof.Receipt{s.claim(assign, proof.Hash{1})}
	s.send(work.KindAssign, assign, data)
	s.declined(work.BadSource, "does not decode cleanly")
	stop()
	require.NoError(t, wait())
	require.Empty(t, w.ledger.convicted)
}
