package ingest_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// order returns which pieces of 2 s were listed, by their timestamps.
func (u *uploads) order() (pieces []int) {
	for _, s := range u.listed() {
		info, err := mpegts.Scan(s.Data)
		require.NoError(u.t, err)
		pieces = append(pieces, int(info.Video.Units[0].PTS.Sub(0)/(2000*mpegts.TicksPerMs)))
	}
	return pieces
}

func (u *uploads) send(from, to int) (pieces []int) {
	for seq := from; seq <= to; seq++ {
		u.ok(seq, piece(seq, 2000))
		time.Sleep(2 * time.Second)
		pieces = append(pieces, seq)
	}
	return pieces
}

func (u *uploads) refused(seq, status int) {
	w := u.put(seq, piece(seq, 2000))
	assert.Equal(u.t, status, w.Code, "%s", w.Body)
}

func TestARetryIsNeverListedAfterALaterUploadOrTwice(t *testing.T) {
	for name, test := range map[string]func(*uploads) (want []int){
		"it never arrived": func(u *uploads) []int {
			u.send(194, 194)
			u.send(196, 196)
			u.refused(195, http.StatusGone)
			u.send(197, 197)
			return []int{194, 196, 197}
		},
		"it went to another gateway": func(u *uploads) []int {
			u.send(196, 196)
			u.refused(195, http.StatusGone)
			u.refused(180, http.StatusGone)
			return []int{196}
		},
		"it was refused": func(u *uploads) []int {
			u.refusal = ingest.ErrNoFunds
			u.refused(195, http.StatusPaymentRequired)
			u.refusal = nil
			want := u.send(196, 210)
			u.refused(195, http.StatusGone)
			return want
		},
		"it was listed long ago": func(u *uploads) []int {
			want := u.send(0, 40)
			u.send(3, 3)
			return want
		},
		"its broadcast has broken off": func(u *uploads) []int {
			want := u.send(194, 196)
			time.Sleep(time.Minute)
			u.send(195, 196)
			return want
		},
		"its playlist has ended": func(u *uploads) []int {
			want := u.send(0, 2)
			u.end(2)
			u.send(2, 2)
			return want
		},
		"the encoder has restarted": func(u *uploads) []int {
			u.send(194, 195)
			u.send(0, 0)
			u.send(195, 195)
			u.send(1, 1)
			return []int{194, 195, 0, 1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withUploads(t, func(u *uploads) { want := test(u); assert.Equal(u.t, want, u.order()) })
		})
	}
}

func TestAnEncoderMayNumberAfresh(t *testing.T) {
	for _, c := range []struct {
		name               string
		first, last, again int
		ended, sameBytes   bool
		pause              time.Duration
	}{
		{name: "at once", last: 2},
		{name: "after one upload"},
		{name: "the same file", last: 10, sameBytes: true},
		{name: "the same long file", last: 300, sameBytes: true},
		{name: "the same file from 100", first: 100, last: 110, again: 100, sameBytes: true},
		{name: "the same short file after its end", last: 2, ended: true, sameBytes: true},
		{name: "after beginning in mid-stream", first: 5, last: 7, sameBytes: true},
		{name: "from 100 after a pause", first: 150, last: 152, again: 100, pause: 30 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			withUploads(t, func(u *uploads) {
				want := u.send(c.first, c.last)
				if time.Sleep(c.pause); c.ended {
					u.end(c.last)
				}
				for seq := c.again; seq < c.again+12; seq++ {
					content := seq + 1000
					if c.sameBytes {
						content = seq
					}
					u.ok(seq, piece(content, 2000))
					want = append(want, content)
				}
				assert.Equal(u.t, want, u.order())
			})
		})
	}
}

func TestAnUploadOfSeveralSegmentsThatWasRefusedIsTakenWhenTheCauseHasGone(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.refusal = ingest.ErrNoFunds
		assert.Equal(u.t, http.StatusPaymentRequired, u.put(0, piece(0, 3000)).Code)
		u.refusal = nil
		u.ok(0, piece(0, 3000))
		u.ok(0, piece(0, 3000))
		u.end(0)
		assert.Equal(u.t, 90, u.frames())
	})
}

func TestAnUploadThatUsedUpItsPositionIsNotListedBehindIt(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.send(0, 0)
		u.refusal = ingest.ErrUnavailable
		u.refused(1, http.StatusServiceUnavailable)
		u.refusal = nil
		u.refused(1, http.StatusServiceUnavailable) // The playlist group has not heard of its position yet.
		u.send(2, 2)
		u.refused(1, http.StatusGone)
		assert.Equal(u.t, []int{0, 2}, u.order())
	})
}

// A lagging pipeline decides at once, and shows nothing until a later time, as when an earlier position is undecided.
type lagging struct {
	member
	shows time.Time
	// unsure has a segment listed although Submit fails.
	unsure bool
}

func (l *lagging) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	s.Opened()
	result, err := l.member.Submit(ctx, s)
	if l.unsure {
		return ingest.Result{}, context.DeadlineExceeded
	}
	return result, err
}

func (l *lagging) AwaitListed(ctx context.Context, _ string, _ proof.Position) (*playview.View, error) {
	select {
	case <-time.After(time.Until(l.shows)):
	case <-ctx.Done():
		return nil, fmt.Errorf("no playlist: %w", ctx.Err())
	}
	view := new(playview.View)
	for _, s := range l.listed() {
		entry := playview.Entry{Position: s.Source.Position}
		entry.Renditions = []playview.Rendition{{Name: "source"}}
		view.Entries = append(view.Entries, entry)
	}
	return view, nil
}

func TestAnUploadIsAnsweredByWhatThePlaylistShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lagging{member: member{newGroup(new(pipeline)), 1}, shows: time.Now().Add(5 * time.Second)}
		u := &uploads{pipeline: l.pipeline, t: t, server: serve(l)}
		w := u.put(0, piece(0, 2000))
		assert.Equal(t, http.StatusOK, w.Code)
		assert.Equal(t, "listed", w.Header().Get("Tombola-Outcome"))
		assert.False(t, time.Now().Before(l.shows), "200 came before the listing")

		l.shows = time.Now().Add(15 * time.Second)
		u.refused(1, http.StatusServiceUnavailable)
		u.send(1, 1)
		assert.False(t, time.Now().Before(l.shows), "200 came before the listing")

		l.unsure = true
		u.send(2, 2)
		u.send(2, 2)
		assert.Equal(t, []int{0, 1, 2}, u.order())

		w = u.put(3, piece(6, 1000))
		assert.Equal(t, http.StatusOK, w.Code)
		assert.Equal(t, "listed", w.Header().Get("Tombola-Outcome"))
		assert.Equal(t, 210, u.frames())
		require.NoError(t, u.server.Drain(t.Context()))
	})
}
