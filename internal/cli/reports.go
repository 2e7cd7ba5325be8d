package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/admin/vitals"
)

type channelHealth struct{ OneChannel }

type healthResult manage.Health

func (r healthResult) Print(w io.Writer) {
	lines(w, "Channel", r.Channel, "State", r.State, "Gateway", r.Gateway, "No answer from", strings.Join(r.Silent, ","))
	for _, e := range r.Encoders {
		label := "Standby"
		if e.OnAir {
			label = "On air"
		}
		lines(w, label, fmt.Sprintf("%s encoder, by %s from %s", e.Role, strings.ToUpper(e.Protocol), e.Remote))
	}
	for _, one := range r.Restreams {
		lines(w, "Restream", strings.TrimSuffix(fmt.Sprintf("%s to %s is %s: %s", one.ID, one.Server, one.State, one.Detail), ": "))
	}
	if f := r.Feed; f != nil {
		lines(w, "Input", fmt.Sprintf("%dx%d, %g frames a second, %d kbit/s, %s", f.Width, f.Height, f.FrameRate, f.Kbps, f.Codecs),
			"Level", f.Level, "Last minute", fmt.Sprintf("%d segments, of which %d gaps", f.Segments, f.Gaps))
		if f.KeyframeMs > 0 {
			lines(w, "Keyframes", fmt.Sprintf("%.1f s apart", float64(f.KeyframeMs)/1000))
		}
		if f.OnDemand != nil {
			lines(w, "Resting rungs", cmp.Or(strings.Join(f.OnDemand.Resting, ", "), "none"))
		}
		if l := f.LowLatency; l != nil {
			lines(w, "Low latency", fmt.Sprintf("%d of %d segments in parts", l.InParts, f.Segments))
			for _, cause := range l.Delays {
				lines(w, "Delay", cause)
			}
		}
		if f.MedianWaitMs != nil {
			lines(w, "Wait", fmt.Sprintf("median %d ms, longest %d ms", *f.MedianWaitMs, *f.LongestWaitMs))
		}
	}
	if f := r.Frames; f != nil {
		lines(w, "Frames", fmt.Sprintf("video %d in, %d out; audio %d in, %d out", f.VideoIn, f.VideoOut, f.AudioIn, f.AudioOut))
	}
	for _, d := range r.Drops {
		lines(w, "Dropped "+d.What, fmt.Sprintf("%d at %s, the last %d s ago: %s", d.Count, d.Gateway, d.AgeMs/1000, d.Cause))
	}
	for _, t := range r.Troubles {
		fmt.Fprintf(w, "%d s ago\t%s (%d in a row at %s)\n", t.AgeMs/1000, t.Cause, t.Count, t.Gateway)
	}
	printIncidents(w, r.Incidents)
}

func (c channelHealth) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		gateways := vitals.NewClient(ledger.Network.Key, ledger.ID)
		defer gateways.Close()
		health, err := ledger.Health(ctx, gateways, string(c.Account), string(c.Name))
		return c.printOrFail(w, healthResult(health), err)
	})
}

type channelUsage struct {
	Name name       `arg:"" optional:"" help:"The channel. Without it, all of the account's."`
	From time.Time  `help:"The first hour, such as 2027-01-05T09:00:00Z." placeholder:"TIME"`
	To   *time.Time `help:"The hour after the last." placeholder:"TIME"`
	Paged
	Owned
}

type usageResult manage.Usage

func (r usageResult) Print(w io.Writer) {
	fmt.Fprintln(w, "CHANNEL\tHOUR\tSECONDS\tPRICE")
	for _, c := range r.Channels {
		for _, h := range c.Hours {
			fmt.Fprintf(w, "%s\t%s\t%.3f\t%d\n", c.Channel, h.Hour.Format(time.RFC3339), h.Seconds, h.Price)
		}
		span := "in all"
		if c.Incomplete {
			span = "in those that are kept"
		}
		fmt.Fprintf(w, "%s\t%s\t%.3f\t%d\n", c.Channel, span, c.Seconds, c.Price)
	}
	printNext(w, r.Next)
}

func (c channelUsage) Run(ctx context.Context, w io.Writer) error {
	query := manage.UsageQuery{Account: string(c.Account), Channel: string(c.Name), From: c.From, To: c.To, Page: manage.Page(c.Paged)}
	if c.Name == "" {
		query.Account = string(c.account())
	}
	c.manyCalls = true
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		usage, err := ledger.Usage(ctx, query)
		return c.printOrFail(w, usageResult(usage), err)
	})
}
