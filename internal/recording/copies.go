package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/proof"
)

// Two things matter beyond the pack that brings them, so each also has an object of its own, which is read only after damage.
// A withdrawal is about earlier video. A full page is written once, and every playlist of its recording needs it.

const withdrawalMarkForm = "withdrawn-%d-%s"

// markWithdrawn stores an empty object for each, whose name says all.
func (s *Store) markWithdrawn(ctx context.Context, ref Ref, withdrawn []proof.Withdrawn) error {
	for _, w := range withdrawn {
		err := s.createSmall(ctx, ref.prefix()+fmt.Sprintf(withdrawalMarkForm, w.Entry, w.Rendition))
		if err != nil && !errors.Is(err, ErrExists) {
			return err
		}
	}
	return nil
}

// withdrawMarked gives an earlier pack's head what later packs had withdrawn from its entries.
func (s *Store) withdrawMarked(ctx context.Context, head *Head) error {
	m := &head.Manifest
	for key, err := range s.keys(ctx, head.Ref.prefix()) {
		if err != nil {
			return err
		}
		var w proof.Withdrawn
		_, notMark := fmt.Sscanf(strings.TrimPrefix(key, head.Ref.prefix()), withdrawalMarkForm, &w.Entry, &w.Rendition)
		if notMark == nil && head.lacksWithdrawal(w) {
			m.Withdrawn = append(m.Withdrawn, w)
		}
	}
	if len(m.Withdrawn) > 0 && s.Sign != nil {
		s.Sign(m)
	}
	return nil
}

// lacksWithdrawal reports whether the head has such a rendition, and has not withdrawn it.
func (h *Head) lacksWithdrawal(w proof.Withdrawn) bool {
	hasRung := slices.ContainsFunc(h.Ladder, func(rung proof.Profile) bool { return rung.Name == string(w.Rendition) })
	return hasRung && w.Entry < h.Manifest.Entries && !h.Manifest.IsWithdrawn(int(w.Entry), w.Rendition)
}

func (h *Head) pageCopyKey(index int) string {
	return fmt.Sprintf("%spage-%d-of-pack-%d", h.Ref.prefix(), index, h.Pages[index].Pack)
}

// copyFullPages is for those that a stored pack has filled. If it fails, they have no copy.
func (s *Store) copyFullPages(ctx context.Context, head *Head) {
	for index := head.FullPages() - 1; index >= 0 && head.Pages[index].Pack == head.Pack; index-- {
		if err := s.createSmall(ctx, head.pageCopyKey(index), EncodePage(head.PageAtHand(index))); err != nil {
			slog.Debug("a page of a recording's index was not copied", "key", head.pageCopyKey(index), "error", err)
			return
		}
	}
}

func (s *Store) readPageCopy(ctx context.Context, head *Head, index int) ([]Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	r, _, err := s.open(ctx, head.pageCopyKey(index), 0, -1)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	data, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	return head.DecodePage(index, data)
}
