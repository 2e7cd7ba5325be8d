package verify

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// lastTime is early in the year 9999. JSON has no later times.
const lastTime = 253_370_764_800_000

// A follower checks one rendition.
type follower struct {
	Options
	channel  string
	playlist *url.URL
	// forChromium says that the playlist may list another rendition where its own is missing.
	forChromium bool
	// base is where the playlist last came from, and gaps has the URIs of the gaps that were found empty.
	base   *url.URL
	gaps   map[string]bool
	parts  map[listedPart]*passedPart
	result *Rendition
	// next is the first position not yet looked at, once started is set.
	next    proof.Position
	started bool
}

func (f *follower) follow(ctx context.Context) error {
	f.gaps, f.parts = map[string]bool{}, map[listedPart]*passedPart{}
	for progress := time.Now(); ; {
		media, err := f.reload(ctx)
		if err != nil {
			return err
		}
		if err := f.checkAllParts(ctx, media); err != nil {
			return err
		}
		before := len(f.result.Segments)
		if err := f.checkNew(ctx, media); err != nil {
			return err
		}
		switch done := len(f.result.Segments); {
		case done == f.Segments:
			return nil
		case media.Endlist:
			return fmt.Errorf("%s: the broadcast has ended, with %d of %d segments checked", f.result.Name, done, f.Segments)
		case done > before:
			progress = time.Now()
		case time.Since(progress) > stallTimeout:
			return fmt.Errorf("%s: no segment was listed for %v, with %d of %d checked", f.result.Name, stallTimeout, done, f.Segments)
		default:
			if !pace.Sleep(ctx, askAgainAfter) {
				return ctx.Err()
			}
		}
	}
}

func (f *follower) reload(ctx context.Context) (*m3u8.Media, error) {
	u := *f.playlist
	if f.started {
		query := u.Query()
		query.Set("_HLS_msn", strconv.FormatUint(uint64(f.next), 10))
		u.RawQuery = query.Encode()
	}
	got, err := get(ctx, &u, maxPlaylistBytes)
	if err != nil {
		return nil, err
	}
	text := got.body
	f.base = got.from
	var media m3u8.Media
	if bytes.HasPrefix(text, []byte("#EXTM3U")) && !bytes.Contains(text, []byte("#EXTINF")) {
		// The parser refuses a playlist without segments, which is how a broadcast starts.
		media.Endlist = bytes.Contains(text, []byte("#EXT-X-ENDLIST"))
	} else if err := media.Unmarshal(text); err != nil {
		return nil, fmt.Errorf("%s is not a playlist: %w", f.playlist, err)
	}
	allowed := mediaLines
	if strings.HasSuffix(f.playlist.Path, ".ll.m3u8") {
		allowed = lowLatencyLines
	}
	return &media, checkLines(f.playlist, text, allowed, len(media.Segments))
}

func (f *follower) checkNew(ctx context.Context, media *m3u8.Media) error {
	first := proof.Position(media.MediaSequence)
	if !f.started && len(media.Segments) > 0 {
		f.next, f.started = first+proof.Position(newest(media.Segments, f.Segments)), true
	}
	for i, listed := range media.Segments {
		position := first + proof.Position(i)
		var err error
		if listed.Gap {
			err = f.checkGap(ctx, listed.URI)
		}
		if err == nil && position >= f.next && len(f.result.Segments) < f.Segments {
			if f.next = position + 1; listed.Gap {
				f.result.Gaps++
			} else {
				err = f.check(ctx, media, position, listed)
			}
		}
		if err != nil {
			return fmt.Errorf("%s %s, segment %d: %w", f.channel, f.result.Name, position, err)
		}
	}
	return nil
}

// checkGap makes sure that there is nothing to play, since some players ignore the tag.
func (f *follower) checkGap(ctx context.Context, uri string) error {
	u, err := resolve(f.base, uri)
	if err != nil || f.gaps[u.String()] {
		return err
	}
	got, err := ask(ctx, u, proof.MaxOutputBytes)
	if err == nil && got.status != http.StatusNotFound {
		err = fmt.Errorf("it is tagged as a gap, but %s answered %d and not 404, so a player that ignores the tag may play it", u, got.status)
	}
	f.gaps[u.String()] = true
	return err
}

// newest returns the index from which n segments that are not gaps follow, or 0 if there are fewer.
func newest(segments []*m3u8.MediaSegment, n int) int {
	for i, s := range slices.Backward(segments) {
		if !s.Gap {
			if n--; n == 0 {
				return i
			}
		}
	}
	return 0
}

func (f *follower) check(ctx context.Context, media *m3u8.Media, position proof.Position, listed *m3u8.MediaSegment) error {
	u, err := resolve(f.base, listed.URI)
	if err != nil {
		return err
	}
	segment, err := get(ctx, u, proof.MaxOutputBytes)
	if err != nil {
		return err
	}
	raw, err := get(ctx, f.playlist.ResolveReference(&url.URL{Path: fmt.Sprintf("%d.proof", position)}), maxProofBytes)
	if err != nil {
		return err
	}
	p, err := proof.Parse(raw.body)
	if err != nil {
		return err
	}
	got := proof.Segment{Channel: f.channel, Position: position, Rendition: f.result.Name, Hash: proof.Sum(segment.body)}
	if f.forChromium {
		got.Rendition = path.Base(path.Dir(u.Path))
	}
	origin, _ := p.Origin(got.Rendition)
	if err := p.Verify(f.Network, got); err != nil {
		signed := got
		if signed.Hash = origin.Hash; p.Verify(f.Network, signed) == nil {
			return fmt.Errorf("%w: %s", err, identify(got.Hash, p, media))
		}
		return err
	}
	if err := f.matchParts(position, listed.Parts, segment.body); err != nil {
		return err
	}
	s := Segment{
		Position: position, Bytes: len(segment.body), Broadcaster: p.Channel.Broadcaster,
		Delegated: p.Delegation != nil, Gateway: p.Gateway.Name, checked: f.Now(),
	}
	if p.Source.Time != 0 {
		s.Time = time.UnixMilli(int64(min(p.Source.Time, lastTime))).UTC()
	}
	if r := origin.Receipt; r != nil {
		if s.Worker = r.Worker; r.Job.Profile.Name != got.Rendition {
			s.MadeAs = r.Job.Profile.Name
		}
	}
	f.result.Segments = append(f.result.Segments, s)
	return nil
}

// identify says what the wrong bytes are, if they can be recognised.
func identify(hash proof.Hash, p *proof.Proof, media *m3u8.Media) string {
	for _, r := range p.Receipts {
		if r.Output == hash {
			return fmt.Sprintf("they were swapped for those of rendition %q", r.Job.Profile.Name)
		}
	}
	for _, s := range media.Segments {
		if strings.Contains(s.URI, hash.String()) {
			return fmt.Sprintf("they were swapped for those of %q", s.URI)
		}
	}
	return "they were altered or replaced on the way"
}
