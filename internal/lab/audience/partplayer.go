package audience

import (
	"context"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// A partPlayer is one visit to the web player on a low-latency channel. For each segment it makes one blocking reload,
// and then asks for each part until the last. If the parts stop, it plays the rest from the whole segment.
type partPlayer struct {
	*player
	parts partBuffer
	// list and whole are the last playlist.
	list  *record.PartList
	whole listing
	// started is when the picture first moved.
	started record.Time
}

func (p *player) playParts(ctx context.Context) {
	v := &partPlayer{player: p, parts: newPartBuffer()}
	v.opened = v.media.Clock.Now()
	ended := v.follow(ctx)
	left := v.left(ctx)
	if !v.parts.playing {
		v.note(record.NoPicture, v.opened, left)
		return
	}
	if !ended && v.parts.dry < left {
		v.note(record.LowLatencyStall, v.parts.dry, left)
	}
	v.note(record.LowLatencyVisit, v.started, left)
}

// follow plays from the live edge, and reports whether it came to the end of the broadcast.
func (p *partPlayer) follow(ctx context.Context) (ended bool) {
	for p.reloadParts(ctx, nil) && p.whole.ended {
		p.media.Clock.Sleep(ctx, p.media.Clock.Now()+offAirRetry)
	}
	if ctx.Err() != nil {
		return false
	}
	for position := p.list.Next; p.reloadParts(ctx, &position); position++ {
		if p.whole.ended && position >= p.list.Next {
			return true
		}
		// It does not fetch a backlog that it would jump over.
		for ; position+initialSegments < p.list.Next; position++ {
			p.skip()
		}
		if played, complete := p.loadParts(ctx, position); !complete {
			p.loadRest(ctx, position, played)
		}
	}
	return false
}

// reloadParts tries until it has a playlist, and reports false if the viewer leaves first.
func (p *partPlayer) reloadParts(ctx context.Context, wait *proof.Position) bool {
	r := p.media
	for ctx.Err() == nil {
		began := r.Clock.Now()
		status := p.failover(ctx, r, func() int {
			p.list, p.whole = r.partList(wait, requestSilence)
			return int(p.list.Status)
		})
		if status == http.StatusOK {
			return true
		}
		r.Clock.Sleep(ctx, began+errorRetry)
	}
	return false
}

// loadParts returns how much of a segment it got in parts, and whether that is all.
func (p *partPlayer) loadParts(ctx context.Context, position proof.Position) (played time.Duration, complete bool) {
	r, listed := p.media, p.list.Parts
	if len(listed) == 0 || listed[len(listed)-1].Position < position || !p.parts.takesParts(r.Clock.Now()) {
		return 0, false
	}
	for name := (record.PartName{Position: position}); ; name.Index++ {
		var chain *proof.PartProof
		p.failover(ctx, r, func() (status int) {
			r.hedge = nil // The request is held, so silence says nothing.
			status, chain = r.fetchPart(&record.PartFetch{PartName: name}, p.keepProof(), requestSilence)
			return status
		})
		if chain == nil {
			return played, false
		}
		input, end := chain.Part.Input(), time.Duration(name.Index+1)*partLength
		if chain.Part.Last {
			end = time.Duration(input.DurationMs) * time.Millisecond
		}
		p.add(end-played, true)
		if played = end; chain.Part.Last {
			p.noteDelay(time.UnixMilli(int64(input.Time)).Add(end))
			return played, true
		}
	}
}

// loadRest waits for a segment's listing, and plays what its parts lacked.
func (p *partPlayer) loadRest(ctx context.Context, position proof.Position, played time.Duration) {
	r := p.playlists
	for r.ended = false; r.end <= position; {
		if ctx.Err() != nil || r.ended {
			return
		}
		began := r.Clock.Now()
		if p.failover(ctx, r, func() int { return p.reload(&position) }) != http.StatusOK {
			r.Clock.Sleep(ctx, began+errorRetry)
		}
	}
	e := record.Entry{Position: position, Gap: true}
	if first := r.entries[0].Position; position >= first {
		e = r.entries[position-first]
	}
	if e.Gap {
		r, e = p.stepDown(ctx, e)
	}
	if e.Gap || p.failover(ctx, r, func() int { return r.fetch(e, requestSilence) }) != http.StatusOK {
		p.skip()
		return
	}
	p.add(length(e)-played, played > 0)
}

func (p *partPlayer) add(media time.Duration, inParts bool) {
	now, playing := p.media.Clock.Now(), p.parts.playing
	if stalled := p.parts.add(now, media, inParts); stalled > 0 {
		p.note(record.LowLatencyStall, now-stalled, now)
	}
	if p.parts.playing && !playing {
		p.started = now
		p.note(record.Startup, p.opened, now)
	}
}

// noteDelay takes the time at which the newest frame in the buffer was captured.
func (p *partPlayer) noteDelay(captured time.Time) {
	if p.parts.playing && p.parts.waiting == 0 {
		p.note(record.LowLatencyDelay, captured.Sub(p.media.Clock.At(0)), p.parts.dry)
	}
}
