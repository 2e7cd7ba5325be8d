package fleet

import (
	"context"
	"log/slog"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// flushTimeout is how long a gateway that stops waits for the ledger to take its disputes.
const flushTimeout = 10 * time.Second

// trackDisputes files this gateway's disputes, and has the parties to everybody's checked.
func (f *Fleet) trackDisputes(ctx context.Context) {
	filing, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		last, cancel := context.WithTimeout(filing, flushTimeout)
		defer cancel()
		if err := f.disputes.Flush(last); err != nil {
			slog.Warn("the gateway stopped before it had drained", "error", err)
		}
	})
	f.disputes.Run(filing, func(view *disputes.View) {
		likelyCheats := disputes.LikelyCheats(view.Open)
		f.post(func() {
			f.scheduler.Suspect(view.Accused)
			f.scheduler.PassOver(likelyCheats)
		})
	})
}

// segmentDisputes implements scheduler.DisputeTracker.
type segmentDisputes struct {
	*Fleet
	seg *Segment
}

func (d segmentDisputes) Accuse(out *scheduler.Output, rival proof.Key, beside []proof.Profile) {
	accuse := d.disputes.AccuseBeforeReferee
	if out.Part != nil { // Referees hear of parts only from the ledger.
		accuse = d.disputes.Accuse
	}
	accuse(&out.Receipt, rival, beside, d.evidence(out))
}

func (d segmentDisputes) SendEvidence(out *scheduler.Output) { d.disputes.SendEvidence(&out.Receipt) }

func (d segmentDisputes) Doubt(out *scheduler.Output, beside []proof.Profile) {
	d.disputes.Doubt(&out.Receipt, beside, d.evidence(out))
}

func (d segmentDisputes) evidence(out *scheduler.Output) *v1.Evidence {
	if part := out.Part; part != nil {
		return &v1.Evidence{SourceStatement: canon.Marshal(part), Source: part.Expect.Data, WorkerOutput: out.Data}
	}
	src := d.seg.source()
	return &v1.Evidence{SourceStatement: canon.Marshal(&src.Source), Source: src.Whole.Data, WorkerOutput: out.Data}
}

func (d segmentDisputes) Rule(out *scheduler.Output, cleared bool) {
	ruling := disputes.Rejected
	if cleared {
		ruling = disputes.Cleared
	}
	d.disputes.Rule(&out.Receipt, ruling)
}

func (d segmentDisputes) Failed(output proof.Hash) bool {
	return d.disputes.View().Failed(d.seg.header.Channel, output)
}
