package hls

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"

	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// An origin stands for the playlist group and the store behind a handler of channel "news".
type origin struct {
	refuted []playview.Withdrawal
	mu      sync.Mutex
	view    *playview.View
	err     error
	changed chan struct{}
	reads   int
	clock   playview.Time
	busy    bool
	// storeErr, if set, is why bytes that are missing could not be had.
	storeErr error
	lent     int
	blobs    map[proof.Hash][]byte
	route    *Handler
	handler  *viewers.Router
}

func newOrigin() *origin {
	o := &origin{changed: make(chan struct{}), blobs: map[proof.Hash][]byte{}}
	o.restart()
	return o
}

func (o *origin) Refuted(string) []playview.Withdrawal { return o.refuted }

// restart stands for a gateway that has never read the channel.
func (o *origin) restart() {
	o.route = &Handler{Playlists: o, Bytes: o, Known: func(_ context.Context, channel string) bool { return channel == "news" }}
	o.route.AwaitGroup = func(context.Context, string) bool { return false }
	o.route.SeenElsewhere = func(context.Context, string, playview.Cursor) (*playview.View, playview.Time) { return nil, 0 }
	o.route.HasSuccessor = func(string, playview.Access) bool { return false }
	o.route.Clock = func(string) playview.Time { return o.clock }
	o.handler = &viewers.Router{
		Routes:    map[string]viewers.Route{"hls": o.route},
		Authorise: func(context.Context, viewers.Subject, string) (string, error) { return "", nil },
		Stamp:     func(string) viewers.Stamp { return viewers.Stamp{} },
		Turn: func(_ *http.Request, _ string, bytes int) error {
			if o.busy && bytes > 0 {
				return errors.New("no CPU")
			}
			return nil
		},
	}
}

func (o *origin) show(view playview.View) {
	o.mu.Lock()
	defer o.mu.Unlock()
	view.Ladder = proof.DefaultLadder()
	close(o.changed)
	o.view, o.changed = &view, make(chan struct{})
}

func (o *origin) Read(ctx context.Context, _ string, wait *proof.Position) (*playview.View, error) {
	return o.readUntil(ctx, func(view *playview.View) bool { return wait == nil || *wait < view.Next() })
}

func (o *origin) ReadPart(ctx context.Context, _ string, position proof.Position, index int) (*playview.View, error) {
	return o.readUntil(ctx, func(view *playview.View) bool { return position < view.Next() || view.HasPart(position, index) })
}

func (o *origin) readUntil(ctx context.Context, enough func(*playview.View) bool) (*playview.View, error) {
	for again := false; ; again = true {
		o.mu.Lock()
		view, changed, err := o.view, o.changed, o.err
		if !again {
			o.reads++
		}
		o.mu.Unlock()
		switch {
		case err != nil:
			return nil, err
		case view == nil:
			return nil, playview.ErrUnknownChannel
		case view.Ended || enough(view):
			return view, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (o *origin) LendEntry(_ context.Context, _ string, entry *playview.Entry, hash proof.Hash, _ func()) ([][]byte, func(), error) {
	return o.lend(hash, entry.Holders)
}

func (o *origin) LendPart(_ context.Context, _ string, part *playview.Part, r *playview.PartRendition, _ func()) ([][]byte, func(), error) {
	return o.lend(r.Hash, part.Holders)
}

func (o *origin) lend(hash proof.Hash, holders [2]string) ([][]byte, func(), error) {
	if data, ok := o.blobs[hash]; ok && holders[0] == "g1" {
		o.lent++
		return slices.Collect(slices.Chunk(data, 300)), func() { o.lent-- }, nil
	}
	return nil, nil, cmp.Or(o.storeErr, segmentstore.ErrNotFound)
}

func (o *origin) keep(data []byte) proof.Hash {
	o.blobs[proof.Sum(data)] = data
	return proof.Sum(data)
}

func content(position proof.Position, rendition string) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%3d %s|", position, rendition), 1000)
}

// entries lists the whole ladder at n positions.
func (o *origin) entries(first proof.Position, n int) []playview.Entry {
	entries := make([]playview.Entry, n)
	for i := range entries {
		e := &entries[i]
		e.Position, e.DurationMs, e.Holders = first+proof.Position(i), 2000, [2]string{"g1", "g2"}
		e.Time = 1_800_000_000_000 + 2000*uint64(e.Position)
		e.Until = playview.Time(e.Time + 14_000)
		e.Proof = o.keep(content(e.Position, "proof"))
		for _, p := range proof.DefaultLadder() {
			data := content(e.Position, p.Name)
			e.Renditions = append(e.Renditions, playview.Rendition{
				Name: p.Name, Hash: o.keep(data), Bytes: uint32(len(data)), Width: p.Height * 2, Height: p.Height, Codecs: "avc1.64001f,mp4a.40.2",
			})
		}
	}
	return entries
}

func segmentPath(position proof.Position, rendition string) string {
	return fmt.Sprintf("%s/%d-%s.ts", rendition, position, proof.Sum(content(position, rendition)))
}

func (o *origin) do(method, file string, header ...string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, "/hls/news/"+file, nil)
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	o.handler.ServeHTTP(w, r)
	return w
}

func (o *origin) get(file string, header ...string) *httptest.ResponseRecorder {
	return o.do(http.MethodGet, file, header...)
}
