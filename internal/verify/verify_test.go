package verify_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/hls"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var signers = prooftest.NewSigners()

// A broadcast has positions 10 to 19 of two renditions, with a gap at 14. It shows
// the first three, and the rest once a reader waits.
type broadcast struct {
	entries []playview.Entry
	parts   []playview.Part
	blobs   map[proof.Hash][]byte
	awaited atomic.Bool

	withdrawals []playview.Withdrawal
}

func output(position proof.Position, rendition string) []byte {
	return fmt.Appendf(nil, "segment %d in %s", position, rendition)
}

func (b *broadcast) keep(data []byte) proof.Hash {
	b.blobs[proof.Sum(data)] = data
	return proof.Sum(data)
}

func newBroadcast() *broadcast {
	b := &broadcast{blobs: map[proof.Hash][]byte{}}
	for position := proof.Position(10); position < 20; position++ {
		e := playview.Entry{Position: position, DurationMs: 2000, Listing: playview.Listing{Time: prooftest.Time}}
		if high, low := output(position, "720p"), output(position, "480p"); position != 14 {
			e.Proof = b.keep(canon.Marshal(signers.Prove("news", position, false, high, low)))
			e.Renditions = []playview.Rendition{
				{Name: "720p", Hash: b.keep(high), Width: 1280, Height: 720, Codecs: "avc1.64001f"},
				{Name: "480p", Hash: b.keep(low), Width: 854, Height: 480, Codecs: "avc1.64001e"},
			}
		}
		b.entries = append(b.entries, e)
	}
	return b
}

func (b *broadcast) Read(_ context.Context, _ string, wait *proof.Position) (*playview.View, error) {
	view := &playview.View{First: 10, Entries: b.entries[:3], Parts: b.parts, Ladder: proof.DefaultLadder(), Withdrawals: b.withdrawals}
	if wait != nil {
		b.awaited.Store(true)
	}
	if b.awaited.Load() {
		view.Entries, view.Ended = b.entries, true
	}
	return view, nil
}

func (b *broadcast) LendEntry(_ context.Context, _ string, _ *playview.Entry, hash proof.Hash, _ func()) ([][]byte, func(), error) {
	return [][]byte{b.blobs[hash]}, func() {}, nil
}

// A cdn may change what it passes on. fetch gets another path from the gateway.
type cdn func(path string, body []byte, fetch func(path string) []byte) []byte

func serve(t *testing.T, alter cdn) string { return newBroadcast().serve(t, alter) }

func (b *broadcast) serve(t *testing.T, alter cdn) string {
	gateway := http.Handler(&viewers.Router{
		Routes: map[string]viewers.Route{"hls": &hls.Handler{
			Playlists: b, Bytes: b, Known: func(context.Context, string) bool { return true }, Clock: func(string) playview.Time { return 0 },
			HasSuccessor:  func(string, playview.Access) bool { return false },
			SeenElsewhere: func(context.Context, string, playview.Cursor) (*playview.View, playview.Time) { return nil, 0 },
		}},
		Authorise: func(context.Context, viewers.Subject, string) (string, error) { return "", nil },
		Stamp:     func(string) viewers.Stamp { return viewers.Stamp{} },
		Turn:      func(*http.Request, string, int) error { return nil },
	})
	fetch := func(path string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		gateway.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		return w
	}
	var hiccuped atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !hiccuped.Swap(true) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		answer := fetch(r.RequestURI)
		body := answer.Body.Bytes()
		if alter != nil {
			body = alter(r.URL.Path, body, func(path string) []byte { return fetch("/hls/news/" + path).Body.Bytes() })
		}
		w.WriteHeader(answer.Code)
		_, _ = w.Write(body)
	}))
	t.Cleanup(server.Close)
	return server.URL + "/hls/"
}

func positions(r verify.Rendition) (all []proof.Position) {
	for _, s := range r.Segments {
		all = append(all, s.Position)
	}
	return all
}

func TestChecksTheNewestOfEachRendition(t *testing.T) {
	t.Parallel()
	report, err := verify.Run(t.Context(), verify.Options{URL: serve(t, nil) + "news/index.m3u8", Network: signers.Network.Key(), Segments: 2})
	require.NoError(t, err)
	require.Len(t, report.Renditions, 2)
	for _, r := range report.Renditions {
		require.Equal(t, []proof.Position{11, 12}, positions(r))
	}
	require.Contains(t, report.String(), "ok  news 480p #12  18 bytes  signed by "+signers.Broadcaster.Key().String()[:8]+"  worker")
	require.Contains(t, report.String(), "  captured 2027-01-15T08:00:00.000Z\n")
}

func TestAsksAgainWhenItsConnectionIsLost(t *testing.T) {
	t.Parallel()
	var lost atomic.Int32
	base := serve(t, func(path string, body []byte, _ func(string) []byte) []byte {
		// net/http itself repeats a request once, on a connection that it had used before.
		if strings.HasSuffix(path, ".ts") && lost.Add(1) <= 3 {
			panic(http.ErrAbortHandler)
		}
		return body
	})
	report, err := verify.Run(t.Context(), verify.Options{URL: base + "news/480p.m3u8", Network: signers.Network.Key(), Segments: 2})
	require.NoError(t, err)
	require.Equal(t, []proof.Position{11, 12}, positions(report.Renditions[0]))
}

func TestWaitsForMoreAndSkipsGaps(t *testing.T) {
	t.Parallel()
	report, err := verify.Run(t.Context(), verify.Options{URL: serve(t, nil) + "news/480p.m3u8", Network: signers.Network.Key(), Segments: 5})
	require.NoError(t, err)
	require.Equal(t, []proof.Position{10, 11, 12, 13, 15}, positions(report.Renditions[0]))
	require.Equal(t, 1, report.Renditions[0].Gaps)
}

func swap(match, with string) cdn {
	return func(path string, body []byte, fetch func(string) []byte) []byte {
		if strings.Contains(path, match) {
			return fetch(with)
		}
		return body
	}
}

func replace(from, to string) cdn {
	return func(_ string, body []byte, _ func(string) []byte) []byte {
		return bytes.ReplaceAll(body, []byte(from), []byte(to))
	}
}

func TestNamesWhatIsWrong(t *testing.T) {
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("followed a playlist to another host") }))
	t.Cleanup(elsewhere.Close)
	uri := func(position proof.Position, rendition string) string {
		return fmt.Sprintf("%s/%d-%s.ts", rendition, position, proof.Sum(output(position, rendition)))
	}
	for name, c := range map[string]struct {
		cdn    cdn
		change func(*verify.Options)
		want   string
	}{
		"a flipped byte":      {cdn: replace("11 in 720p", "11 in 721p"), want: "news 720p, segment 11: the bytes are not the ones that the worker signed: they were altered"},
		"a swapped segment":   {cdn: swap("720p/11-", uri(10, "720p")), want: `swapped for those of "720p/10-`},
		"a swapped rendition": {cdn: swap("720p/11-", uri(11, "480p")), want: `swapped for those of rendition "480p"`},
		"a swapped playlist":  {cdn: swap("720p.m3u8", "480p.m3u8"), want: `swapped for those of rendition "480p"`},
		"a segment swapped with its proof": {
			cdn: func(path string, body []byte, fetch func(string) []byte) []byte {
				return swap("11.proof", "10.proof")(path, swap("720p/11-", uri(10, "720p"))(path, body, fetch), fetch)
			},
			want: "segment 11: the proof is for position 10, not 11",
		},
		"unproven bytes in front": {cdn: replace("#EXT-X-MEDIA-SEQ", "#EXT-X-MAP:URI=\"x.ts\"\n#EXT-X-MEDIA-SEQ"), want: "has #EXT-X-MAP"},
		"a missing proof":         {cdn: swap("11.proof", "none"), want: "not a proof"},
		"an endless proof":        {cdn: replace("gateway-1", strings.Repeat("x", 1<<17)), want: "over the limit"},
		"another host":            {cdn: replace("720p/10-", "//"+elsewhere.Listener.Addr().String()+"/10-"), want: "not on the same host"},
		"a wrong key":             {change: func(o *verify.Options) { o.Network = signers.Worker.Key() }, want: "not signed by this network's key"},
		"another channel":         {change: func(o *verify.Options) { o.URL = strings.Replace(o.URL, "news", "sport", 1) }, want: `not for channel "sport"`},
		"too few segments":        {change: func(o *verify.Options) { o.Segments = 50 }, want: "the broadcast has ended, with 9 of 50"},
		"no such rendition":       {change: func(o *verify.Options) { o.URL = strings.Replace(o.URL, "index", "4k", 1) }, want: "answered 404"},
		"not a playlist's URL":    {change: func(o *verify.Options) { o.URL = "news" }, want: "not a playlist's URL"},
		"nothing to check":        {change: func(o *verify.Options) { o.Segments = 0 }, want: "at least one"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			opts := verify.Options{URL: serve(t, c.cdn) + "news/index.m3u8", Network: signers.Network.Key(), Segments: 3}
			if c.change != nil {
				c.change(&opts)
			}
			_, err := verify.Run(t.Context(), opts)
			require.ErrorContains(t, err, c.want)
		})
	}
}

func TestChecksThePlaylistsOfChromiumsOwnPlayer(t *testing.T) {
	t.Parallel()
	// The second is as where 720p has been left out.
	for _, alter := range []cdn{nil, func(path string, body []byte, fetch func(string) []byte) []byte {
		if strings.HasSuffix(path, "720p.chromium.m3u8") {
			return fetch("480p.chromium.m3u8")
		}
		return body
	}} {
		report, err := verify.Run(t.Context(), verify.Options{URL: serve(t, alter) + "news/index.chromium.m3u8", Network: signers.Network.Key(), Segments: 2})
		require.NoError(t, err)
		require.Equal(t, []string{"720p", "480p"}, []string{report.Renditions[0].Name, report.Renditions[1].Name})
	}
}

func (*broadcast) Refuted(string) []playview.Withdrawal { return nil }
