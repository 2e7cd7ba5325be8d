package fleet

import (
	"context"
	"log/slog"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ledger/docket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// flushTimeout is how long a gateway that stops waits for the ledger to take its disputes.
const flushTimeout = 10 * time.Second

// keepDocket files this gateway's disputes, and has the parties to everybody's checked.
func (f *Fleet) keepDocket(ctx context.Context) {
	filing, stop := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer stop()
		last, cancel := context.WithTimeout(filing, flushTimeout)
		defer cancel()
		if err := f.docket.Flush(last); err != nil {
			slog.Warn("the gateway stopped before it had drained", "error", err)
		}
	})
	f.docket.Run(filing, func(view *docket.View) {
		likelyCheats := docket.LikelyCheats(view.Open)
		f.post(func() {
			f.scheduler.Suspect(view.Accused)
			f.scheduler.PassOver(likelyCheats)
		})
	})
}

// disputes implements scheduler.Docket.
type disputes struct {
	*Fleet
	seg *Segment
}

func (d disputes) Accuse(out *scheduler.Output, rival proof.Key, beside []proof.Profile) {
	d.docket.Accuse(&out.Receipt, rival, beside, d.evidence(out))
}

func (d disputes) Doubt(out *scheduler.Output, beside []proof.Profile) {
	d.docket.Doubt(&out.Receipt, beside, d.evidence(out))
}

func (d disputes) evidence(out *scheduler.Output) *v1.Evidence {
	if part := out.Part; part != nil {
		return &v1.Evidence{SourceStatement: canon.Marshal(part), Source: part.Expect.Data, WorkerOutput: out.Data}
	}
	src := d.seg.source.Load()
	return &v1.Evidence{SourceStatement: canon.Marshal(&src.Source), Source: src.Whole.Data, WorkerOutput: out.Data}
}

func (d disputes) Rule(out *scheduler.Output, cleared bool) {
	ruling := docket.Rejected
	if cleared {
		ruling = docket.Cleared
	}
	d.docket.Rule(&out.Receipt, ruling)
}

func (d disputes) Failed(output proof.Hash) bool {
	return d.docket.View().Failed(d.seg.Header.Channel, output)
}
