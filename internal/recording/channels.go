package recording

import (
	"context"
	"iter"
	"strconv"
	"strings"
)

// Channels lists those of an account that have recordings or tombstones. With no account, it lists every account's.
func (s *Store) Channels(ctx context.Context, account string) iter.Seq2[Channel, error] {
	prefix := RecordingsPrefix
	if account != "" {
		prefix += account + "/"
	}
	return func(yield func(Channel, error) bool) { s.channelsUnder(ctx, prefix, yield) }
}

func (s *Store) channelsUnder(ctx context.Context, prefix string, yield func(Channel, error) bool) (more bool) {
	if folders := strings.Split(strings.TrimPrefix(prefix, RecordingsPrefix), "/"); len(folders) > 3 {
		creation, err := strconv.ParseUint(folders[2], 16, 64)
		return err != nil || yield(Channel{folders[0], folders[1], creation}, nil)
	}
	for key, err := range s.keys(ctx, prefix) {
		if err != nil {
			return yield(Channel{}, err)
		}
		if strings.HasSuffix(key, "/") && !s.channelsUnder(ctx, key, yield) {
			return false
		}
	}
	return true
}
