package keptsources

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var (
	signers  = prooftest.NewSigners()
	signer   = identity.Issue(signers.Network, proof.RoleRecorder, "recorder-1")
	news     = recordingtest.News
	errOut   = errors.New("the ledger is out")
	anyTerms = proof.Hash{1}
)

// A segment is one that a sender has cut. Its second is when.
type segment struct {
	broadcast uint64
	position  proof.Position
	second    uint64
}

func (s segment) data() []byte { return fmt.Append(nil, "video ", s) }

func (s segment) prove(channel string, data []byte) *proof.Proof {
	p := signers.Prove(channel, s.position, false)
	p.Source.Broadcast, p.Source.Time, p.Source.Hash = s.broadcast, prooftest.Time+1000*s.second, proof.Sum(data)
	signers.Broadcaster.Sign(recordingtest.Network, &p.Source)
	return p
}

func (s segment) header(channel recording.Channel, terms proof.Hash, data []byte) Header {
	p := s.prove(channel.Name, data)
	return Header{Channel: channel, Terms: terms, Statement: proof.KeptSource{Channel: p.Channel, Source: p.Source, Gateway: p.Gateway}, Bytes: uint32(len(data))}
}

func segmentOf(e proof.KeptEntry) segment {
	return segment{e.Broadcast, e.Position, (e.Time - prooftest.Time) / 1000}
}

// A world is the ledger and the store, for the channel news.
type world struct {
	t     *testing.T
	store *recording.Store
	// tip is that of the newest recording, and draft has the entries that the store lacks.
	tip   recording.Tip
	draft *recording.Draft

	mu    sync.Mutex
	out   bool
	state v1.GetRetentionResponse_State
	terms proof.Hash
	// orders are for dated sources. ahead is how far the ledger's calendar has been moved on.
	orders *v1.ChannelOrders
	ahead  time.Duration
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, store: recordingtest.NewStore(t), state: v1.GetRetentionResponse_STATE_CURRENT, terms: anyTerms}
	w.store.Date, w.orders = w.date, &v1.ChannelOrders{Recorded: []*v1.Period{{FromUnixMs: 1}}}
	return w
}

func (w *world) date() uint64 { return uint64(time.Now().Add(w.ahead).UnixMilli()) }

func (w *world) change(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *world) GetRetention(context.Context, *v1.GetRetentionRequest) (*v1.GetRetentionResponse, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.out {
		return nil, errOut
	}
	return &v1.GetRetentionResponse{State: w.state, SenderTerms: new(w.terms)[:], NowUnixMs: int64(w.date()), Orders: proto.CloneOf(w.orders)}, nil
}

func (w *world) Fed() error { return nil }

func (w *world) NextIsDue(recording.Channel) bool { return false }

func (w *world) openKeeper(dir string, diskBytes int64) *Keeper {
	k, err := Open(Config{Network: recordingtest.Network, Identity: signer, Store: w.store, Ledger: w, Recorder: w, Dir: dir, DiskBytes: diskBytes, MemoryBytes: 1 << 20})
	require.NoError(w.t, err)
	return k
}

// nextRef names the recording that gets the next entry.
func (w *world) nextRef() recording.Ref {
	number, _ := w.tip.Numbers()
	if w.tip.Head == nil || w.tip.Closed() {
		number++
	}
	return recording.Ref{Channel: news, Number: number}
}

func (w *world) add(e recording.Entry, blobs map[proof.Hash][]byte) {
	if ref := w.nextRef(); w.tip.Head == nil || ref != w.tip.Ref {
		w.tip = recording.Begin(ref, false)
	}
	if w.draft == nil {
		w.draft = w.tip.Draft()
	}
	w.draft.Add(e, 0, blobs)
}

func (w *world) list(s segment) { w.listAs(s, playview.Rendition{Name: "240p", Height: 240}) }

func (w *world) listAs(s segment, rendition playview.Rendition) {
	signed, output := canon.Marshal(s.prove(news.Name, s.data())), []byte("output")
	rendition.Hash = proof.Sum(output)
	listing := playview.Listing{Time: prooftest.Time + 1000*s.second, Proof: proof.Sum(signed), Renditions: []playview.Rendition{rendition}}
	w.add(recording.Entry{Cursor: recording.Cursor{Position: s.position}, DurationMs: 2000, Listing: listing}, map[proof.Hash][]byte{listing.Proof: signed, proof.Sum(output): output})
}

func (w *world) gap(position proof.Position) {
	w.add(recording.Entry{Cursor: recording.Cursor{Position: position}, DurationMs: 2000, Gap: proof.GapListed}, nil)
}

// writePack stores the draft, if there is one, or else an end that is due.
func (w *world) writePack(ready bool) {
	if w.draft == nil && ready && w.tip.Head != nil && !w.tip.Closed() {
		w.draft = w.tip.Draft()
	}
	if w.draft != nil {
		w.draft.NoteDate(w.date())
		pack := w.draft.Sign(recordingtest.Network, signer, ready)
		require.NoError(w.t, w.store.Write(w.t.Context(), pack))
		w.tip, w.draft = pack.Tip, nil
	}
}

func (w *world) deleteNewest() {
	w.writePack(false)
	require.NoError(w.t, w.store.Delete(w.t.Context(), w.tip.Ref))
	var err error
	w.tip, err = w.store.Tip(w.t.Context(), w.tip.Ref)
	require.NoError(w.t, err)
}

// stored returns the number of the recording that has each kept source, and checks their bytes.
func (w *world) stored() map[segment]uint32 {
	all := map[segment]uint32{}
	j, err := newJudge(w.t.Context(), w.store, news, w.date())
	require.NoError(w.t, err)
	for _, ref := range append(j.refs, j.late...) {
		kept, _, err := w.store.Sources(w.t.Context(), ref)
		require.NoError(w.t, err)
		for _, e := range kept {
			statement, data, err := w.store.ReadSource(w.t.Context(), ref, e)
			require.NoError(w.t, err)
			require.NoError(w.t, statement.Verify(recordingtest.Network, news.Name, e, data))
			require.NotContains(w.t, all, segmentOf(e), "two recordings have it")
			all[segmentOf(e)] = ref.Number
		}
	}
	return all
}

func (w *world) give(k *Keeper, s segment, terms proof.Hash) {
	require.NoError(w.t, k.disk.add(s.header(news, terms, s.data()), s.data()))
}

// dated returns the header of a source that has just come.
func (w *world) dated(s segment) Header {
	h := s.header(news, proof.Hash{}, s.data())
	h.Dates = Dates{w.date(), w.date(), w.date()}
	return h
}

func (w *world) giveDated(h Header, to ...*Keeper) {
	for _, k := range to {
		require.NoError(w.t, k.disk.add(h, segmentOf(h.entry()).data()))
	}
}

func (w *world) settle(keepers ...*Keeper) {
	for _, k := range keepers {
		_, err := k.settle(w.t.Context(), news)
		require.NoError(w.t, err)
	}
}

func filesIn(dir string) []string {
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	return files
}
