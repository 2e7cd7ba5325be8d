package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// joinTerms is what an operator should know before it posts a bond.
type joinTerms struct {
	Rate uint32 `json:"rate"`
	// Bond is all that the worker will have posted, of which BondDue comes from the Balance now.
	Bond          uint64 `json:"bond"`
	BondDue       uint64 `json:"bond_due"`
	Balance       uint64 `json:"balance"`
	UnlockSeconds uint64 `json:"unlock_seconds"`
	ProbationJobs uint32 `json:"probation_jobs"`
	// The going rates are those of the network's active workers. They are 0 if it has none.
	LowestRate  uint32 `json:"lowest_rate"`
	MedianRate  uint32 `json:"median_rate"`
	HighestRate uint32 `json:"highest_rate"`
	Workers     uint32 `json:"workers"`
	Warning     string `json:"warning,omitempty"`
	// EngineAdvice says what another ffmpeg would gain.
	EngineAdvice string `json:"engine_advice,omitempty"`
}

// termsOf takes a rate of 0 for the worker's own, or else the default.
func termsOf(operator *tombolav1.GetOperatorResponse, key proof.Key, rate uint32) joinTerms {
	var known *tombolav1.Worker
	for _, w := range operator.Workers {
		if proof.Key(w.Key) == key {
			known = w
		}
	}
	rules := operator.GetRules()
	t := joinTerms{
		Rate: cmp.Or(rate, known.GetRate(), uint32(ticket.DefaultRate)), Balance: operator.GetOperator().GetBalance(),
		UnlockSeconds: rules.GetUnlockRounds() * uint64(rules.GetRoundMs()) / 1000, ProbationJobs: rules.GetProbationJobs(),
	}
	t.Bond = max(money.Bond(rules, ticket.Rate(t.Rate)), known.GetBond())
	t.BondDue = t.Bond - known.GetBond()
	for _, r := range operator.Rates {
		t.LowestRate, t.HighestRate, t.Workers = cmp.Or(t.LowestRate, r.Rate), r.Rate, t.Workers+r.Workers
	}
	var cheaper uint32
	for _, r := range operator.Rates {
		if 2*cheaper < t.Workers {
			t.MedianRate, cheaper = r.Rate, cheaper+r.Workers
		}
	}
	switch {
	case t.Rate > uint32(ticket.DefaultRateCap):
		t.Warning = fmt.Sprintf("a rate of %d is above %d, the most that a broadcaster pays unless it has raised its cap, so this worker may get no jobs", t.Rate, ticket.DefaultRateCap)
	case t.Workers > 0 && t.Rate > t.MedianRate:
		t.Warning = fmt.Sprintf("a rate of %d is above the going rate of %d, so this worker may be idle until cheaper ones are busy", t.Rate, t.MedianRate)
	}
	return t
}

func (t joinTerms) Print(w io.Writer) {
	going := "none yet: no worker has joined"
	if t.Workers > 0 {
		going = fmt.Sprintf("%d to %d, and %d in the middle, among %d workers", t.LowestRate, t.HighestRate, t.MedianRate, t.Workers)
	}
	lines(w, "Your rate", fmt.Sprintf("%d; two seconds of 720p30 in the default ladder pay five times that", t.Rate), "Going rates", going,
		"Share of work", "the rate decides it: gateways prefer cheaper workers, and never use one above a broadcaster's cap",
		"Bond", fmt.Sprintf("%d, of which %d comes now from your balance of %d; a lower rate later does not shrink it", t.Bond, t.BondDue, t.Balance),
		"It comes back", fmt.Sprintf("%v after `tombola worker retire`, and is lost only for a wrong output", time.Duration(t.UnlockSeconds)*time.Second),
		"Probation", fmt.Sprintf("a new worker's first %d jobs are all checked", t.ProbationJobs), "To earn more", t.EngineAdvice, "Warning", t.Warning)
}

// confirm asks a person before a bond is posted against a warning. A script is not asked.
func (c workerJoin) confirm(terms joinTerms) error {
	_, err := unix.IoctlGetWinsize(unix.Stdin, unix.TIOCGWINSZ)
	if terminal := err == nil; c.Yes || !terminal || terms.Warning == "" || terms.BondDue == 0 {
		return nil
	}
	fmt.Fprint(os.Stderr, "Post the bond? [y/N] ")
	var answer string
	if _, _ = fmt.Scanln(&answer); !strings.HasPrefix(strings.ToLower(answer), "y") {
		return errors.New("no bond was posted; choose another --rate, or give --yes")
	}
	return nil
}
