package recording

import (
	"context"
	"iter"
	"regexp"
	"strconv"
)

// Channels lists those of an account that have recordings or tombstones. With no account, it lists every account's.
func (s *Store) Channels(ctx context.Context, account string) iter.Seq2[Channel, error] {
	prefix := RecordingsPrefix
	if account != "" {
		prefix += account + "/"
	}
	return func(yield func(Channel, error) bool) { s.channelsUnder(ctx, prefix, yield) }
}

// Namesakes lists those that have a channel's account and name, itself among them.
func (s *Store) Namesakes(ctx context.Context, of Channel) iter.Seq2[Channel, error] {
	return func(yield func(Channel, error) bool) {
		s.channelsUnder(ctx, RecordingsPrefix+of.Account+"/"+of.Name+"/", yield)
	}
}

// channelFolders matches the start of a channel's keys, up to its account, its name or its creation ID. Other folders are not Tombola's.
var channelFolders = regexp.MustCompile(`^` + RecordingsPrefix + `(` + nameForm + `)/(?:(` + nameForm + `)/(?:([0-9a-f]{16})/)?)?$`)

func (s *Store) channelsUnder(ctx context.Context, prefix string, yield func(Channel, error) bool) (more bool) {
	for key, err := range s.keys(ctx, prefix) {
		switch folders := channelFolders.FindStringSubmatch(key); {
		case err != nil:
			return yield(Channel{}, err)
		case folders == nil:
			more = true
		case folders[3] == "":
			more = s.channelsUnder(ctx, key, yield)
		default:
			creation, _ := strconv.ParseUint(folders[3], 16, 64) // The pattern has checked it.
			more = yield(Channel{folders[1], folders[2], creation}, nil)
		}
		if !more {
			return false
		}
	}
	return true
}
