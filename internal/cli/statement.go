package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/tombola-live/tombola/internal/admin/manage"
)

type operatorStatement struct {
	Name name `arg:"" help:"The operator."`
	Access
}

func (c operatorStatement) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOperator(ctx, c.Name, func(ctx context.Context, ledger caller) error {
		statement, err := ledger.Statement(ctx, string(c.Name))
		return c.printOrFail(w, statementResult(statement), err)
	})
}

var voidCauses = map[string]string{
	"cancelled":  "The job was cancelled before the worker had a result",
	"refused":    "The worker refused the job, or could not do it",
	"unanswered": "Its link closed, or it did not answer a cancel",
	"late":       "Its result came after the listing",
	"rejected":   "Its output was malformed",
	"repriced":   "Cut to the job's true price; no pay was lost",
}

type statementResult manage.Statement

func (r statementResult) Print(w io.Writer) {
	lines(w, "Operator", r.Operator, "As of", date(r.Time), "Funded", r.Funded, "Won", r.Won,
		"Balance", r.Balance, "Bonded", r.Bonded, "Unlocking", r.Unlocking, "Withdrawn", r.Withdrawn, "Forfeited", r.Forfeited, "Debt", debt(r.Debt), "Frozen", frozen(r.Frozen))
	fmt.Fprintln(w, "\nWORKER\tRATE\tBOND\tWON\tHELD WINS\tHELD UNTIL")
	for _, k := range r.Workers {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%s\n", k.Key, k.Rate, k.Bond, k.Won, k.HeldWins, cmp.Or(date(k.HeldUntil), "-"))
	}
	fmt.Fprintln(w, "\nDAY (UTC)\tISSUED\tVOID\tEXPECTED\tLUCK\tHELD\tWON\tFUNDED\tWITHDRAWN\tFORFEITED")
	for _, d := range append(r.Days, r.Total) {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%+d\t%d\t%d\t%d\t%d\t%d\n", cmp.Or(d.Date, "Total"), d.Issued, int64(d.Issued)-d.Expected, d.Expected,
			d.Luck, int64(d.Held-d.Released), d.Won, d.Funded, d.Withdrawn, d.Forfeited)
	}
	fmt.Fprintln(w, "Won = expected + luck - held. Tickets that are not drawn yet count against luck.")
	if wins := r.Total.Wins; wins > 0 {
		fmt.Fprintf(w, "With %d wins, luck is usually within %.0f%% of what was expected.\n", wins, math.Ceil(200/math.Sqrt(float64(wins))))
	}
	if len(r.Total.Voids) > 0 {
		fmt.Fprintln(w, "\nVOID\tTICKETS\tVALUE\tCAUSE")
	}
	for _, v := range r.Total.Voids {
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\n", v.Cause, v.Tickets, v.Value, voidCauses[v.Cause])
	}
	if len(r.Unlocks) > 0 {
		fmt.Fprintln(w, "\nUNLOCKS\tAMOUNT\tWHAT")
	}
	for _, u := range r.Unlocks {
		what := fmt.Sprintf("A withdrawal, with the id %q", u.ID)
		if u.Worker != "" {
			what = fmt.Sprintf("The bond of %.12s", u.Worker)
		}
		fmt.Fprintf(w, "%s\t%d\t%s\n", date(u.Time), u.Amount, what)
	}
	if len(r.Payouts) > 0 {
		fmt.Fprintln(w, "\nUNLOCKED\tAMOUNT\tWITHDRAWAL'S ID")
	}
	for _, p := range r.Payouts {
		fmt.Fprintf(w, "%s\t%d\t%q\n", date(p.Time), p.Amount, p.ID)
	}
	if r.WithdrawalsHeld {
		fmt.Fprintln(w, "\nThe ledger was restored from a backup. Nothing unlocks until the network's staff release withdrawals.")
	}
}

// date leaves the zero time empty.
func date(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.DateTime + " MST")
}
