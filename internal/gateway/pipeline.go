package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A gateway with no workers sends a publisher elsewhere for this long. After that it waits for one, or lists a gap.
	passOnFor = time.Second
	// retryEvery spaces the tries of a copy or a commit.
	retryEvery = 50 * time.Millisecond
)

var errNoWorkers = fmt.Errorf("%w: it has no workers", ingest.ErrUnavailable)

var errFull = fmt.Errorf("%w: its memory is full, or that of every gateway that could keep a copy", ingest.ErrUnavailable)

// process is a segment's whole path through the gateway, from its first frame or from its end.
func (g *gateway) process(ctx context.Context, s *submission, in *ingest.Segment) (ingest.Result, error) {
	first := in.Stream.Snapshot()
	if err := cmp.Or(first.Err, g.refuse(in, first.Trailer)); err != nil {
		return ingest.Result{}, err
	}
	channel, err := g.channel(in.Header.Channel, in.Delegated)
	if err == nil {
		channel, err = g.asBroadcast(ctx, &in.Header, channel)
	}
	if err != nil {
		return ingest.Result{}, err
	}
	t, err := g.newTranscoding(channel, in, first)
	if err != nil {
		return ingest.Result{}, err
	}
	t.planJobs()
	if err := g.checkInput(t, t.source); err != nil {
		return ingest.Result{}, err
	}

	// Room, funds and the position come before any work.
	if err := g.reserve(t, in.Delegated); err != nil {
		return ingest.Result{}, err
	}
	defer g.releaseRoom(t)
	release, err := g.admit(ctx, t, t.basis(t.source))
	if err != nil {
		return ingest.Result{}, err
	}
	t.claim = g.playlists.Claim(ctx, t.Header, t.nominalEnd(), in.SentMs)
	defer t.claim.Close()
	t.MayBuy = t.claim.Sure
	opened, err := g.takePosition(ctx, s, t, in)
	if err == nil && opened.Entry == nil {
		// The sender may have left during the waits above. The position is this gateway's to yield all the same.
		if err = in.Stream.Snapshot().Err; err == nil {
			t.Resent = opened.Reopened && t.source != nil && !sole(in)
			g.start(t)
		} else {
			s.open()
		}
	}
	if release(); errors.Is(err, playlist.ErrFenced) {
		// The playlist group hears of a suspension before this gateway does.
		if g.registry.Refresh(ctx); g.registry.Suspended(t.Header.Channel) {
			err = errSuspended
		}
	}
	if err != nil {
		return ingest.Result{}, passing(err)
	} else if opened.Entry != nil {
		return result(opened.Entry, channel, nil), nil
	}
	s.open()
	if in.Overdue > 0 {
		// If this fails, the deadline of this position settles them.
		go g.playlists.Skip(ctx, t.Header.Channel, t.Header.Broadcast, in.Overdue) //nolint:errcheck // See above.
	}

	if err := g.follow(s.arriving, t, in); err != nil {
		return ingest.Result{}, err
	}
	abandoned := g.awaitOutputs(t)
	s.transcoded.Store(new(time.Now()))
	renditions := g.renditions(t)
	if abandoned && !in.Delegated {
		// Its publisher has gone to a gateway that can list all of it.
		renditions = nil
		pace.Sleep(ctx, time.Until(t.source.Ingested.Add(playlist.Deadline)))
	}
	entry, renditions, err := g.list(ctx, t, in.Delegated, opened.Reopened && !sole(in), renditions)
	if err != nil {
		return ingest.Result{}, err
	}
	if !entry.Gap() {
		g.listed(t)
	}
	r := result(&entry, channel, renditions)
	if r.Gap || r.Partial && len(t.Outputs) < len(t.Ladder) {
		r.Cause = g.gapCause(t, r.Gap, abandoned)
	}
	r.Concealed = len(t.Outputs) > 0 && validate.Concealed(t.Outputs[0].Data)
	g.count(t.source, r)
	g.noteListed(t, renditions)
	return r, nil
}

// refuse says why this gateway should not begin a segment now. The trailer is nil unless the segment has ended.
func (g *gateway) refuse(in *ingest.Segment, trailer *segment.Trailer) error {
	var age time.Duration
	if trailer != nil {
		age = time.Since(trailer.Ingested)
	}
	// A publisher can go elsewhere, but an encoder's last segments cannot.
	if g.draining.Load() && !in.Delegated {
		return errDraining
	}
	if (!g.hasWorkers.Load() || g.passingOn.Load()) && !in.Delegated && age < passOnFor {
		return errNoWorkers
	}
	// A segment that is overdue buys nothing, and opening it makes its gap.
	if err := g.cannotStart(in.Header.Channel); err != nil && age < playlist.Deadline {
		return err
	}
	return nil
}

// Note implements ingest.Noter. It tells the playlist group of a segment that this gateway does not take now, so that its gap is on time if no other does.
func (g *gateway) Note(ctx context.Context, in *ingest.Segment) {
	now, header := in.Stream.Snapshot(), in.Header
	channel, err := g.channel(header.Channel, in.Delegated)
	if err != nil || now.Err != nil {
		return
	}
	noted, end := notedSegment{header.Broadcast, header.Position, now.Trailer != nil}, beginning(in, now).Add(milliseconds(header.NominalMs))
	if noted.whole {
		end = now.Trailer.Ingested
	}
	stored, _ := g.inputs.LoadOrStore(header.Channel, new(input))
	last := &stored.(*input).noted
	if was := last.Load(); was != nil && *was == noted {
		return
	}
	// A stream key alone must not be enough to make a gap.
	signer, key := &channel.Certificate.Broadcaster, g.network.Key
	if in.Delegated || signer.Signs(key, &header) || noted.whole && now.Trailer.Source.Follows(&header) && signer.Signs(key, &now.Trailer.Source) {
		go func() {
			if g.playlists.Note(context.WithoutCancel(ctx), &header, end) == nil {
				last.Store(&noted)
			}
		}()
	}
}

type notedSegment struct {
	broadcast uint64
	position  proof.Position
	whole     bool
}

func sole(in *ingest.Segment) bool { return in.Sole != nil && in.Sole() }

// takePosition opens the position of a whole source, and leases that of one that is arriving.
// A lease waits for any other gateway that has the position, but no longer than the segment takes to end.
func (g *gateway) takePosition(ctx context.Context, s *submission, t *transcoding, in *ingest.Segment) (playlink.Opened, error) {
	if t.source != nil {
		t.claim.End(&t.source.Source, t.source.Ingested, sole(in))
		return t.claim.Take(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(checkEvery, func() {
		if !in.Delegated {
			s.open() // Its publisher would otherwise take the wait for silence.
		}
		_, _ = in.Await(ctx) // Whatever ends the stream ends the wait.
		cancel()
	}).Stop()
	leased, err := t.claim.Take(ctx)
	if leased.Entry != nil || errors.Is(ctx.Err(), context.Canceled) && err != nil {
		return leased, errWantsWhole
	}
	return leased, err
}

// hold has a second gateway hold the outputs and their proof. It returns a gap if none has when ctx ends.
func (g *gateway) hold(ctx context.Context, src *source, renditions []rendition, sealed []byte) (playlist.Listing, playlist.Time) {
	listing := playlist.Listing{Renditions: make([]playlist.Rendition, len(renditions)), Time: src.Source.Time, Captions: src.expect.CaptionChannels()}
	blobs := make([]segmentstore.Blob, len(renditions), len(renditions)+1)
	for i, r := range renditions {
		listing.Renditions[i], blobs[i] = r.Rendition, segmentstore.Blob{Hash: r.Hash, Data: r.data}
	}
	listing.Proof = proof.Sum(sealed)
	blobs = append(blobs, segmentstore.Blob{Hash: listing.Proof, Data: sealed})
	for {
		copied := g.link.beginCopy(distinctBytes(renditions))
		holders, until, err := g.segmentStore.Hold(ctx, src.Source.Channel, blobs)
		if copied(err == nil); err == nil {
			listing.Holders = holders
			return listing, until
		}
		if !pace.Sleep(ctx, retryEvery) {
			return playlist.Listing{}, 0
		}
	}
}

// result reports the entry that stands, which another gateway may have decided.
func result(entry *playlist.Entry, channel *registry.Channel, renditions []rendition) ingest.Result {
	r := ingest.Result{Gap: entry.Gap(), Partial: !entry.Gap() && entry.Lacks(channel.Ladder)}
	if r.Gap {
		r.Cause = decidedElsewhere
	}
	r.Renditions = make([]ingest.Output, len(entry.Renditions))
	for i, listed := range entry.Renditions {
		r.Renditions[i].Name = listed.Name
		if k := slices.IndexFunc(renditions, func(r rendition) bool { return r.Hash == listed.Hash }); k >= 0 {
			r.Renditions[i].Data = renditions[k].data
		}
	}
	return r
}
