package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/admin/manage"
)

// printIncidents puts the newest last, where a terminal shows it.
func printIncidents(w io.Writer, incidents []manage.Incident) {
	for _, i := range slices.Backward(incidents) {
		s := i.Stages
		fmt.Fprintf(w, "\n%s  segment %d, %s at %s: %s\n", i.Time.Format(time.RFC3339), i.Position, i.Outcome, i.Gateway, i.Cause)
		fmt.Fprintf(w, "  It came %d ms late, and waited %d ms: lease %d, rescue %d, compute %d, lodge %d, copy %d, commit %d.\n",
			i.LateMs, i.WaitMs, s.Lease, s.Rescue, s.Compute, s.Lodge, s.Copy, s.Commit)
		for _, run := range i.Runs {
			end := ""
			if run.EndMs != nil {
				end = fmt.Sprintf(" to %d", *run.EndMs)
			}
			fmt.Fprintf(w, "  %s\t%.16s\t%s\t%s\tfrom %d%s ms\n", run.Purpose, run.Worker, cmp.Or(run.Operator, "a referee"), run.Outcome, run.StartMs, end)
		}
	}
}
