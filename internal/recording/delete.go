package recording

import (
	"context"
	"crypto/rand"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const (
	deletesAtOnce = 16
	// The reserve is room for ten tombstones in a store that is full. Each takes a whole block of a disk, and about 400 bytes of a bucket's quota.
	reserveKey                             = "v1/reserve"
	folderReserveBytes, bucketReserveBytes = 64 << 10, 4 << 10
)

// An End is where a channel goes on after a recording, as in a Head.
type End struct {
	Next       Cursor
	LastListed playview.Time
}

// Delete replaces a recording's packs with a tombstone: one whose head says that it is deleted, and where the channel had come to.
// So no recorder stores those segments again. A broadcast that is on air goes on in a new recording. It is safe to repeat.
func (s *Store) Delete(ctx context.Context, ref Ref) error {
	for {
		head, err := s.Head(ctx, ref)
		if err != nil {
			return err
		}
		if head.Deleted && !head.Damaged {
			if s.OnDelete != nil {
				s.OnDelete(Tip{Head: head})
			}
			return s.removeAll(ctx, ref, ref.packKey(head.Pack))
		}
		if err := s.writeTombstone(ctx, head); err != nil && !errors.Is(err, ErrExists) {
			return err
		}
	}
}

// AbandonClip deletes one that cannot be finished, and frees its reference. It fails with ErrExists if the clip has a later head.
func (s *Store) AbandonClip(ctx context.Context, clip Head) error {
	clip.Order = nil
	return s.writeTombstone(ctx, &clip)
}

// writeTombstone makes room if it must: it gives up the reserve, and then the recording's older packs.
func (s *Store) writeTombstone(ctx context.Context, head *Head) error {
	last := *head
	last.Deleted, last.Pages, last.Bytes = true, nil, 0
	last.Manifest = proof.Manifest{ID: head.Manifest.ID, Channel: head.Manifest.Channel}
	if s.EndOf != nil && !head.Closed() && !head.Ref.IsClip() {
		end, err := s.EndOf(ctx, head)
		if err != nil {
			return err
		}
		last.Next, last.LastListed = end.Next, end.LastListed
	}
	key, parts := head.Ref.packKey(head.Pack+1), new(newPackBody()).finish(&last)
	err := s.createSmall(ctx, key, parts...)
	if errors.Is(err, ErrFull) && s.remove(ctx, reserveKey) == nil {
		err = s.createSmall(ctx, key, parts...)
	}
	if errors.Is(err, ErrFull) && s.removeKeys(ctx, head.olderPackKeys()) == nil {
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
	return errors.Join(s.removeAll(ctx, ref, ""), s.remove(ctx, ref.prefix()))
}

func (s *Store) removeAll(ctx context.Context, ref Ref, except string) error {
	var keys []string
	for key, err := range s.keys(ctx, ref.prefix()) {
		if err != nil {
			return err
		}
		if key != except {
			keys = append(keys, key)
		}
	}
	return s.removeKeys(ctx, keys)
}

func (s *Store) removeKeys(ctx context.Context, keys []string) error {
	var deletes errgroup.Group
	deletes.SetLimit(deletesAtOnce)
	for _, key := range keys {
		deletes.Go(func() error { return s.remove(ctx, key) })
	}
	return deletes.Wait()
}
