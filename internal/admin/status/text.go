package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// WriteText prints the totals, and at most so many rows of each list.
func (s *Summary) WriteText(w io.Writer, rows int) {
	t, overturned := s.Totals, 0
	for _, c := range s.Convictions {
		if c.State == "overturned" {
			overturned++
		}
	}
	if s.State != "" {
		fmt.Fprintf(w, "The network is %s.\n", s.State)
	}
	for _, a := range s.Alerts {
		fmt.Fprintf(w, "- %s %s %s\n", a.What, a.Effect, a.Action)
	}
	if s.Unread {
		s.writeLedgers(w, rows)
		return
	}
	if s.FundsUnread {
		fmt.Fprintf(w, "Live channels: %d of %d, %d with gaps. Only the money group knows of accounts and workers.\n", t.Live, len(s.Channels), t.WithGaps)
	} else {
		fmt.Fprintf(w, "Round %d. Live channels: %d of %d, %d with gaps. Active workers: %d, %d connected. Convictions: %d, %d overturned.\n",
			s.Round, t.Live, len(s.Channels), t.WithGaps, t.Workers, t.Connected, len(s.Convictions), overturned)
	}
	if t.Unknown > 0 {
		fmt.Fprintf(w, "Channels whose state is unknown: %d.\n", t.Unknown)
	}
	m := s.LastMinute
	fmt.Fprintf(w, "Last minute: %d segments listed, %d partial, %d gaps, %d requests refused. Wait p50/p99/p99.9: %s.\n",
		m.Listed, m.Partial, m.Gaps, m.Refused, waits(m.Wait))
	if !s.FundsUnread {
		fmt.Fprintf(w, "Funded %d, paid %d, burnt %d, held from convicts %d.\n", t.Funded, t.Paid, t.Burnt, t.Held)
		fmt.Fprintf(w, "The network's fund has %d, has repaid %d, and owes %d, of which %d waits for approval.\n", t.Balance, t.Repaid, t.Owed, t.Unapproved)
	}
	s.writeStandby(w)
	fmt.Fprint(w, s.Versions.DescribeUpgrade())

	s.writeCells(w, rows)
	table(w, rows, "GATEWAY\tSTATE\tWORKERS\tSEGMENTS/S\tP50/P99/P99.9\tGAPS\tURL", s.Gateways, func(g Gateway) []any {
		if !g.Answered {
			return []any{g.Name, cmp.Or(g.Problem, "up"), "-", "-", "-", "-", g.URL}
		}
		m := g.LastMinute
		state := either(g.Avoided == "", "up", "up, but avoided: "+g.Avoided)
		if len(g.Short) > 0 {
			state += ", short of " + list(g.Short)
		}
		return []any{g.Name, cmp.Or(g.Problem, state), g.Workers, fmt.Sprintf("%.1f", m.PerSecond), waits(m.Wait), m.Gaps, g.URL}
	})
	s.writeIngests(w, rows)
	s.writeReferees(w, rows)
	s.writeRecorders(w, rows)
	s.writeLedgers(w, rows)
	s.writeZones(w, rows)
	s.writeReleases(w, rows)
	table(w, rows, "CHANNEL\tACCOUNT\tSTATE\tNEXT\tLISTED\tGAPS", s.Channels, func(c Channel) []any {
		return []any{c.Name, c.Account, c.describe(), c.Next, c.Listed, c.Gaps}
	})
	var troubled []Channel
	for i := range s.Channels {
		if s.Channels[i].Trouble != nil {
			troubled = append(troubled, s.Channels[i])
		}
	}
	table(w, rows, "TROUBLE ON\tAGO\tTIMES\tCAUSE", troubled, func(c Channel) []any {
		return []any{c.Name, span(new(uint64(c.Trouble.AgeMs / 1000))), c.Trouble.Count, c.Trouble.Cause}
	})
	table(w, rows, "ACCOUNT\tLIVE\tDEPOSIT\tRESERVE\tESCROW\tPAID\tSTANDBY\tPER HOUR\tLASTS", s.Accounts, func(a Account) []any {
		cost, lasts := fmt.Sprint(a.PerHour), span(a.LastsSeconds)
		if a.Unmeasured > 0 {
			cost, lasts = either(a.PerHour > 0, "over "+cost, "unknown"), either(a.PerHour > 0, "under "+lasts, "unknown")
		}
		return []any{a.Name, a.Live, a.Deposit, a.Reserve, a.Escrow, a.Paid, a.describeStandby(), cost, cmp.Or(a.State(), lasts)}
	})
	table(w, rows, "OPERATOR\tWORKERS\tCONNECTED\tPROBATION\tRETIRED\tBANNED\tBONDED\tHELD\tWON\tBALANCE", s.Operators, func(o Operator) []any {
		return []any{o.Name, o.Active, o.Connected, o.Probation, o.Retired, o.Banned, o.Bonded, o.Held, o.Won, o.Balance}
	})
	idle := slices.DeleteFunc(slices.Clone(s.Workers), func(k Worker) bool { return k.IdleCause == "" })
	table(w, rows, "IDLE WORKER\tOPERATOR\tRATE\tENGINE\tCAUSE", idle, func(k Worker) []any {
		return []any{fmt.Sprintf("%.16s", k.Key), k.Operator, k.Rate, cmp.Or(k.Engine, "-"), k.IdleCause}
	})
	WriteConvictions(w, rows, s.Convictions)
}

// describe leaves gaps out if nothing else is wrong, since they have a column.
func (c *Channel) describe() string {
	state := either(c.Suspended, "suspended", either(c.Unknown, Unknown, either(c.Live, "live", "off")))
	if c.Suspended || slices.Equal(c.Conditions, []string{hasGaps}) {
		return state
	}
	return strings.Join(append([]string{state}, c.Conditions...), ", ")
}

func (s *Summary) writeLedgers(w io.Writer, rows int) {
	table(w, rows, "LEDGER NODE\tSTATE\tROUND\tLEADS GROUPS\tADDRESS\tDISK FREE\tLAST BACKUP", s.ReplicaNodes(), func(n LedgerNode) []any {
		if n.Problem == noAnswer {
			return []any{cmp.Or(n.Name, "-"), n.Problem, "-", "-", n.Address, "-", "-"}
		}
		state := "up"
		if n.Avoided != "" {
			state = "up, but avoided as leader: " + n.Avoided
		}
		return []any{n.Name, cmp.Or(n.Problem, state), either(n.Cell > 0, "-", fmt.Sprint(n.Round)), n.Leads, n.Address, size(n.DiskFreeBytes), n.Archive.describe()}
	})
}

func size(bytes uint64) string {
	if bytes < 1<<30 {
		return fmt.Sprintf("%d MiB", bytes>>20)
	}
	return fmt.Sprintf("%.1f GiB", float64(bytes)/(1<<30))
}

// WriteConvictions prints a table of at most so many rows.
func WriteConvictions(w io.Writer, rows int, convictions []Conviction) {
	table(w, rows, "CONVICTED\tOPERATOR\tROUND\tJOB\tITS OUTPUT\tREFEREE'S\tSTATE\tHELD\tREFUNDED\tBURNT\tID", convictions, func(c Conviction) []any {
		job := fmt.Sprintf("%s/%s/%d", c.Channel, c.Rendition, c.Position)
		return []any{
			fmt.Sprintf("%.12s", c.Worker), c.Operator, c.Round, job, c.Wrong.String()[:12], c.Right.String()[:12],
			either(c.State == "held", "held, "+span(&c.SecondsLeft)+" left", c.State), c.Held, c.Refunded, c.Burnt, cmp.Or(c.ID, "-"),
		}
	})
}

func table[T any](w io.Writer, rows int, head string, items []T, cells func(T) []any) {
	if len(items) == 0 {
		return
	}
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprint(columns, "\n", head, "\n")
	for _, item := range items[:min(rows, len(items))] {
		for i, cell := range cells(item) {
			fmt.Fprint(columns, either(i > 0, "\t", ""), cell)
		}
		fmt.Fprintln(columns)
	}
	columns.Flush()
	if len(items) > rows {
		fmt.Fprintf(w, "and %d more\n", len(items)-rows)
	}
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}

func waits(p *vitals.Percentiles) string {
	if p == nil {
		return "-"
	}
	return fmt.Sprintf("%d/%d/%d ms", p.P50, p.P99, p.P999)
}

func span(seconds *uint64) string {
	const minute, hour, day = 60, 3600, 86400
	switch {
	case seconds == nil:
		return "-"
	case *seconds < 2*minute:
		return fmt.Sprintf("%d s", *seconds)
	case *seconds < 2*hour:
		return fmt.Sprintf("%d min", *seconds/minute)
	case *seconds < 2*day:
		return fmt.Sprintf("%d h", *seconds/hour)
	default:
		return fmt.Sprintf("%d days", *seconds/day)
	}
}
