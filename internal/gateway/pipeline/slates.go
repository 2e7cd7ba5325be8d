package pipeline

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/slate"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file makes the slates that playlist groups order. Each is made afresh from the playlist, so any gateway can make the next.

var slatesMade = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tombola_gateway_slates_total", Help: "Slates that this gateway has listed, or has failed to. No figure of segments counts them.",
}, []string{"outcome"})

const (
	// slateTimeout is when another gateway has long had the order.
	slateTimeout = 2 * time.Second
	// soundTimeout bounds the fetch that tells the format of the channel's sound.
	soundTimeout = 500 * time.Millisecond
)

// A slateMaker is a pipeline with the pictures that it has fetched.
type slateMaker struct {
	*Pipeline
	pictures *slatePictures
}

// MakeSlates runs until ctx ends.
func (p *Pipeline) MakeSlates(ctx context.Context, ledger SlatePictureSource) {
	maker := slateMaker{p, newSlatePictures(ledger)}
	var all sync.WaitGroup
	defer all.Wait()
	for group := range p.Playlists.Groups() {
		all.Go(func() {
			for pace.Sleep(ctx, playlist.AskForSlatesEvery) && !p.Peers.Draining() {
				for _, order := range p.Playlists.SlateOrders(ctx, group) {
					all.Go(func() { maker.fillSlateOrder(ctx, order) })
				}
			}
		})
	}
}

func (p slateMaker) fillSlateOrder(ctx context.Context, order *pb.SlateOrder) {
	ctx, cancel := context.WithTimeout(ctx, slateTimeout)
	defer cancel()
	// A sender that has come back is no failure.
	if err := p.listSlate(ctx, order, nil); err != nil && !errors.Is(err, playview.ErrFenced) && !errors.Is(err, playview.ErrConflict) {
		slatesMade.WithLabelValues("failed").Inc()
		slog.Debug("a slate was not listed", "channel", order.Channel, "position", order.Position, "error", err)
	}
}

// listSlate takes the end of an ad break, once the group has asked for that.
func (p slateMaker) listSlate(ctx context.Context, order *pb.SlateOrder, marks []proof.Cue) error {
	defer p.Registry.Want(order.Channel)()
	if p.Registry.Channel(order.Channel) == nil {
		p.Registry.Refresh(ctx)
	}
	channel, err := p.channel(order.Channel, false)
	if err != nil {
		return err
	} else if !p.Peers.Allows(health.TrustRegistry, order.Channel) {
		return errOutOfTouch
	}
	p.Registry.Keep(order.Channel)
	sealed := &proof.Proof{Channel: channel.Certificate, Delegation: channel.Delegation, Gateway: *p.certificate(), Seal: proof.Seal{Cues: marks}}
	sealed.Source = proof.Source{
		Channel: order.Channel, Broadcast: order.Broadcast, Position: proof.Position(order.Position), DurationMs: slate.DurationMs, Slate: true,
		Time: uint64(time.Now().UnixMilli() - slate.DurationMs/2),
	}
	settings, listing, until := p.reconnectSettings(channel), playview.Listing{}, playview.Time(0)
	if settings.Slate {
		if listing, until, err = p.holdSlate(ctx, channel, order.Index, sealed); err != nil {
			return err
		}
	}
	wanted, err := p.Playlists.AddSlate(ctx, &sealed.Source, proof.Digest(p.Network.Key, &sealed.Source), listing, until, settings)
	if len(wanted) > 0 && marks == nil {
		return p.listSlate(ctx, order, wanted)
	} else if err == nil && settings.Slate {
		slatesMade.WithLabelValues("listed").Inc()
		p.offerToRestreams(order.Channel, sealed.Source.Position)
	}
	return err
}

// holdSlate completes a slate's proof, and has two gateways hold its bytes.
func (p slateMaker) holdSlate(ctx context.Context, channel *registry.Channel, index uint32, sealed *proof.Proof) (listing playview.Listing, until playview.Time, err error) {
	source := &sealed.Source
	view, err := p.Playlists.Read(ctx, source.Channel, nil)
	if err != nil {
		return listing, 0, err
	}
	still := p.slateAfter(ctx, channel, view)
	whole, err := slateRendition(still, index)
	if err != nil {
		return listing, 0, err
	}
	source.Hash, source.Discontinuity = whole.Hash, index == 0 || !continuesSlate(view.EntryAt(source.Position-1), whole)
	if still.Picture != nil {
		source.Frames, source.FrameRate = slate.FrameRate*slate.DurationMs/1000, 1000*slate.FrameRate
	}
	p.Incarnation.Sign(p.Network.Key, source)

	blobs := []segmentstore.Blob{{Hash: whole.Hash, Data: whole.data}}
	for _, rung := range view.Ladder {
		r := whole
		if !rung.Transcoded() && rung.Name == proof.AudioRendition {
			if r, err = slateRendition(slate.Slate{Sound: still.Sound, MetadataTrack: still.MetadataTrack}, index); err != nil {
				continue // The channel has no sound.
			}
			blobs, sealed.Seal.Derived = append(blobs, segmentstore.Blob{Hash: r.Hash, Data: r.data}), []proof.Derived{{Name: rung.Name, Hash: r.Hash}}
		}
		r.Name = rung.Name
		listing.Renditions = append(listing.Renditions, r.Rendition)
	}
	sealed.Seal.Source = proof.Digest(p.Network.Key, source)
	p.Incarnation.Sign(p.Network.Key, &sealed.Seal)
	encoded := canon.Marshal(sealed)
	listing.Proof, listing.Time, listing.Slate, listing.BreakCues = proof.Sum(encoded), source.Time, true, sealed.Seal.Cues
	listing.Holders, until, err = p.Store.Hold(ctx, source.Channel, source.Position, append(blobs, segmentstore.Blob{Hash: listing.Proof, Data: encoded}))
	return listing, until, err
}

// slateAfter returns one with the tracks that viewers are playing, and their format of sound. A recording or a clip cannot cross a change of those.
func (p slateMaker) slateAfter(ctx context.Context, channel *registry.Channel, view *playview.View) (still slate.Slate) {
	video, audio := ingest.TracksOf(view)
	if still.MetadataTrack = channel.Settings.GetMetadataTrack(); view.Tracks.Sound != 0 {
		still.Sound = view.Tracks.Sound.Header()
	} else if audio || !video {
		still.Sound = p.lastSound(ctx, channel.Certificate.Name, slices.Concat(view.Removed, view.Entries))
	}
	if video || !audio {
		still.Picture = p.pictures.of(ctx, channel)
	}
	return still
}

// lastSound returns the first frame of sound in the newest segment's smallest rendition. It is for a group of version 8, which does not keep the format.
func (p slateMaker) lastSound(ctx context.Context, channel string, entries []playview.Entry) []byte {
	ctx, cancel := context.WithTimeout(ctx, soundTimeout)
	defer cancel()
	for _, entry := range slices.Backward(entries) {
		if entry.Gap() {
			continue
		}
		smallest := slices.MinFunc(entry.Renditions, func(a, b playview.Rendition) int { return cmp.Compare(a.Bytes, b.Bytes) })
		data, err := p.Store.Fetch(ctx, channel, &entry, smallest.Hash)
		if err != nil {
			break
		}
		if info, err := mpegts.Scan(data); err == nil && len(info.Audio.Units) > 0 {
			return info.Audio.Frame(0).Data
		}
	}
	return slate.UsualSound
}

func slateRendition(still slate.Slate, index uint32) (rendition, error) {
	data, err := still.Segment(index)
	if err != nil {
		return rendition{}, err
	}
	info, err := mpegts.Scan(data)
	shape := validate.Shape{Width: uint16(info.Picture.Width), Height: uint16(info.Picture.Height), Codecs: info.Codecs()}
	if still.Picture != nil {
		shape.FrameRate = 1000 * slate.FrameRate
	}
	return newRendition("", proof.Sum(data), data, shape), err
}

// continuesSlate reports whether players can go from an entry, which may be nil, to this slate with no discontinuity.
func continuesSlate(last *playview.Entry, next rendition) bool {
	return last != nil && last.Slate && slices.ContainsFunc(last.Renditions, func(r playview.Rendition) bool {
		return r.Width == next.Width && r.Height == next.Height && r.Codecs == next.Codecs
	})
}

// tracksOf is for the playlist group, which tells slates and returning encoders.
func tracksOf(source *validate.Expectation) playview.Tracks {
	t := playview.Tracks{Video: source.Source.Frames > 0}
	if sound := &source.Info.Audio; len(sound.Units) > 0 {
		t.Sound = aac.ReadHeader(sound.Head(0, aac.HeaderBytes)).Format
	}
	return t
}
