package pipeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/status"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// conclude tells all who follow a segment of its decision.
func (p *Pipeline) conclude(t *transcoding, entry *playview.Entry, renditions []rendition) ingest.Result {
	r, level, bytes := result(entry, t.channel, renditions), admission.LevelOf(len(t.Ladder), t.result.Cut), 0
	p.tellFleet(t, entry)
	// A lower rung that stands in for one that was wanted is a loss too.
	r.Partial = r.Partial || t.onDemand && !t.isComplete() && slices.Contains(t.offered, entry.Proof)
	if r.Gap || r.Partial && !t.isComplete() {
		if r.Cause = p.cause(t, r.Gap); !r.Gap && t.onDemand {
			r.Cause += "; where a lower rung was made, viewers get that"
		}
	} else {
		bytes = distinctBytes(renditions)
	}
	if r.Partial && !t.in.Pinned && (t.result.Cut > 0 || p.Fleet.LineTrouble() != "") {
		r.Elsewhere = p.Peers.Advise()
	} else if t.cameWhole && !t.in.Pinned {
		r.Elsewhere = p.Peers.AdviseIfAvoided(t.Header)
	}
	r.Concealed = len(t.result.Outputs) > 0 && validate.Concealed(t.result.Outputs[0].Data)
	p.Admission.Listed(t.Header.Channel, level, len(t.source.Whole.Data), bytes)
	t.times.Decided = time.Now()
	p.Channels.Note(&status.Decision{
		Source: t.source, FreshBytes: freshBytes(t.source.Expect), Result: r, Level: level, Price: price(renditions),
		Awake: p.Awake(), Attempts: t.result.Attempts, Times: t.times,
		LowLatency: t.channel.Settings.GetLowLatency(), PartsObstacle: t.partsObstacle, OnDemand: t.onDemand, Resting: t.resting,
	})
	return r
}

// tellFleet passes a decision on. Until then, no worker is asked for a result that was on its way when its link ended.
func (p *Pipeline) tellFleet(t *transcoding, entry *playview.Entry) {
	if entry.Gap() {
		p.Fleet.Unlisted(t.work)
	} else {
		p.Fleet.Listed(t.work)
	}
}

// cause says why a segment is a gap in all of its renditions or in some, in words for its broadcaster.
func (p *Pipeline) cause(t *transcoding, all bool) string {
	switch delay := p.delay(t, t.times.Cleared()); {
	case delay != "":
		return delay
	case t.cutShort():
		return "this gateway lost touch with the ledger or with the other gateways"
	case all && len(t.result.Outputs) > 0:
		return "its renditions were made, but the ledger or a second gateway did not take them within 6 s"
	}
	return p.Fleet.Cause(&t.Request, &t.result)
}

// delay names what took most of a segment's 6 s, if that was neither its workers nor its listing. It could be worked on from cleared.
func (p *Pipeline) delay(t *transcoding, cleared time.Time) string {
	switch ingested := t.source.Ingested; {
	case p.Channels.Slept(ingested, p.Awake()) > deadlines.Gap/2:
		return "this gateway was paused or short of CPU; neither the encoder nor a worker is at fault"
	case cleared.Sub(ingested) <= deadlines.Gap/2:
		return ""
	case t.in.Delegated:
		return "the ledger did not give it funds and its position in time"
	}
	return "it did not get its position in time; check the ledger, and the publisher's uplink"
}

// alreadyDecided reports a segment whose position was decided before this gateway could begin it.
func (p *Pipeline) alreadyDecided(t *transcoding, entry *playview.Entry) ingest.Result {
	r := result(entry, t.channel, nil)
	if r.Gap {
		r.Cause = cmp.Or(p.delay(t, time.Now()), r.Cause)
	}
	return r
}

// result reports the entry that stands, which another gateway may have decided.
func result(entry *playview.Entry, channel *registry.Channel, renditions []rendition) ingest.Result {
	r := ingest.Result{Gap: entry.Gap(), Partial: !entry.Gap() && entry.Lacks(channel.Ladder)}
	if r.NoPicture = r.Partial && !entry.HasPicture(); r.Gap {
		r.Cause = ingest.CauseLateInput
	}
	r.Renditions = make([]ingest.Output, 0, len(entry.Renditions))
	for _, listed := range entry.Renditions {
		if listed.StandsIn() {
			continue
		}
		output := ingest.Output{Name: listed.Name}
		if k := slices.IndexFunc(renditions, func(r rendition) bool { return r.Hash == listed.Hash }); k >= 0 {
			output.Data = renditions[k].data
		}
		r.Renditions = append(r.Renditions, output)
	}
	return r
}
