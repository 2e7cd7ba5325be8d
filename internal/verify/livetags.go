package verify

import (
	"errors"
	"fmt"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/tombola-live/tombola/proof"
)

// This file holds what a live playlist says of a segment against what its source's signer said.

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
	case s.source.Discontinuity && !s.Discontinuity:
		return errors.New("its source was signed as following a discontinuity, and the playlist has none")
	case s.Discontinuity && !s.source.Discontinuity && before.source != nil && before.source.Broadcast == s.source.Broadcast:
		return errors.New("the playlist has a discontinuity, and its source was signed as running on")
	}
	return s.checkDate(before)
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
