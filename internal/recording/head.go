package recording

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"

	"github.com/tombola-live/tombola/proof"
)

// A recording's state is in its newest pack, unless that is damaged or an orphan: one that was written after a pack which
// the store has lost. Then the recording goes on from an earlier pack, and what came after that becomes gaps.

// ErrNoPack is for a recording that was never begun. ErrNotFound alone is also for a pack that a deletion has just removed.
var ErrNoPack = fmt.Errorf("%w: it has no pack", ErrNotFound)

type listedPack struct {
	number uint32
	// afterUnlisted says that the one before it is not listed.
	afterUnlisted bool
}

// followsHole also asks for the pack before by its name. A hole costs video, and a listing may only have been cut short.
func (s *Store) followsHole(ctx context.Context, ref Ref, pack listedPack) (bool, error) {
	if !pack.afterUnlisted {
		return false, nil
	}
	exists, err := s.exists(ctx, ref.packKey(pack.number-1))
	return !exists, err
}

// packs lists a recording's, newest first.
func (s *Store) packs(ctx context.Context, ref Ref) iter.Seq2[listedPack, error] {
	return func(yield func(listedPack, error) bool) {
		var later uint32
		for number, err := range s.numbers(ctx, ref.prefix(), packNumbers) {
			if err != nil {
				yield(listedPack{}, err)
				return
			}
			if later != 0 && !yield(listedPack{later, number != later-1}, nil) {
				return
			}
			later = number
		}
		if later != 0 {
			yield(listedPack{later, later != 1}, nil)
		}
	}
}

// Head implements Reader.
func (s *Store) Head(ctx context.Context, ref Ref) (*Head, error) {
	tip, err := s.soundTip(ctx, ref, false)
	return tip.Head, err
}

// Tip returns a recording's head, with its open page unless it is closed.
func (s *Store) Tip(ctx context.Context, ref Ref) (Tip, error) { return s.soundTip(ctx, ref, true) }

// Newest returns the tip of a channel's newest recording. Its Head is nil if there is none, and a placeholder if that is inaccessible.
func (s *Store) Newest(ctx context.Context, channel Channel) (newest Tip, _ error) {
	for ref, err := range s.Recordings(ctx, channel) {
		if err != nil {
			return Tip{}, err
		}
		tip, err := s.Tip(ctx, ref)
		if tip.Head, err = OrPlaceholder(tip.Head, err); errors.Is(err, ErrNoPack) {
			continue
		} else if err != nil {
			return Tip{}, err
		}
		if err := s.correctNext(ctx, tip.Head); err != nil {
			return Tip{}, err
		}
		if newest.Head == nil {
			newest = tip
		}
		// After one that has lost its place, the channel goes on from where it had come to before.
		if newest.Next, newest.LastListed = tip.Next, tip.LastListed; !tip.Unreadable() || tip.Inaccessible || tip.Next != (Cursor{}) {
			break
		}
	}
	return newest, nil
}

// soundTip returns that of the newest pack that is neither damaged nor an orphan, under the number of the newest of all.
func (s *Store) soundTip(ctx context.Context, ref Ref, withOpenPage bool) (Tip, error) {
	sound, newest, damaged := Tip{Head: &Head{Ref: ref, Deleted: true}}, uint32(0), false
	for pack, err := range s.packs(ctx, ref) {
		if err != nil {
			return Tip{}, s.headFailed(ref, newest, err)
		}
		newest = max(newest, pack.number)
		tip, err := s.tipOf(ctx, ref, pack.number, withOpenPage)
		if errors.Is(err, ErrDamaged) {
			damaged = true
			continue
		} else if err != nil {
			return Tip{}, s.headFailed(ref, newest, fmt.Errorf("read %s: %w", ref.packKey(pack.number), err))
		}
		if orphan, err := s.isOrphan(ctx, tip.Head, pack); err != nil {
			return Tip{}, s.headFailed(ref, newest, err)
		} else if !orphan {
			sound = tip
			break
		}
		sound.Head = tip.BeforeFirstEntry()
	}
	if newest == 0 {
		return Tip{}, ErrNoPack
	}
	if damaged && sound.Manifest.Ready { // Only a withdrawal or a deletion can have followed, so none of it may be served.
		sound.Head = &Head{Ref: ref, Deleted: true, Next: sound.Next, LastListed: sound.LastListed, Written: sound.Written}
	}
	if sound.Pack != newest && !sound.Deleted {
		if err := s.withdrawMarked(ctx, sound.Head); err != nil {
			return Tip{}, err
		}
	}
	sound.Pack, sound.Damaged = newest, damaged
	head, err := s.UnlessDeleted(sound.Head)
	if head != sound.Head {
		return Tip{Head: head}, err
	}
	return sound, nil
}

// isOrphan is false once a recording's end has been announced, since its last pack was sound then.
func (s *Store) isOrphan(ctx context.Context, head *Head, pack listedPack) (bool, error) {
	if head.Deleted {
		return false, nil
	}
	hole, err := s.followsHole(ctx, head.Ref, pack)
	if err != nil || !hole || !head.Manifest.Ready {
		return hole, err
	}
	return s.exists(ctx, head.Ref.liveKey())
}

// BeforeFirstEntry returns the recording with no pack.
func (h *Head) BeforeFirstEntry() *Head {
	return &Head{
		Ref: h.Ref, Manifest: proof.Manifest{ID: h.Manifest.ID, Channel: h.Manifest.Channel}, Private: h.Private, Ladder: h.Ladder, Tracks: h.Tracks,
		Totals: Totals{Ended: h.Started}, Next: h.First(), LastListed: h.LastListed, Written: h.Written,
	}
}

// First returns the cursor of the first entry. If the recording spans a restore, it counts all entries into the last epoch.
func (h *Head) First() Cursor {
	return Cursor{h.Next.RestoreEpoch, h.Next.Position - min(h.Next.Position, proof.Position(h.Manifest.Entries))}
}

// tipOf believes in damage only if it finds it twice, with the right label after each.
func (s *Store) tipOf(ctx context.Context, ref Ref, pack uint32, withOpenPage bool) (tip Tip, err error) {
	for range 2 {
		tip.Head, err = s.headOf(ctx, ref, pack)
		if err == nil && withOpenPage && !tip.Closed() && tip.Manifest.Entries%proof.PageEntries != 0 {
			tip.OpenPage, err = s.Page(ctx, tip.Head, len(tip.Pages)-1)
		}
		if !errors.Is(err, ErrDamaged) {
			return tip, err
		}
		if err := s.checkLabel(ctx); err != nil {
			return tip, err
		}
	}
	s.warnOfDamage(ref.packKey(pack), err)
	return tip, err
}

func (s *Store) warnOfDamage(key string, cause error) {
	if _, known := s.loggedKeys.LoadOrStore(key, true); !known {
		slog.Error("a pack in the store is damaged, so its recording goes on from the one before", "key", key, "error", cause)
	}
}

func (s *Store) headOf(ctx context.Context, ref Ref, pack uint32) (*Head, error) {
	prefix, err := s.read(ctx, ref, Location{pack, 0, prefixBytes})
	if err != nil {
		return nil, err
	}
	format, at, err := decodePrefix(pack, prefix)
	if err != nil {
		return nil, err
	}
	// If the head reads, it is the number that is damaged. So a later format must have heads that fail here.
	head, err := s.headAt(ctx, ref, at)
	if errors.Is(err, ErrDamaged) && format != packFormat {
		return nil, fmt.Errorf("%w: it has format %d, and this build reads format %d", ErrInaccessible, format, packFormat)
	}
	return head, err
}

func (s *Store) headAt(ctx context.Context, ref Ref, at Location) (*Head, error) {
	data, err := s.read(ctx, ref, at)
	if err != nil {
		return nil, err
	}
	head, err := decodeHead(ref, at.Pack, data)
	if err == nil && head.lacksChecksum {
		err = checkWithoutChecksum(head, data, s.expected.Load().Network)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return head, nil
}
