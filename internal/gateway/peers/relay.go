package peers

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file reports positions through another gateway while this one cannot reach their playlist group. An encoder that is
// sent away starts a new broadcast after the last position that the group knows, and no gap can be put before that later.

// A Position is that of a segment which an encoder has sent. End is only expected until it is Whole.
type Position struct {
	Header proof.Header
	Upload *playlist.UploadPart
	End    time.Time
	Whole  bool
}

type unreported struct {
	Position
	relayed atomic.Bool
}

// Track takes a channel's newest position, whose gap would make those before it. Call forget once it is decided, or may be used again.
func (w *Watch) Track(p Position) (forget func()) {
	entry := &unreported{Position: p}
	if old, ok := w.positions.Load(p.Header.Channel); ok {
		switch was := old.(*unreported); {
		case was.Header.Broadcast == p.Header.Broadcast && was.Header.Position > p.Header.Position:
			return func() {}
		case was.Header == p.Header && was.Whole == p.Whole:
			entry = was
		}
	}
	w.positions.Store(p.Header.Channel, entry)
	return func() { w.positions.CompareAndDelete(p.Header.Channel, entry) }
}

// relay gives a gateway the positions of the groups that it reaches and this one does not.
func (w *Watch) relay(ctx context.Context, client *vitals.Client, address string, own, peer *vitals.Readiness) {
	var entries []*unreported
	var notes []vitals.Note
	w.positions.Range(func(channel, value any) bool {
		entry := value.(*unreported)
		switch group, age := w.Playlists.Group(entry.Header.Channel), time.Since(entry.End); {
		case age > playlist.Silence:
			w.positions.CompareAndDelete(channel, entry)
		case !own.Reaches(group) && peer.Reaches(group) && !entry.relayed.Load():
			entries = append(entries, entry)
			notes = append(notes, vitals.Note{Header: canon.Marshal(&entry.Header), Upload: entry.Upload, AgeMs: age.Milliseconds()})
		}
		return len(notes) < vitals.MaxNotes
	})
	if len(notes) > 0 && client.PassNotes(ctx, address, notes) {
		for _, entry := range entries {
			entry.relayed.Store(true)
		}
	}
}

// PassNotes tells the playlist groups of another gateway's positions, and reports whether they have all answered.
func (w *Watch) PassNotes(ctx context.Context, notes []vitals.Note) bool {
	var passing sync.WaitGroup
	var failed atomic.Bool
	for _, note := range notes {
		var header proof.Header
		if canon.Unmarshal(note.Header, &header) != nil {
			continue
		}
		end := time.Now().Add(-time.Duration(note.AgeMs) * time.Millisecond)
		passing.Go(func() {
			if err := w.Playlists.Note(ctx, &header, note.Upload, end); errors.Is(err, playlink.ErrUnavailable) {
				failed.Store(true)
			}
		})
	}
	passing.Wait()
	return !failed.Load()
}
