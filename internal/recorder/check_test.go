package recorder_test

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A recorded is one recording, read back whole.
type recorded struct {
	*recording.Head
	entries []recording.Entry
}

func refOf(name string, number uint32) recording.Ref {
	return recording.Ref{Channel: recording.Channel{Account: "kestrel", Name: name}, Number: number}
}

// read checks a recording's signature, its pages, and the bytes of every blob.
func (w *world) read(reader recording.Reader, ref recording.Ref) recorded {
	r := w.readIndex(reader, ref)
	w.checkBlobs(reader, r, func(recording.Blob) bool { return true })
	return r
}

// readUnstored checks all that a viewer can have of channel "a" while the store is down: the index, and the blobs that wait for the store.
func (w *world) readUnstored(owner *node) []recording.Entry {
	r := w.readIndex(owner, refOf("a", 1))
	require.True(w.t, owner.MayShow(r.Head))
	w.checkBlobs(owner, r, func(b recording.Blob) bool { return b.Pack == 0 })
	return r.entries
}

func (w *world) readIndex(reader recording.Reader, ref recording.Ref) recorded {
	t, ctx := w.t, context.Background()
	head, err := reader.Head(ctx, ref)
	require.NoError(t, err)
	r := recorded{Head: head}
	for i := range head.Pages {
		require.NoError(t, head.Manifest.Verify(w.network.Key()))
		entries, err := reader.Page(ctx, head, i)
		require.NoError(t, err)
		_, err = head.Manifest.CheckPage(i, canon.Marshal(new(recording.Public(entries))))
		require.NoError(t, err)
		require.EqualValues(t, len(r.entries)*segmentMs, head.Pages[i].StartMs)
		r.entries = append(r.entries, entries...)
	}
	return r
}

func (w *world) checkBlobs(reader recording.Reader, r recorded, wanted func(recording.Blob) bool) {
	t := w.t
	check := func(b recording.Blob, exists bool) {
		if exists && wanted(b) {
			body, err := reader.Open(context.Background(), r.Ref, b)
			require.NoError(t, err)
			defer body.Close()
			data, err := io.ReadAll(body)
			require.NoError(t, err)
			require.Equal(t, b.Hash, proof.Sum(data))
		}
	}
	for _, e := range r.entries {
		check(e.Proof())
		for _, rendition := range e.Listing.Renditions {
			check(e.Rendition(rendition.Name))
		}
	}
}

// recordings reads a channel's from the store alone, oldest first.
func (w *world) recordings(name string) (all []recorded) {
	store := w.store.direct()
	for ref, err := range store.Recordings(context.Background(), refOf(name, 0).Channel) {
		require.NoError(w.t, err)
		all = slices.Insert(all, 0, w.read(store, ref))
	}
	return all
}

// audit holds a channel's recordings against what was listed, once all should be ready, and returns the positions that are lost.
// Only those after its last recording may be missing without a gap, until it has another. They are returned too.
func (w *world) audit(name string) (lost, unseen []proof.Position) {
	t, recordings := w.t, w.recordings(name)
	w.mu.Lock()
	defer w.mu.Unlock()
	entries := map[recording.Cursor]recording.Entry{}
	var next recording.Cursor
	for _, r := range recordings {
		require.True(t, r.Manifest.Ready, "recording %d of %s never ended", r.Ref.Number, name)
		require.NotZero(t, w.ready[r.Manifest.ID], "the end of recording %d of %s was not announced", r.Ref.Number, name)
		for i, e := range r.entries {
			require.False(t, e.Before(next), "%s has %v twice, or out of order", name, e.Cursor)
			if i > 0 && e.RestoreEpoch == next.RestoreEpoch {
				require.Equal(t, next, e.Cursor, "a recording of %s skips a position", name)
			}
			if e.Gap == proof.GapLost {
				require.Contains(t, w.gaps[r.Manifest.ID], i, "a lost segment of %s was not announced", name)
			}
			entries[e.Cursor], next = e, e.Next()
		}
	}
	for _, l := range w.channel(name).history {
		switch e, ok := entries[l.Cursor]; {
		case !ok:
			require.False(t, l.Before(next), "%v of %s is silently missing", l.Cursor, name)
			unseen = append(unseen, l.Position)
		case e.Gap == proof.GapLost:
			lost = append(lost, l.Position)
		default:
			require.Equal(t, l.entry.Listing, e.Listing, "%v of %s", l.Cursor, name)
			require.Equal(t, l.entry.Gap(), e.Gap == proof.GapListed)
			require.Equal(t, l.entry.Discontinuity, e.Discontinuity)
		}
		delete(entries, l.Cursor)
	}
	for _, e := range entries {
		require.Equal(t, proof.GapLost, e.Gap, "%v of %s was never listed", e.Cursor, name)
		require.NotEqual(t, w.epoch, e.RestoreEpoch, "only a restore adds a gap for a position that was not to be recorded")
	}
	return lost, unseen
}

// requireWhole waits until the recordings should be ready, and requires that they have all that was listed.
func (w *world) requireWhole(names ...string) {
	time.Sleep(75 * time.Second)
	for _, name := range names {
		lost, unseen := w.audit(name)
		require.Empty(w.t, lost, "lost segments of %s", name)
		require.Empty(w.t, unseen, "segments of %s that are in no recording", name)
	}
}
