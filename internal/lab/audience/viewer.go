package audience

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

const (
	viewerTimeout = 2 * time.Second
	viewerTries   = 3
)

// A viewer reloads its playlist once a segment, and asks the next gateway each time.
type viewer struct {
	*reader
	random *rand.Rand
	// missed is an entry that no gateway served. Asking again while it is listed tells a loss from a passing failure.
	missed *record.Entry
}

func (a *audience) view(ctx context.Context, index int) {
	plan := a.Plan.Viewers[index]
	c := &a.Plan.Channels[plan.Channel]
	v := viewer{reader: a.newReader(uint32(index+1), c, plan.Rendition), random: a.Plan.Rand("viewer", index)}
	v.gateway = v.random.IntN(len(a.gateways))
	for _, b := range c.Broadcasts {
		end := b.FirstDue + time.Duration(b.Segments)*c.Period
		for at := b.FirstDue + time.Duration(v.random.Int64N(int64(c.Period))); at < end && a.Clock.Sleep(ctx, at); {
			v.play()
			at = max(at+c.Period, a.Clock.Now())
		}
	}
}

func (v *viewer) play() {
	played := v.end
	if !v.retry(v.reload) {
		return
	}
	var wanted []record.Entry
	missed := v.missed
	if v.missed = nil; missed != nil && slices.Contains(v.entries, *missed) {
		wanted = append(wanted, *missed)
	}
	// A player that has fallen behind skips to the live edge.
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
		ok := v.retry(func() int { return v.fetch(e) })
		if ok && (missed != nil && e == *missed || v.random.Float64() < v.Plan.Scenario.Viewers.ProofShare) {
			ok = v.retry(func() int { return v.fetchProof(e) })
		}
		if !ok {
			v.missed = &e
			v.retry(v.reload)
			return
		}
	}
}

// retry makes a request at one gateway after another.
func (v *viewer) retry(request func() (status int)) bool {
	for range viewerTries {
		if v.gateway += 1 + v.random.IntN(len(v.gateways)-1); request() == http.StatusOK {
			return true
		}
	}
	return false
}

func (v *viewer) reload() int { return v.playlist(nil, v.Clock.Now()+viewerTimeout) }

func (v *viewer) fetch(entry record.Entry) int {
	e := &record.Fetch{Position: entry.Position, Listed: entry.Hash}
	path := fmt.Sprintf("%s/%d-%s.ts", v.path, entry.Named, entry.Hash)
	e.Request = v.get(path, v.Clock.Now()+viewerTimeout, func(body []byte) { e.Got = proof.Sum(body) })
	v.Record.Write(e)
	return int(e.Status)
}

func (v *viewer) fetchProof(entry record.Entry) int {
	e := &record.Proof{Position: entry.Position, Listed: entry.Hash}
	path := fmt.Sprintf("/hls/%s/%d.proof", v.channel.Name, entry.Named)
	e.Request = v.get(path, v.Clock.Now()+viewerTimeout, func(body []byte) { e.Body = append(e.Body, body...) })
	v.Record.Write(e)
	return int(e.Status)
}
