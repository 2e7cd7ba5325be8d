package cli

import (
	"context"
	"fmt"
	"io"

	"connectrpc.com/connect"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/changelog"
)

type ledgerRedo struct {
	Logs        []string `arg:"" name:"change-log" help:"The change logs of the ledger nodes from before the restore. Give all that are left." placeholder:"FILE"`
	SkipMissing bool     `help:"Go on past changes that none of the files has."`
	Access
}

type redoResult struct {
	// Redone counts the changes that came after the backup, and that the ledger now has.
	Redone   int      `json:"redone"`
	Problems []string `json:"problems"`
}

func (r redoResult) Print(w io.Writer) {
	fmt.Fprintf(w, "Changes redone: %d. Problems: %d.\n", r.Redone, len(r.Problems))
	for _, problem := range r.Problems {
		fmt.Fprintln(w, problem)
	}
	fmt.Fprintln(w, "Withdrawals are held until you run `tombola ledger release`.")
}

func (c ledgerRedo) Run(ctx context.Context, w io.Writer) error {
	changes, err := changelog.Read(c.Logs...)
	if err != nil {
		return err
	}
	return c.asAdmin(ctx, func(_ context.Context, ledger caller) error {
		// The timeout is for each call, since a log can be long.
		ask := func(change *tombolav1.Change) (*tombolav1.RedoResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, c.Timeout)
			defer cancel()
			return ledger.Redo(ctx, &tombolav1.RedoRequest{Change: change})
		}
		result := redoResult{Problems: []string{}}
		problem := func(format string, args ...any) {
			result.Problems = append(result.Problems, fmt.Sprintf(format, args...))
		}
		var reached uint64
		for i, change := range changes {
			if i == 0 || change.RestoredUnixMs != changes[i-1].RestoredUnixMs {
				backup, err := ask(&tombolav1.Change{RestoredUnixMs: change.RestoredUnixMs})
				if err != nil {
					return err
				}
				reached = backup.Had
			}
			if change.Serial <= reached {
				continue
			}
			if change.Serial > reached+1 {
				missing := fmt.Sprintf("changes %d to %d, from before %s", reached+1, change.Serial-1, change.Time)
				if !c.SkipMissing {
					return fmt.Errorf("the files lack %s; add another node's change log, or give --skip-missing if they are lost", missing)
				}
				problem("Missing: %s", missing)
			}
			reached = change.Serial
			switch reply, err := ask(change); {
			case err == nil:
				if result.Redone++; reply.Short > 0 {
					problem("Short by %d, which was earned or refunded after the backup: %s", reply.Short, changelog.Line(change))
				}
			case connect.CodeOf(err) == connect.CodeUnavailable || connect.CodeOf(err) == connect.CodeDeadlineExceeded || ctx.Err() != nil:
				return fmt.Errorf("%w; it is safe to run this again", err)
			default:
				problem("Refused (%v): %s", err, changelog.Line(change))
			}
		}
		return c.print(w, result)
	})
}

type ledgerRelease struct {
	Access
}

type releaseResult struct {
	WithdrawalsHeld bool `json:"withdrawals_held"`
}

func (releaseResult) Print(w io.Writer) { fmt.Fprintln(w, "Withdrawals are no longer held.") }

func (c ledgerRelease) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		if _, err := ledger.ReleaseWithdrawals(ctx, &tombolav1.ReleaseWithdrawalsRequest{}); err != nil {
			return err
		}
		return c.print(w, releaseResult{})
	})
}
