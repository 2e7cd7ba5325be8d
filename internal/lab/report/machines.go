package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// A Spread says how one figure differs between machines, or between gateways.
type Spread struct {
	Median Number `json:"median"`
	P90    Number `json:"p90"`
	Worst  Number `json:"worst"`
}

func spreadOf[T any](all []T, figure func(T) Number) Spread {
	if len(all) == 0 {
		return Spread{unknown, unknown, unknown}
	}
	values := make([]Number, len(all))
	for i, one := range all {
		values[i] = figure(one)
	}
	slices.Sort(values)
	at := func(share float64) Number { return values[int(math.Ceil(share*float64(len(values))))-1] }
	return Spread{at(0.5), at(0.9), at(1)}
}

func (s Spread) String() string { return fmt.Sprintf("%.4g/%.4g/%.4g", s.Median, s.P90, s.Worst) }

// Machines says what the hosts did during the load. docs/internals/lab.md defines the fields.
type Machines struct {
	Count    int    `json:"count"`
	User     Spread `json:"user_percent"`
	Kernel   Spread `json:"kernel_percent"`
	Stolen   Spread `json:"stolen_percent"`
	Disk     Spread `json:"disk_percent"`
	Idle     Spread `json:"idle_percent"`
	CoreWait Spread `json:"core_wait_percent"`
	DiskWait Spread `json:"disk_wait_percent"`
	Sent     Spread `json:"sent_mbit_s"`
	Resent   Spread `json:"resent_packets_per_s"`
}

// A machineSpan has a host's first and last readings.
type machineSpan struct{ first, last *record.Machine }

func (m *machineSpan) add(e *record.Machine) { m.first, m.last = cmp.Or(m.first, e), e }

func (f *facts) machineFigures() Machines {
	spans := slices.Collect(maps.Values(f.machines))
	type counter = func(*record.Machine) time.Duration
	percent := func(part, whole counter) Spread {
		return spreadOf(spans, func(m *machineSpan) Number {
			return 100 * ratio(part(m.last)-part(m.first), whole(m.last)-whole(m.first))
		})
	}
	perSecond := func(count func(*record.Machine) uint64, unit Number) Spread {
		return spreadOf(spans, func(m *machineSpan) Number {
			return ratio(count(m.last)-count(m.first), (m.last.At-m.first.At).Seconds()) / unit
		})
	}
	cores := func(e *record.Machine) time.Duration { return e.User + e.Kernel + e.Stolen + e.Disk + e.Idle }
	clock := func(e *record.Machine) time.Duration { return e.At }
	return Machines{
		Count:    len(spans),
		User:     percent(func(e *record.Machine) time.Duration { return e.User }, cores),
		Kernel:   percent(func(e *record.Machine) time.Duration { return e.Kernel }, cores),
		Stolen:   percent(func(e *record.Machine) time.Duration { return e.Stolen }, cores),
		Disk:     percent(func(e *record.Machine) time.Duration { return e.Disk }, cores),
		Idle:     percent(func(e *record.Machine) time.Duration { return e.Idle }, cores),
		CoreWait: percent(func(e *record.Machine) time.Duration { return e.CoreWait }, clock),
		DiskWait: percent(func(e *record.Machine) time.Duration { return e.DiskWait }, clock),
		Sent:     perSecond(func(e *record.Machine) uint64 { return e.SentBytes }, 1e6/8),
		Resent:   perSecond(func(e *record.Machine) uint64 { return e.ResentPackets }, 1),
	}
}

func (m Machines) summarize(line func(label, format string, args ...any)) {
	if m.Count == 0 {
		return
	}
	show := func(s Spread) string {
		if m.Count == 1 {
			return fmt.Sprintf("%.1f", s.Median)
		}
		return fmt.Sprintf("%.1f/%.1f/%.1f", s.Median, s.P90, s.Worst)
	}
	line("cores %", "user %s, kernel %s, stolen %s, disk %s, idle %s", show(m.User), show(m.Kernel), show(m.Stolen), show(m.Disk), show(m.Idle))
	line("machines", "a thread waited for a core %s%% of the time, and for a disk %s%%; sent %s Mbit/s, resent %s packets a second",
		show(m.CoreWait), show(m.DiskWait), show(m.Sent), show(m.Resent))
}

// ByGateway spreads the waits of the channels that each gateway is the first choice of.
type ByGateway struct {
	P50  Spread `json:"p50_ms"`
	P99  Spread `json:"p99_ms"`
	Late Spread `json:"late"`
}

func (t *tally) byGateway() ByGateway {
	all := slices.Collect(maps.Values(t.Gateways))
	return ByGateway{
		P50:  spreadOf(all, func(w *window) Number { return w.Wait.quantiles().P50 }),
		P99:  spreadOf(all, func(w *window) Number { return w.Wait.quantiles().P99 }),
		Late: spreadOf(all, func(w *window) Number { return Number(w.Late) }),
	}
}

func (g ByGateway) summarize(line func(label, format string, args ...any)) {
	line("by entry", "the median gateway/90%%/the worst: p50 %v ms, p99 %v ms, late %v", g.P50, g.P99, g.Late)
}
