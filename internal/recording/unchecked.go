package recording

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/proof"
)

// The heads of version 6 have no checksum. This file holds them against what else is known: their signature, pages and earlier pack.

// checkWithoutChecksum finds damage to a head's manifest, to its durations, and to the tag of nearly any field or the value of a flag.
func checkWithoutChecksum(h *Head, data []byte, network proof.Key) error {
	var m pb.Head
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, &m); err != nil || !bytes.Equal(marshal(&m), data) {
		return errors.New("its head has a field that is unknown, empty or out of order")
	}
	if h.Deleted {
		return nil // A tombstone is not signed.
	}
	var endMs uint64
	for i, page := range h.Pages {
		if page.StartMs != endMs {
			return errors.New("its head and its manifest differ in where a page starts")
		}
		endMs = h.Manifest.EndsMs[i]
	}
	if h.DurationMs != endMs {
		return errors.New("its head and its manifest differ in their duration")
	}
	return h.Manifest.Verify(network)
}

// correctNext takes a head's from its last entry, whose position is signed. One that is too high would end the channel's recording.
func (s *Store) correctNext(ctx context.Context, h *Head) error {
	if !h.lacksChecksum || len(h.Pages) == 0 {
		return nil
	}
	page, err := s.Page(ctx, h, len(h.Pages)-1)
	if err != nil {
		return unlessLost(err)
	}
	last := page[len(page)-1]
	h.Next = Cursor{min(h.Next.RestoreEpoch, last.RestoreEpoch), last.Position + 1}
	return nil
}

// WrittenAtLeast returns a head's Written, or that of the pack before if damage has made it earlier. It is for a caller that would erase the recording.
func (s *Store) WrittenAtLeast(ctx context.Context, h *Head) (uint64, error) {
	if !h.lacksChecksum || h.Pack == 1 {
		return h.Written, nil
	}
	earlier, err := s.headOf(ctx, h.Ref, h.Pack-1)
	if err != nil {
		return h.Written, unlessLost(err)
	}
	return max(h.Written, earlier.Written), nil
}

func unlessLost(err error) error {
	if cannotBeRead(err) {
		return nil
	}
	return err
}
