package recording

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// A recording has a mark from before its first pack until its end has been announced.
// By the marks, recorders find those that were left open while none of them ran.
const livePrefix = "v1/live/"

func (r Ref) liveKey() string {
	return fmt.Sprintf("%s%s.%s.%016x.%08x", livePrefix, r.Channel.Account, r.Channel.Name, r.Channel.CreationID, r.Number)
}

// MarkLive gives a recording its mark.
func (s *Store) MarkLive(ctx context.Context, ref Ref) error {
	if err := s.createSmall(ctx, ref.liveKey()); !errors.Is(err, ErrExists) {
		return err
	}
	return nil
}

// UnmarkLive removes the mark.
func (s *Store) UnmarkLive(ctx context.Context, ref Ref) error { return s.remove(ctx, ref.liveKey()) }

// Live returns the recordings that have a mark.
func (s *Store) Live(ctx context.Context) (refs []Ref, err error) {
	for key, err := range s.keys(ctx, livePrefix) {
		if err != nil {
			return nil, err
		}
		var r Ref
		words := strings.ReplaceAll(strings.TrimPrefix(key, livePrefix), ".", " ")
		if _, err := fmt.Sscanf(words+"\n", "%s %s %x %x\n", &r.Channel.Account, &r.Channel.Name, &r.Channel.CreationID, &r.Number); err == nil && r.liveKey() == key {
			refs = append(refs, r)
		}
	}
	return refs, nil
}
