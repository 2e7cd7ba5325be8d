package recording

import (
	"context"
	"iter"
)

// A late recording has segments that reached the store only after the channel's recordings had gone on without them.
// Late ones are numbered apart, since a channel goes on from its newest recording, and a ready one never changes.

// FirstLate is the number of a channel's first. It lies between those of other recordings and those of clips.
const FirstLate = 1 << 30

// IsLate reports whether the number is a late recording's.
func (r Ref) IsLate() bool { return FirstLate <= r.Number && r.Number < FirstClip }

// InSequence reports whether the recording is one of those that follow each other by position: neither late nor a clip.
func (r Ref) InSequence() bool { return r.Number < FirstLate }

// LateRecordings lists a channel's, newest first.
func (s *Store) LateRecordings(ctx context.Context, channel Channel) iter.Seq2[Ref, error] {
	return s.refsLike(ctx, Ref{channel, FirstLate})
}
