package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

// A countingDocket counts each kind of call.
type countingDocket struct{ accused, doubted, cleared, rejected int }

func (d *countingDocket) Accuse(*Output, proof.Key, []proof.Profile) { d.accused++ }
func (d *countingDocket) Doubt(*Output, []proof.Profile)             { d.doubted++ }
func (*countingDocket) Failed(proof.Hash) bool                       { return false }

func (d *countingDocket) Rule(_ *Output, cleared bool) {
	if cleared {
		d.cleared++
	} else {
		d.rejected++
	}
}

func TestADoubtIsFiledOnlyIfNoRefereeIsThereToHearIt(t *testing.T) {
	for away, want := range map[time.Duration]countingDocket{0: {}, 5 * time.Second: {doubted: 1, cleared: 1}, 2 * disputeFor: {doubted: 1}} {
		w, docket := alone(t), new(countingDocket)
		o := w.whole(0, func(o *outcome) { o.Docket = docket })
		w.until(t, func() bool { return o.done })
		if away > 0 {
			w.Disconnect(w.fleet[1].Worker)
		}
		w.checker.doubt(o.jobs[3].accepted)
		w.run(away)
		w.join(Member{}, true)
		w.run(5 * time.Second)
		require.Equal(t, want, *docket, away)
		require.Zero(t, w.checker.disputes)
	}
}
