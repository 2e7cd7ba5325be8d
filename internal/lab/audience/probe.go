package audience

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

const (
	probeTimeout = 2 * time.Second
	probeTries   = 3
)

// A probe gathers evidence for the audit. It reloads a playlist once a segment, and unlike a player sends each
// request to another gateway, so that they are held to each other's answers.
type probe struct {
	*reader
	random *rand.Rand
	// origin is the gateway that a CDN would ask first for the channel.
	origin int
	// missed is an entry that no gateway served. Asking again while it is listed tells a loss from a passing failure.
	missed *record.Entry
}

func (a *audience) probe(ctx context.Context, index int) {
	plan := a.Plan.Viewers[index]
	c := &a.Plan.Channels[plan.Channel]
	v := probe{reader: a.newReader(uint32(index+1), c, plan.Rendition), random: a.Plan.Rand("viewer", index)}
	v.gateway, v.origin = v.random.IntN(len(a.gateways)), a.Plan.Rand("origin", c.Index).IntN(len(a.gateways))
	for _, b := range c.Broadcasts {
		end := b.FirstDue + time.Duration(b.Segments)*c.Period
		for at := b.FirstDue + time.Duration(v.random.Int64N(int64(c.Period))); at < end && a.Clock.Sleep(ctx, at); {
			v.sample()
			if v.hasParts() {
				v.sampleParts()
			}
			at = max(at+c.Period, a.Clock.Now())
		}
	}
}

func (v *probe) sample() {
	played := v.end
	if !v.retry(v.reload) {
		return
	}
	var wanted []record.Entry
	missed := v.missed
	if v.missed = nil; missed != nil && slices.Contains(v.entries, *missed) {
		wanted = append(wanted, *missed)
	}
	// One that has fallen behind skips to the live edge.
	for _, e := range v.entries[max(0, len(v.entries)-3):] {
		if e.Position >= played {
			wanted = append(wanted, e)
		}
	}
	if v.random.Float64() < v.Plan.Scenario.Viewers.OldestShare && len(v.entries) > 0 {
		wanted = append(wanted, v.entries[0])
	}
	for _, e := range wanted {
		if e.Gap {
			continue
		}
		ok := v.retry(func() int { return v.fetch(e, probeTimeout) })
		if ok && (missed != nil && e == *missed || v.random.Float64() < v.Plan.Scenario.Viewers.ProofShare) {
			ok = v.retry(func() int { return v.prove(e) })
		}
		if !ok {
			v.missed = &e
			v.retry(v.reload)
			return
		}
	}
}

// retry makes a request at one gateway after another.
func (v *probe) retry(request func() (status int)) bool {
	for try := range probeTries {
		if v.gateway += 1 + v.random.IntN(len(v.gateways)-1); try == 0 && v.Plan.Scenario.Viewers.ByChannel {
			v.gateway = v.origin
		}
		if request() == http.StatusOK {
			return true
		}
	}
	return false
}

func (v *probe) reload() int { return v.playlist(nil, v.Clock.Now()+probeTimeout) }

func (v *probe) prove(entry record.Entry) int {
	e := v.fetchProof(entry, probeTimeout)
	v.Record.Write(e)
	return int(e.Status)
}
