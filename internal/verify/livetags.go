package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file holds what a live playlist says of a segment against what its source's signer said.

// runsOnWithin covers B-frames, and sound that is cut between its own frames.
const runsOnWithin = 250 * time.Millisecond

func milliseconds(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

// A signedListing is a segment's tags, and its source. A gap has no source.
type signedListing struct {
	*m3u8.MediaSegment
	source *proof.Source
}

func (s signedListing) checkDuration() error {
	if s.source == nil {
		if s.Duration > milliseconds(proof.MaxDurationMs) {
			return fmt.Errorf("the playlist gives its gap %v, which is longer than any segment", s.Duration)
		}
	} else if signed := milliseconds(s.source.DurationMs); s.Duration.Round(time.Millisecond) != signed {
		return fmt.Errorf("the playlist gives it %v, and its source was signed for %v", s.Duration, signed)
	}
	return nil
}

// checkStart judges the tags that come before a segment and its parts. before is zero for a playlist's first.
func (s signedListing) checkStart(before signedListing) error {
	switch {
	case s.source == nil:
		return nil
	case s.Discontinuity && !s.source.Discontinuity && before.source != nil && before.source.Broadcast == s.source.Broadcast:
		return errors.New("the playlist has a discontinuity, and its source was signed as running on")
	}
	return s.checkDate(before)
}

// checkRunsOn judges a signed discontinuity that has no tag. A segment's first part fixes its tags, and the gateway that
// takes it over may then sign it with one. That misleads no player if the signed timestamps run on, or nothing comes before.
func (f *follower) checkRunsOn(ctx context.Context, s, before signedListing) error {
	if s.source == nil || !s.source.Discontinuity || s.Discontinuity || before.source == nil {
		return nil
	}
	untagged := errors.New("its source was signed as following a discontinuity, and the playlist has none")
	if f.proofs[s.source.Position] == nil {
		return untagged // It is open, so its first part says so.
	}
	earlier, err := f.firstFrameTime(ctx, before)
	later, laterErr := f.firstFrameTime(ctx, s)
	if err := cmp.Or(err, laterErr); errors.Is(err, errWithdrawn) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: %w", untagged, err)
	}
	if step := time.Duration(later.Sub(earlier)/mpegts.TicksPerMs)*time.Millisecond - before.Duration; step.Abs() > runsOnWithin {
		return fmt.Errorf("%w, though its timestamps jump by %v", untagged, step)
	}
	return nil
}

// firstFrameTime returns when a segment, whose proof has passed, is first shown or heard.
func (f *follower) firstFrameTime(ctx context.Context, s signedListing) (none mpegts.Time, _ error) {
	u, _ := resolve(f.base, s.URI) // It has passed too.
	segment, err := getVideo(ctx, u, proof.MaxOutputBytes)
	if err != nil {
		return none, err
	}
	got := proof.Segment{Channel: f.channel, Position: s.source.Position, Rendition: f.renditionAt(u), Hash: proof.Sum(segment.body)}
	if err := f.proofs[got.Position].Verify(f.Network, got); err != nil {
		return none, err
	}
	units := leadingUnits(segment.body)
	if len(units) == 0 {
		return none, fmt.Errorf("%s has no frames", u)
	}
	return units[0].PTS, nil
}

// checkDate allows for dates that run on by the durations. A sender that is faster than real time
// puts them ahead of its signed times by any amount, and each then gives some of that back.
func (s signedListing) checkDate(before signedListing) error {
	if s.DateTime == nil || s.source.Time == 0 || s.source.Time > lastTime {
		return nil
	}
	signed := dateOf(s.source.Time)
	givesNothingBack := before.MediaSegment != nil && before.DateTime != nil && s.DateTime.Sub(*before.DateTime) >= before.Duration.Round(time.Millisecond)
	if ahead := s.DateTime.Sub(signed); ahead < -liveWithin || ahead > liveWithin && givesNothingBack {
		return fmt.Errorf("the playlist dates it %s, and its source was signed as of %s", s.DateTime.Format(time.RFC3339Nano), signed.Format(time.RFC3339Nano))
	}
	return nil
}
