package worker

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// claim is a new worker's receipt for the first task.
func (s *session) claim(o *offer, output proof.Hash) proof.Receipt {
	signer := identity.New()
	receipt := proof.Receipt{Job: s.job(o, 0), Output: output, Worker: signer.Key()}
	signer.Sign(s.network.Key, &receipt)
	return receipt
}

// dispute sends one with a wrong claim, which it returns.
func (s *session) dispute() proof.Receipt {
	o := s.offer(1)
	o.Tasks[0].Claims = []proof.Receipt{s.claim(o, proof.Hash{1})}
	s.whole(o)
	return o.Tasks[0].Claims[0]
}

func TestConvictsOnlyTheSignerOfAWrongOutput(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.ledger.answers = []error{errDown, errDown}
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()
	o := s.offer(1)
	s.whole(o)
	spot, right := s.result()
	require.Zero(t, spot.Receipt.Ticket)

	elsewhere := s.offer(1)
	cheat, framed := s.claim(o, proof.Hash{1}), s.claim(o, proof.Sum(right))
	framed.Output[0]++
	o.Tasks[0].ID, o.trailer.Attempt = s.last, s.last
	o.Tasks[0].Claims = []proof.Receipt{s.claim(o, proof.Sum(right)), framed, s.claim(elsewhere, proof.Hash{2}), cheat}
	s.whole(o)
	var announced work.Verdict
	s.expect(work.KindVerdict, &announced)
	require.Equal(t, cheat, announced.Claim)
	verdict, output := s.result()
	require.Equal(t, right, output)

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
	held, second := w.holdRenditions(), w.gateway("gateway-2")
	s := w.link()
	other := second.welcome()
	cheat := s.dispute()
	runs := []heldRendition{receive(t, held), receive(t, held)}
	other.awaitLoad(work.Load{Capacity: idle.Capacity, Credit: idle.Credit - taskCost})
	s.send(work.KindCancel, &work.Cancel{ID: 1})
	s.declined(work.Cancelled, "")
	other.send(work.KindPing, nil)
	require.Equal(t, idle.Credit-taskCost, other.heartbeat().Credit, "it keeps its credit while it runs")
	runs[0].release()
	runs[1].release()
	require.Equal(t, canon.Marshal(&cheat), receive(t, w.ledger.convicted).Receipt)
	other.expect(work.KindVerdict, nil)
	other.awaitLoad(idle)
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
	s.declined(work.BadSource, "malformed")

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
	// The last slice is lost. ffmpeg complains of that in H.264, and not in HEVC.
	for _, codec := range []string{"libx264 -slices 3", "libx265 -preset ultrafast -x265-params log-level=none:slices=3"} {
		info, err := mpegts.Scan(samples.FFmpeg(t, strings.Fields("-f lavfi -i testsrc2=s=160x180 -frames 2 -bf 0 -c:v "+codec+" -f mpegts -")...))
		require.NoError(t, err)
		video := info.Video.Frames()
		video[1].Data = video[1].Data[:bytes.LastIndex(video[1].Data, []byte{0, 0, 1})]
		data := mpegts.Write(info.Video.Codec, video, nil)

		o := s.offer(1)
		o.data, o.trailer.Source.Hash, o.trailer.Source.Frames = data, proof.Sum(data), 2
		o.Tasks[0].Claims = []proof.Receipt{s.claim(o, proof.Hash{1})}
		s.whole(o)
		_, output := s.result()
		require.Equal(t, info.Video.Codec == mpegts.H264, validate.Concealed(output))
	}
	stop()
	require.NoError(t, wait())
	require.Empty(t, w.ledger.convicted)
}

// It counts in a metric that the package's tests share, so it runs alone.
func TestAConvictionIsCountedOnceHoweverManyVerdictsItHas(t *testing.T) {
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.ledger.conviction = &pb.Conviction{Id: []byte{1}, Referee: w.id.Certificate.Name}
	g, before := w.gateway("gateway-1"), counted(t, "tombola_referee_convictions_total")
	stop, wait := w.start()
	s, cheat := g.welcome(), identity.New()
	for range 2 {
		o := s.offer(1)
		claim := proof.Receipt{Job: s.job(o, 0), Output: proof.Hash{1}, Worker: cheat.Key()}
		cheat.Sign(s.network.Key, &claim)
		o.Tasks[0].Claims = []proof.Receipt{claim}
		s.whole(o)
		s.expect(work.KindVerdict, nil)
		s.result()
	}
	stop()
	require.NoError(t, wait())
	require.Len(t, w.ledger.convicted, 2)
	require.InDelta(t, 1, counted(t, "tombola_referee_convictions_total")-before, 0)
}

func TestACheatOnSoundGreyOrRGBVideoIsConvicted(t *testing.T) {
	t.Parallel()
	s := newWorld(t, proof.RoleReferee, engine.FFmpeg).link()
	for _, format := range []string{"gray", "gbrp"} {
		data := samples.FFmpeg(t, strings.Fields("-f lavfi -i testsrc2=s=160x120,pad=160:180 -frames 2 -c:v libx265 -x265-params log-level=none -pix_fmt "+format+" -f mpegts -")...)
		o := s.offer(1)
		o.data, o.trailer.Source.Hash, o.trailer.Source.Frames = data, proof.Sum(data), 2
		o.Tasks[0].Claims = []proof.Receipt{s.claim(o, proof.Hash{1})}
		s.whole(o)
		s.expect(work.KindVerdict, nil)
		s.result()
	}
}

func counted(t *testing.T, name string) (count float64) {
	families, err := prometheus.DefaultGatherer.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			count = family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return count
}

func TestARenditionThatDependsOnItsCompanyConvictsNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.cfg.Engine = sociable{}
	s := w.link()
	o := s.offer(1)
	o.Tasks[0].Claims, o.Tasks[0].Beside = []proof.Receipt{s.claim(o, proof.Hash{1})}, proof.DefaultLadder()[2:]
	s.whole(o)
	s.declined(work.Failed, "two runs differ")
}

// A sociable engine's outputs say how many were made together.
type sociable struct{}

func (sociable) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(*validate.Expectation) {
		for _, r := range renditions {
			r.Done([]byte{byte(len(renditions))}, nil)
		}
	})
}

func TestARefereeWhoseBuildIsReplacedBlamesNoSource(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	held := w.holdRenditions()
	s := w.link()
	s.dispute()
	runs := []heldRendition{receive(t, held), receive(t, held)}
	for _, run := range runs {
		run.Done(nil, engine.ErrReplaced)
	}
	s.declined(work.Full, "replaced")
}
