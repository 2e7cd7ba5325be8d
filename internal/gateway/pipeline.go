package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// A gateway with no workers sends a publisher elsewhere for this long. After that it waits for one, or lists a gap.
	passOnFor = time.Second
	// retryEvery spaces the tries of a copy or a commit.
	retryEvery = 50 * time.Millisecond
)

var (
	errFull  = fmt.Errorf("%w: its memory is full, or that of every gateway that could keep a copy", ingest.ErrUnavailable)
	errShort = fmt.Errorf("%w: this gateway has too little CPU for all of its channels", ingest.ErrOverloaded)
)

// process is a segment's whole path through the gateway.
func (g *gateway) process(ctx context.Context, s *submission, in wholeSegment) (ingest.Result, error) {
	// A publisher can go elsewhere, but an encoder's last segments cannot.
	if g.draining.Load() && !in.Delegated {
		return ingest.Result{}, errDraining
	}
	if !g.hasWorkers.Load() && !in.Delegated && time.Since(in.Ingested) < passOnFor {
		return ingest.Result{}, fmt.Errorf("%w: it has no workers", ingest.ErrUnavailable)
	}
	// A segment that is overdue buys nothing, and opening it makes its gap.
	if err := g.cannotStart(in.Source.Channel); err != nil && time.Since(in.Ingested) < playlist.Deadline {
		return ingest.Result{}, err
	}
	if !g.valve.Admits(in.Source.Channel) {
		return ingest.Result{}, errShort
	}
	if g.segmentStore.Full() {
		return ingest.Result{}, errFull
	}

	channel, err := g.channel(in.Source.Channel, in.Delegated)
	if err == nil {
		channel, err = g.asBroadcast(ctx, &in.Source, channel)
	}
	if err != nil {
		return ingest.Result{}, err
	}
	seg, err := g.read(channel, &in)
	if err != nil {
		return ingest.Result{}, err
	}
	if !g.segmentStore.Admits(seg.Source.Channel, mostBytes(seg), time.Duration(seg.Source.DurationMs)*time.Millisecond) {
		return ingest.Result{}, errFull
	}
	reserved, ok := g.segmentStore.Reserve(mostBytes(seg))
	if !ok {
		return ingest.Result{}, errFull
	}
	defer g.segmentStore.Release(reserved)
	release, err := g.admit(ctx, channel, seg.Source.DurationMs)
	if err != nil {
		return ingest.Result{}, err
	}
	opened, err := g.playlists.Open(ctx, seg.Source, in.Ingested)
	if err != nil {
		release()
		return ingest.Result{}, passing(err)
	}
	if opened.Entry != nil {
		release()
		return result(opened.Entry, channel, nil), nil
	}
	close(s.opened)
	if in.Overdue > 0 {
		// If this fails, the deadline of this position settles them.
		go g.playlists.Skip(ctx, in.Source.Channel, in.Source.Broadcast, in.Overdue) //nolint:errcheck // See above.
	}

	whole := false
	defer func() { g.valve.Ended(whole) }()
	seg.Resent = opened.Reopened
	outputs, abandoned := g.transcode(seg, release)
	s.transcoded.Store(new(time.Now()))
	if abandoned && !in.Delegated {
		// Its publisher has gone to a gateway that can list all of it.
		outputs = nil
		pace.Sleep(ctx, time.Until(in.Ingested.Add(playlist.Deadline)))
	}
	entry, err := g.list(ctx, channel, &in, seg, outputs)
	if err != nil {
		return ingest.Result{}, err
	}
	if !entry.Gap() {
		g.mu.Lock()
		g.scheduler.Listed(time.Now(), seg)
		g.mu.Unlock()
	}
	r := result(&entry, channel, outputs)
	g.count(&in, r)
	whole = !r.Gap && !r.Partial
	return r, nil
}

// read binds a source to its broadcaster, and works out its jobs.
func (g *gateway) read(channel *registry.Channel, in *wholeSegment) (*scheduler.Segment, error) {
	source, hash := &in.Source, proof.Sum(in.Data)
	switch {
	case in.Delegated:
		source.Hash = hash
		g.incarnation.Sign(g.network.Key, source)
	case !channel.Certificate.Broadcaster.Signs(g.network.Key, source):
		return nil, fmt.Errorf("%w: the segment is not signed by the key of channel %q's account", ingest.ErrUnauthorized, source.Channel)
	case source.Hash != hash:
		return nil, fmt.Errorf("%w segment: its bytes are not the ones that were signed", ingest.ErrMalformed)
	}
	expect, err := engine.Expect(g.network.Engine, source, in.Data)
	if err != nil {
		return nil, fmt.Errorf("%w segment: %w", ingest.ErrMalformed, err)
	}
	seg := &scheduler.Segment{
		Source: source, Data: in.Data, Expect: expect, Ingested: in.Ingested,
		Account: channel.Account, RateCap: g.registry.RateCap(channel.Account),
		Jobs: make([]proof.Job, len(channel.Ladder)),
	}
	digest := proof.Digest(g.network.Key, source)
	for i, profile := range channel.Ladder {
		seg.Jobs[i] = proof.Job{Channel: source.Channel, Position: source.Position, Source: digest, Profile: profile, Engine: g.network.Engine}
	}
	return seg, nil
}

// mostBytes bounds a segment's renditions.
func mostBytes(seg *scheduler.Segment) (bytes int) {
	for i := range seg.Jobs {
		bytes += seg.Expect.MaxBytes(seg.Jobs[i].Profile)
	}
	return bytes
}

// transcode waits for the outputs that pass their checks in time. It calls dispatched once the first tickets are out.
// It abandons the jobs if this gateway cannot list them while others could.
func (g *gateway) transcode(seg *scheduler.Segment, dispatched func()) (outputs []scheduler.Output, abandoned bool) {
	done := make(chan []scheduler.Output, 1)
	seg.Done = func(outputs []scheduler.Output) { done <- outputs }
	g.mu.Lock()
	g.scheduler.Submit(time.Now(), seg)
	g.mu.Unlock()
	dispatched()

	check := time.NewTicker(checkEvery)
	defer check.Stop()
	for {
		select {
		case outputs = <-done:
			return outputs, abandoned && len(outputs) < len(seg.Jobs)
		case <-check.C:
			if channel := seg.Source.Channel; g.sentAway(channel) != nil && g.cannotList(channel) != nil {
				abandoned = true
				g.mu.Lock()
				g.scheduler.Abandon(time.Now(), seg)
				g.mu.Unlock()
			}
		}
	}
}

// list decides the position. It keeps trying with the outputs in hand until the segment is overdue, and then offers a gap.
func (g *gateway) list(ctx context.Context, channel *registry.Channel, in *wholeSegment, seg *scheduler.Segment, outputs []scheduler.Output) (playlist.Entry, error) {
	timely, cancel := context.WithDeadline(ctx, in.Ingested.Add(playlist.Deadline))
	defer cancel()
	var listing playlist.Listing
	var until playlist.Time
	if len(outputs) > 0 && g.awaitLodged(timely, seg.Jobs) == nil {
		listing, until = g.hold(timely, channel, in, outputs)
	}
	for {
		entry, err := g.playlists.Decide(ctx, &in.Source, in.Ingested, listing, until, seg.Resent)
		if !errors.Is(err, playlink.ErrUnavailable) || !pace.Sleep(timely, retryEvery) {
			return entry, passing(err)
		}
	}
}

// hold seals the outputs, and has a second gateway hold them. It returns a gap if none has when ctx ends.
func (g *gateway) hold(ctx context.Context, channel *registry.Channel, in *wholeSegment, outputs []scheduler.Output) (playlist.Listing, playlist.Time) {
	listing := playlist.Listing{Renditions: make([]playlist.Rendition, len(outputs))}
	blobs := make([]segmentstore.Blob, len(outputs), len(outputs)+1)
	for i, out := range outputs {
		blobs[i] = segmentstore.Blob{Hash: out.Receipt.Output, Data: out.Data}
		listing.Renditions[i] = playlist.Rendition{
			Name: out.Receipt.Job.Profile.Name, Hash: out.Receipt.Output, Bytes: uint32(len(out.Data)),
			Width: out.Shape.Width, Height: out.Shape.Height, Codecs: out.Shape.Codecs,
		}
	}
	sealed := g.seal(channel, in, outputs)
	listing.Proof = proof.Sum(sealed)
	blobs = append(blobs, segmentstore.Blob{Hash: listing.Proof, Data: sealed})
	for {
		holders, until, err := g.segmentStore.Hold(ctx, in.Source.Channel, blobs)
		if err == nil {
			listing.Holders = holders
			return listing, until
		}
		if !pace.Sleep(ctx, retryEvery) {
			return playlist.Listing{}, 0
		}
	}
}

// seal returns the encoded proof of a segment's accepted outputs.
func (g *gateway) seal(channel *registry.Channel, in *wholeSegment, outputs []scheduler.Output) []byte {
	p := proof.Proof{Channel: channel.Certificate, Source: in.Source, Gateway: *g.incarnation.Certificate}
	if in.Delegated {
		p.Delegation = channel.Delegation
	}
	p.Seal.Source = outputs[0].Receipt.Job.Source
	p.Receipts, p.Seal.Receipts = make([]proof.Receipt, len(outputs)), make([]proof.Hash, len(outputs))
	for i := range outputs {
		p.Receipts[i] = outputs[i].Receipt
		p.Seal.Receipts[i] = proof.Digest(g.network.Key, &p.Receipts[i])
	}
	g.incarnation.Sign(g.network.Key, &p.Seal)
	return canon.Append(make([]byte, 0, 512+256*len(outputs)), &p)
}

// result reports the entry that stands, which another gateway may have decided.
func result(entry *playlist.Entry, channel *registry.Channel, outputs []scheduler.Output) ingest.Result {
	r := ingest.Result{Gap: entry.Gap(), Partial: !entry.Gap() && len(entry.Renditions) < len(channel.Ladder)}
	r.Renditions = make([]ingest.Output, len(entry.Renditions))
	for i, listed := range entry.Renditions {
		r.Renditions[i].Name = listed.Name
		if k := slices.IndexFunc(outputs, func(o scheduler.Output) bool { return o.Receipt.Output == listed.Hash }); k >= 0 {
			r.Renditions[i].Data = outputs[k].Data
		}
	}
	return r
}
