package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/changelog"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
)

type ledgerRedo struct {
	Logs        []string `arg:"" name:"change-log" help:"The change logs of the ledger nodes from before the restore. Give all that are left." placeholder:"FILE"`
	SkipMissing bool     `help:"Go on past changes that none of the files has."`
	Reopen      bool     `help:"Also make what an earlier restore was released without, though people may have asked for it again."`
	Access
}

type redoResult struct {
	// Redone counts the changes that this run made.
	Redone int `json:"redone"`
	// PassedOver counts those that were left out before an earlier release.
	PassedOver int      `json:"passed_over"`
	Problems   []string `json:"problems"`

	canReopen bool
}

func (r redoResult) Print(w io.Writer) {
	fmt.Fprintf(w, "Changes redone: %d. Problems: %d.\n", r.Redone, len(r.Problems))
	for _, problem := range r.Problems {
		fmt.Fprintln(w, problem)
	}
	if r.PassedOver > 0 {
		fmt.Fprintf(w, "Passed over, since an upgrade or a release went on without them: %d.\n", r.PassedOver)
	}
	if r.canReopen {
		fmt.Fprintln(w, "If that release was a mistake, run this again with --reopen.")
	}
	fmt.Fprintln(w, "Nothing can be broadcast or withdrawn until you run `tombola ledger release`.")
}

func (r *redoResult) problem(format string, args ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
}

// Run finds every problem anew, in the ledger and the files, so a run that was cut short hides none from the next.
func (c ledgerRedo) Run(ctx context.Context, w io.Writer) error {
	network, err := c.network()
	if err != nil {
		return err
	}
	return c.asAdmin(ctx, func(_ context.Context, ledger caller) error {
		// The timeout is for each call, since a log can be long.
		redo := func(request *tombolav1.RedoRequest) (*tombolav1.RedoResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, c.Timeout)
			defer cancel()
			return ledger.Redo(ctx, request)
		}
		reply, err := redo(&tombolav1.RedoRequest{})
		if err != nil {
			return err
		}
		if len(reply.Lives) == 0 {
			return errors.New("the ledger nodes run an earlier release, which cannot take this one's redo; run it with their program")
		}
		read := changelog.Read
		if c.Reopen {
			read = changelog.Reopen
		}
		plan, err := read(network.Key, reply, c.Logs...)
		if err != nil {
			return err
		}
		if len(plan.Missing) > 0 && !c.SkipMissing {
			return fmt.Errorf("the files lack %s; add another node's change log, or give --skip-missing if they are lost", plan.Missing[0])
		}
		// This comes first, since the changes may revoke the key.
		if err := playlink.CatchUp(ctx, network, ledger.ID, maps.Values(plan.Told), c.Timeout); err != nil {
			return fmt.Errorf("telling the playlist groups what the webhook has heard: %w; run this again, which is safe", err)
		}
		result := redoResult{PassedOver: plan.Closed, canReopen: plan.CanReopen, Problems: []string{}}
		for _, missing := range plan.Missing {
			result.problem("Missing: %s", missing)
		}
		for _, forked := range plan.Forked {
			result.problem("Forked: %s", forked)
		}
		for changes := range slices.Chunk(plan.Changes, money.MaxRedone) {
			if reply, err = redo(&tombolav1.RedoRequest{Changes: changes}); err != nil {
				return fmt.Errorf("%w; run this again, which is safe", err)
			}
			result.Redone += len(changes) - len(reply.Refusals)
			for _, refusal := range reply.Refusals {
				result.problem("Refused (%s): %s", refusal.Cause, changelog.Line(changes[refusal.Index]))
			}
		}
		if reply, err = redo(&tombolav1.RedoRequest{Last: true}); err != nil {
			return fmt.Errorf("%w; run this again, which is safe", err)
		}
		for _, debtor := range slices.Sorted(maps.Keys(reply.Debts)) {
			result.problem("Short by %d: %s owes that, and it is taken from whatever comes in", reply.Debts[debtor], debtor)
		}
		return c.print(w, result)
	})
}

// debt leaves its line out of a record that owes nothing.
func debt(amount uint64) string {
	if amount == 0 {
		return ""
	}
	return fmt.Sprintf("%d, from before a restore; it is taken from whatever comes in", amount)
}

type ledgerRelease struct {
	SkipRedo bool `help:"Release though no redo has finished. What was paid since the backup can then be paid again."`
	Access
}

type releaseResult struct {
	WithdrawalsHeld bool `json:"withdrawals_held"`
}

func (releaseResult) Print(w io.Writer) { fmt.Fprintln(w, "Withdrawals are no longer held.") }

func (c ledgerRelease) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		if _, err := ledger.ReleaseWithdrawals(ctx, &tombolav1.ReleaseWithdrawalsRequest{OnlyIfRedone: !c.SkipRedo}); err != nil {
			return err
		}
		return c.print(w, releaseResult{})
	})
}
