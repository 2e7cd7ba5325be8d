package vod

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/internal/thumbnail"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A namingDecoder's picture says what it was made from.
type namingDecoder struct{ failure error }

func (d namingDecoder) JPEG(_ context.Context, segment []byte, width int) ([]byte, error) {
	return fmt.Appendf(nil, "%d from %s", width, segment), d.failure
}

func recorderWith(decoder namingDecoder, store *recording.Store) http.Handler {
	l := recordingtest.NewLibrary(store, store, nil)
	l.Thumbnails.Maker = thumbnail.NewMaker(decoder, 1)
	return recordingtest.Handler(l, proof.RoleGateway)
}

func TestARecordingsThumbnailIsFromItsMomentOrSaysWhyNot(t *testing.T) {
	store := recordingtest.NewStore(t)
	id := recordingtest.Begin(t, store, news, 1).Write(strings.Repeat("s", 256) + strings.Repeat("g", 20) + "ssss.").Manifest.ID
	withoutFFmpeg := recorderWith(namingDecoder{engine.ErrNoFFmpeg}, store)
	g := startGateway(t, withoutFFmpeg, recorderWith(namingDecoder{}, store))
	for name, want := range map[string]struct {
		status int
		text   string
	}{
		".jpg":                      {200, "320 from 240p of entry 140"},
		"-640-at-0.jpg":             {200, "640 from 360p of entry 0"},
		"-1280-at-511.jpg":          {200, "1280 from 720p of entry 255"},
		"-at-520.jpg":               {200, "320 from 240p of entry 255"},
		"-at-550.jpg":               {200, "320 from 240p of entry 276"},
		"-at-530.jpg":               {422, "no picture near its second 530"},
		"-at-560.jpg":               {422, "second 560 is outside the recording, which lasts 560 s"},
		"-300.jpg":                  {400, "width must be 160, 320, 640 or 1280"},
		"-0.jpg":                    {400, "width must be"},
		"-99999999999999999999.jpg": {400, "width must be"},
		"-at--1.jpg":                {400, "whole seconds"},
		"-at-1.5.jpg":               {400, "whole seconds"},
		".jpg?width=640":            {400, "go in its name"},
	} {
		require.Contains(t, g.text(want.status, id+"/thumbnail"+name), want.text, name)
	}
	require.Contains(t, startGateway(t, withoutFFmpeg).text(503, id+"/thumbnail.jpg"), "ffmpeg")
	require.Contains(t, startGateway(t, recorderWith(namingDecoder{engine.ErrBadSource}, store)).text(422, id+"/thumbnail.jpg"), "decoded")

	private := recordingtest.Begin(t, store, news, 2)
	private.Private = true
	g.text(403, private.Write("s").Manifest.ID+"/thumbnail-640-at-0.jpg")
	g.text(403, private.Manifest.ID+"/thumbnail-at-99.jpg")
	g.registry.stale.Store(true)
	g.text(404, id+"/thumbnail.jpg")
}

func TestALiveThumbnailIsFromARecentKeyframeThatTheViewerMayHave(t *testing.T) {
	// From position 6 on: k has a keyframe, d has none, g is a gap, p is private and w was withdrawn.
	for letters, want := range map[string]proof.Position{"kk": 6, "kkk": 8, "kkkkkk": 8, "kkkkkkk": 12, "kkgdwk": 11, "kkkgggg": 8, "pppk": 9, "gdpw": 0} {
		view := new(playview.View)
		for i, letter := range letters {
			e, rendition := playview.Entry{Position: proof.Position(6 + i), Private: letter == 'p'}, playview.Rendition{Width: 640, Hash: proof.Hash{1}, ResultID: playview.ResultID{2}}
			switch letter {
			case 'd':
				rendition.Flags = playview.Dependent
			case 'w':
				view.Withdrawals = append(view.Withdrawals, playview.Withdrawal{Position: e.Position, ResultID: rendition.ResultID})
			}
			if letter != 'g' {
				e.Renditions = []playview.Rendition{rendition, {Name: proof.AudioRendition}}
			}
			view.Entries = append(view.Entries, e)
		}
		if picked, _ := pickLive(view, 320, false); want == 0 {
			require.Nil(t, picked, letters)
		} else {
			require.Equal(t, want, picked.Position, letters)
		}
	}
}
