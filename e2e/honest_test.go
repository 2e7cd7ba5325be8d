package e2e

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// checkingAll returns rules under which every job is checked.
func checkingAll() *tombolav1.Rules {
	rules := quickRules()
	rules.ProbationJobs = 1_000_000
	return rules
}

func TestWorkersThatStallAndRestartAreNotConvictedAndKeepTheirPay(t *testing.T) {
	t.Parallel()
	// Jobs take long enough for a fault to land in the middle of one.
	n := startNetwork(t, cluster.Spec{Workers: 4, Rules: checkingAll(), EngineCost: 50})
	payroll, b := n.payroll(), n.broadcaster("bumpy", n.Gateways...)
	stop := b.stream()

	dice := rand.New(rand.NewPCG(1, 2))
	for turn := range 18 {
		// The victim is whoever has just been given a job.
		seen := len(payroll.offers())
		for began := time.Now(); len(payroll.offers()) == seen; time.Sleep(time.Millisecond) {
			require.Less(t, time.Since(began), testTimeout, "still waiting for a job")
		}
		for _, w := range n.Workers {
			if w.Key != payroll.offers()[seen].Pay.Ticket.Worker {
				continue
			}
			switch turn % 3 {
			case 0:
				w.Pause()
				time.Sleep(time.Duration(50+dice.IntN(1000)) * time.Millisecond)
				w.Resume()
			case 1:
				w.Kill()
				fallthrough
			default:
				require.NoError(t, w.Restart(bounded(t)))
			}
		}
	}
	stop()

	b.requireAllListed()
	payroll.requirePaid(n.viewer(b.channel).confirm(b.answers()...))
	n.requireNobodyConvicted()
}

func TestDamagedSourcesConvictNobody(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Engine: engine.FFmpeg, Rules: checkingAll()})
	payroll, b := n.payroll(), n.broadcaster("scratched", n.Gateways...)
	info, err := mpegts.Scan(clip.Segment(0))
	require.NoError(t, err)
	// The start of the clip is little enough for two cores to transcode eight times over.
	const frames = 9
	dice := rand.New(rand.NewPCG(1, 2))
	for turn := range 12 {
		video := info.Video.Frames()[:frames]
		frame := &video[dice.IntN(frames)]
		// A wrong byte near a frame's end often decodes, to a wrong picture. An earlier one must be concealed.
		frame.Data[len(frame.Data)-min(2+turn*turn/4, len(frame.Data)/2)] ^= 0x55
		s := b.push(b.cut(mpegts.Write(mpegts.H264, video, nil), frames))
		require.Equal(t, push.Listed, s.outcome, "%s", s)
	}
	// Nothing of this one can be decoded: its picture parameter set names a sequence that is not there.
	offered, video := len(payroll.offers()), info.Video.Frames()[:frames]
	video[0].Data[bytes.Index(video[0].Data, []byte{0, 0, 1, 0x68})+4] = 0xab
	ruined := b.push(b.cut(mpegts.Write(mpegts.H264, video, nil), frames))
	require.Equal(t, push.Gap, ruined.outcome, "%s", ruined)
	offers := payroll.offers()[offered:]

	// The workers are not even set aside.
	sound := b.push(b.cut(mpegts.Write(mpegts.H264, info.Video.Frames()[:frames], nil), frames))
	require.Equal(t, push.Listed, sound.outcome, "%s", sound)
	payroll.requirePaid(n.viewer(b.channel).confirm(b.answers()...))
	require.True(t, slices.ContainsFunc(offers, func(o offer) bool {
		start := uint64(o.Pay.Ticket.Offset)
		return !slices.ContainsFunc(payroll.voids[o.Pay.Book.ID], func(v *tombolav1.Slice) bool { return v.Offset <= start && start < v.Offset+v.Size })
	}), "the work on a damaged source was not paid for")
	n.requireNobodyConvicted()
}

func TestWithNoRefereeNothingDisputedIsListedAndNobodyIsConvicted(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster.Node){"killed": (*cluster.Node).Kill, "paused": (*cluster.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// Each job goes to both workers, so each is disputed.
			n := startNetwork(t, cluster.Spec{Workers: 2, Rules: checkingAll()})
			referee, cheat := n.Referees[0], n.Workers[0]
			honest, err := engine.New(n.Network)
			require.NoError(t, err)
			var wrong atomic.Int64
			n.impersonate(cheat, func(cfg *worker.Config) {
				cfg.Engine = wrongEngine{honest, &wrong}
				cfg.WrapLedger = func(l worker.Ledger) worker.Ledger { return &deafLedger{Ledger: l} }
			})
			fault(referee)
			b, v := n.broadcaster("disputed", n.Gateways...), n.viewer("disputed")

			for _, s := range together([]*segment{b.next(), b.next(), b.next()}, b.push) {
				assert.Equal(t, push.Gap, s.outcome, "%s", s)
			}
			require.Positive(t, wrong.Load())
			require.Empty(t, v.confirm(b.answers()...))
			n.requireNobodyConvicted()

			// The evidence has waited.
			referee.Resume()
			if !referee.Running() {
				require.NoError(t, referee.Start())
			}
			eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
			require.Equal(t, push.Listed, b.push(b.next()).outcome)
			require.Len(t, v.confirm(b.answers()...), 1)
			convictions := n.inspect().Convictions
			require.Len(t, convictions, 1)
			require.Equal(t, cheat.Key[:], convictions[0].Worker)
		})
	}
}
