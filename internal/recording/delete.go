package recording

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const (
	deletesAtOnce = 16
	// removalsOfOneKey allows for a listing that lags, and for a late write.
	removalsOfOneKey = 3
	// The reserve is room for ten tombstones in a store that is full. Each takes a whole block of a disk, and about 400 bytes of a bucket's quota.
	reserveKey                             = "v1/reserve"
	folderReserveBytes, bucketReserveBytes = 64 << 10, 4 << 10
)

// An End is where a channel goes on after a recording, as in a Head.
type End struct {
	Next       Cursor
	LastListed playview.Time
}

// ErrKept reports a recording that can no longer be played, and whose bytes the store refuses to erase.
var ErrKept = errors.New("the recording is no longer served, but the store refuses to erase it; recorders keep trying, so it goes once its lock has expired, or their key may delete it and its versions")

// A KeptError is ErrKept with the store's answer.
type KeptError struct{ Cause error }

func (e KeptError) Error() string { return "the store refuses to erase " + e.Cause.Error() }
func (KeptError) Unwrap() error   { return ErrKept }

// Delete replaces a recording's packs with a tombstone: one whose head says that it is deleted, and where the channel had come to.
// So no recorder stores those segments again. A broadcast that is on air goes on in a new recording. It is safe to repeat.
// It succeeds only once the packs are erased, and the ledger has the deletion.
func (s *Store) Delete(ctx context.Context, ref Ref) error { return s.DeleteAs(ctx, ref, "") }

// DeleteAs is Delete for a caller that knows the recording's ID. The tombstone gets that if the recording cannot be read.
func (s *Store) DeleteAs(ctx context.Context, ref Ref, id string) error {
	for written := uint32(0); ; {
		head, err := OrPlaceholder(s.Head(ctx, ref))
		switch {
		case err != nil:
			return err
		case head.Pack == 0:
			return fmt.Errorf("%w: its packs cannot be listed", ErrInaccessible)
		}
		if head.Manifest.ID = cmp.Or(head.Manifest.ID, id); head.IsTombstone() || head.Inaccessible && head.Pack == written {
			return s.erase(ctx, head)
		}
		if err := s.writeTombstone(ctx, head); err == nil {
			written = head.Pack + 1
		} else if !errors.Is(err, ErrExists) {
			return err
		}
	}
}

// erase removes all of a recording but its tombstone.
func (s *Store) erase(ctx context.Context, tombstone *Head) error {
	if s.OnDelete != nil {
		s.OnDelete(Tip{Head: tombstone})
	}
	uncommitted := s.CommitTakedowns(ctx, tombstone)
	err := s.removeAll(ctx, tombstone.Ref, tombstone.Ref.packKey(tombstone.Pack))
	if err == nil {
		s.kept.Delete(tombstone.Ref)
	}
	return cmp.Or(uncommitted, err)
}

// Kept returns an ErrKept if the store refused to erase some of a deleted recording, at this process's last try or in one that goes on.
func (s *Store) Kept(ref Ref) error {
	kept, _ := s.kept.Load(ref)
	err, _ := kept.(error)
	return err
}

// AbandonClip deletes one that cannot be finished, and frees its reference. It fails with ErrExists if the clip has a later head.
func (s *Store) AbandonClip(ctx context.Context, clip Head) error {
	clip.Order = nil
	return s.writeTombstone(ctx, &clip)
}

func (h *Head) tombstone() *Head {
	last := *h
	last.Deleted, last.Pages, last.Bytes = true, nil, 0
	last.Manifest = proof.Manifest{ID: h.Manifest.ID, Channel: h.Manifest.Channel}
	return &last
}

// writeTombstone makes room if it must: it gives up the reserve, and then the recording's older packs.
func (s *Store) writeTombstone(ctx context.Context, head *Head) error {
	last := head.tombstone()
	if s.EndOf != nil && !head.Closed() && head.Ref.InSequence() {
		end, err := s.EndOf(ctx, head)
		if err != nil {
			return err
		}
		last.Next, last.LastListed = end.Next, end.LastListed
	}
	if s.Date != nil {
		last.DeletedAt = s.Date()
	}
	if !head.Closed() && last.DeletedAt != 0 {
		last.DeletedAt = max(last.DeletedAt, last.Written)
		last.Written = last.DeletedAt
	}
	key, parts := head.Ref.packKey(head.Pack+1), new(newPackBody()).finish(last)
	err := s.createSmall(ctx, key, parts...)
	if errors.Is(err, ErrFull) && s.remove(ctx, reserveKey) == nil {
		err = s.createSmall(ctx, key, parts...)
	}
	if errors.Is(err, ErrFull) && s.removeKeys(ctx, head.Ref, head.olderPackKeys()) == nil {
		err = s.createSmall(ctx, key, parts...)
	}
	return err
}

func (h *Head) olderPackKeys() (keys []string) {
	for pack := uint32(1); pack < h.Pack; pack++ {
		keys = append(keys, h.Ref.packKey(pack))
	}
	return keys
}

// KeepReserve writes the reserve if it is missing.
func (s *Store) KeepReserve(ctx context.Context) error {
	if kept, err := s.exists(ctx, reserveKey); kept || err != nil {
		return err
	}
	incompressible := make([]byte, bucketReserveBytes)
	if s.Folder != "" {
		incompressible = make([]byte, folderReserveBytes)
	}
	rand.Read(incompressible)
	return s.createSmall(ctx, reserveKey, incompressible)
}

// Forget removes what Delete has left. While the channel can broadcast, that is safe only once it has a later recording.
func (s *Store) Forget(ctx context.Context, ref Ref) error {
	if err := s.Delete(ctx, ref); err != nil { // The tombstone goes last, or a pack that is left under it would bring the recording back.
		return err
	}
	defer s.kept.Delete(ref)
	if err := s.removeAll(ctx, ref, ""); !errors.Is(err, ErrKept) { // A tombstone is locked for longer than the video, and has none.
		return err
	}
	return nil
}

// ForgetChannel is for one that is deleted. It removes the folders of its recordings and clips that have no pack, such as a late
// write leaves, and then its own if that is empty.
func (s *Store) ForgetChannel(ctx context.Context, channel Channel) error {
	firstClip, firstLate := Ref{channel, FirstClip}, Ref{channel, FirstLate}
	for _, first := range []Ref{firstClip, firstLate, {channel, 1}} {
		for ref, err := range s.refsLike(ctx, first) {
			if err != nil {
				return err
			}
			if _, err := s.Head(ctx, ref); !errors.Is(err, ErrNoPack) {
				continue
			}
			if err := s.removeAll(ctx, ref, ""); err != nil {
				return err
			}
		}
	}
	return cmp.Or(s.remove(ctx, firstClip.parentPrefix()), s.remove(ctx, firstLate.parentPrefix()), s.remove(ctx, channel.Prefix()))
}

// removeAll lists again until nothing is left, since a listing may have been cut short, and a late write may have landed.
func (s *Store) removeAll(ctx context.Context, ref Ref, except string) error {
	for removed := map[string]int{}; ; {
		var keys []string
		for key, err := range s.keys(ctx, ref.prefix()) {
			if err != nil {
				return err
			}
			// A folder that stays is another tool's.
			if key == except || strings.HasSuffix(key, "/") && removed[key] > 0 {
				continue
			}
			if removed[key]++; removed[key] > removalsOfOneKey {
				return fmt.Errorf("the store still lists %s, which it has deleted", key)
			}
			keys = append(keys, key)
		}
		if len(keys) == 0 {
			return s.removeKeys(ctx, ref, []string{ref.prefix()})
		}
		if err := s.removeKeys(ctx, ref, keys); err != nil {
			return err
		}
	}
}

// removeKeys goes on past any that fails.
func (s *Store) removeKeys(ctx context.Context, of Ref, keys []string) error {
	var deletes errgroup.Group
	deletes.SetLimit(deletesAtOnce)
	for _, key := range keys {
		deletes.Go(func() error {
			err := s.remove(ctx, key)
			if isRefusal(err) {
				err = KeptError{fmt.Errorf("%s: %w", key, err)}
				s.kept.Store(of, err)
			}
			return err
		})
	}
	return deletes.Wait()
}
