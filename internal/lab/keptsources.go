package lab

import (
	"context"
	"iter"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// keepsSources reports whether any of the lab's broadcasters offers those of its gaps.
func (h *Host) keepsSources() bool {
	for _, group := range h.Plan.Scenario.Channels {
		if group.KeepSources {
			return true
		}
	}
	return false
}

// readKeptSources records those beside each of a channel's recordings, late ones too.
func (h *Host) readKeptSources(ctx context.Context, store *recording.Store, channel recording.Channel, index uint32) error {
	for _, list := range []func(context.Context, recording.Channel) iter.Seq2[recording.Ref, error]{store.Recordings, store.LateRecordings} {
		for ref, err := range list(ctx, channel) {
			if err == nil {
				err = h.readSourcesBeside(ctx, store, ref, index)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *Host) readSourcesBeside(ctx context.Context, store *recording.Store, ref recording.Ref, channel uint32) error {
	kept, _, err := store.Sources(ctx, ref)
	for _, entry := range kept {
		statement, data, flaw := store.ReadSource(ctx, ref, entry)
		if flaw == nil {
			flaw = statement.Verify(h.run.Network, ref.Channel.Name, entry, data)
		}
		e := &record.KeptSource{Channel: channel, Recording: ref.Number, Broadcast: entry.Broadcast, Position: entry.Position, Hash: proof.Sum(data)}
		if flaw != nil {
			e.Flaw = flaw.Error()
		}
		h.record.Write(e)
	}
	return err
}
