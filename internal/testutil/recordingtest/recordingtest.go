// Package recordingtest writes recordings with true proofs, and serves them as recorders do.
package recordingtest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var (
	signers = prooftest.NewSigners()
	// Network is the key that all proofs and manifests go back to.
	Network  = signers.Network.Key()
	recorder = identity.Issue(signers.Network, proof.RoleRecorder, "recorder-1")
	// News is a channel.
	News = recording.Channel{Account: "acme", Name: "news", CreationID: 7}
)

// Written is the ledger's date of every pack. The broadcaster's clock is ten days behind it.
const Written = prooftest.Time + 10*24*3600*1000

// firstPosition keeps positions apart from entry numbers.
const firstPosition = 1000

// NewStore returns an empty one, in a folder.
func NewStore(t testing.TB) *recording.Store {
	store, err := recording.Open(t.TempDir(), recording.Credentials{})
	require.NoError(t, err)
	_, err = store.Claim(t.Context(), Network)
	require.NoError(t, err)
	return store
}

// A Writer adds packs to one recording, which starts at prooftest.Time.
type Writer struct {
	recording.Tip
	// Content gives the bytes of each segment. It is Segment, unless a test needs video.
	Content func(rendition string, entry int) []byte
	// Ladder is that of the next pack. Those of its rungs that are Substitutes are listed so.
	Ladder      []proof.Profile
	Substitutes []string
	// Edit, if set, may change each entry. It returns the cues of its proof.
	Edit func(number int, e *recording.Entry) []proof.Cue

	t     testing.TB
	store *recording.Store
}

// Begin returns the writer of a channel's recording with this number.
func Begin(t testing.TB, store *recording.Store, channel recording.Channel, number uint32) *Writer {
	return &Writer{recording.Begin(recording.Ref{Channel: channel, Number: number}, false), Segment, proof.DefaultLadder(), nil, nil, t, store}
}

// Name is what a client asks for.
func (w *Writer) Name() library.Recording {
	return library.Recording{Channel: w.Ref.Channel, ID: w.Manifest.ID}
}

// Segment returns the bytes that a writer gives to an entry's rendition.
func Segment(rendition string, entry int) []byte {
	return fmt.Appendf(nil, "%s of entry %d", rendition, entry)
}

// SegmentFile names the file that has those bytes.
func SegmentFile(rendition string, entry int) string {
	return library.SegmentFile(rendition, entry, proof.Sum(Segment(rendition, entry)))
}

// Write stores one pack, with an entry for each letter: s is a segment, d one after a discontinuity,
// p one that lacks 240p, g a listed gap, u one with no date, and l a lost segment. A final full stop makes the recording ready.
func (w *Writer) Write(letters string) *Writer {
	draft, ready := w.Draft(), false
	draft.AddRungs(w.Ladder)
	draft.NoteDate(Written)
	for i, letter := range letters {
		if ready = letter == '.'; !ready {
			entry, blobs := w.entry(int(w.Manifest.Entries)+i, letter)
			draft.Add(entry, 0, blobs)
		}
	}
	pack := draft.Sign(Network, recorder, ready)
	require.NoError(w.t, w.store.Write(w.t.Context(), pack))
	w.Tip = pack.Tip
	return w
}

// Withdraw stores a pack that withdraws one rendition of an entry.
func (w *Writer) Withdraw(entry uint32, rendition proof.RenditionName) {
	pack := w.Withdrawing([]proof.Withdrawn{{Entry: entry, Rendition: rendition}}).SignAlone(Network, recorder)
	require.NoError(w.t, w.store.Write(w.t.Context(), pack))
	w.Head = pack.Head
}

// WithSpooledEntry returns the head that a recorder gives while the next segment waits on its disk.
func (w *Writer) WithSpooledEntry() *recording.Head {
	draft := w.Preview()
	entry, _ := w.entry(int(w.Manifest.Entries), 's')
	draft.Add(entry, 0, nil)
	return draft.Sign(Network, recorder, false).Head
}

func (w *Writer) entry(number int, letter rune) (recording.Entry, map[proof.Hash][]byte) {
	e := recording.Entry{DurationMs: 2000, Discontinuity: letter == 'd', Gap: map[rune]proof.GapKind{'g': proof.GapListed, 'u': proof.GapListed, 'l': proof.GapLost}[letter]}
	e.Position, e.Listing.Time = proof.Position(firstPosition+number), prooftest.Time+2000*uint64(number)
	if letter == 'u' {
		e.Listing.Time = 0
	}
	var cues []proof.Cue
	if w.Edit != nil {
		cues = w.Edit(number, &e)
	}
	blobs := map[proof.Hash][]byte{}
	var outputs [][]byte
	for _, rung := range w.Ladder {
		if letter == 'p' && rung.Name == "240p" {
			break
		}
		data := w.Content(rung.Name, number)
		outputs, blobs[proof.Sum(data)] = append(outputs, data), data
		e.Listing.Renditions = append(e.Listing.Renditions, playview.Rendition{
			Name: rung.Name, Hash: proof.Sum(data), Bytes: uint32(len(data)), Width: 2 * rung.Height, Height: rung.Height, Codecs: "avc1.64001f",
			ResultID: ResultID(rung.Name, number),
		})
		if slices.Contains(w.Substitutes, rung.Name) {
			e.Listing.Renditions[len(outputs)-1].Flags = playview.Substitute
		}
	}
	proved := signers.Prove(w.Ref.Channel.Name, e.Position, true, outputs...)
	if proved.Seal.Cues = cues; cues != nil {
		signers.Gateway.Sign(Network, &proved.Seal)
	}
	signed := canon.Marshal(proved)
	e.Listing.Proof, blobs[proof.Sum(signed)] = proof.Sum(signed), signed
	return e, blobs
}

// An Owner is a recorder that has caught up with every recording.
type Owner struct{ recording.Reader }

// MayShow implements library.Recorder.
func (Owner) MayShow(*recording.Head) bool { return true }

// Withdrawals implements library.Recorder.
func (Owner) Withdrawals(recording.Channel) (pending []recording.Withdrawal, heard int) {
	return nil, 0
}

// Newest implements library.Recorder.
func (Owner) Newest(recording.Channel) (ref recording.Ref, known bool) { return ref, false }

// CatchUp implements library.Recorder.
func (Owner) CatchUp(context.Context, recording.Channel) error { return nil }

// NextIsDue implements library.Recorder.
func (Owner) NextIsDue(recording.Channel) bool { return false }

// NewLibrary returns one that signs as the writers do. A reader that is no library.Recorder becomes an Owner.
func NewLibrary(store *recording.Store, reader recording.Reader, ledger library.Ledger) *library.Library {
	owner, ok := reader.(library.Recorder)
	if !ok {
		owner = Owner{reader}
	}
	return library.New(store, owner, ledger, Network, recorder)
}

// Handler serves a library to a caller with this role.
func Handler(l *library.Library, role proof.Role) http.Handler {
	return l.Handler(func(*http.Request) proof.Role { return role })
}

// Serve returns a client of some recorders, which it asks in this order.
func Serve(t testing.TB, recorders ...http.Handler) *library.Client {
	var addresses []string
	client := &library.Client{Addresses: func(context.Context, string) ([]string, error) { return addresses, nil }}
	for _, handler := range recorders {
		server := httptest.NewTLSServer(handler)
		t.Cleanup(server.Close)
		addresses, client.Transport = append(addresses, server.Listener.Addr().String()), server.Client().Transport.(*http.Transport)
	}
	client.Transport.MaxIdleConnsPerHost = 16
	return client
}

// ResultID returns that of one rendition of a recording's entry with this number.
func ResultID(rendition string, number int) playview.ResultID {
	return playview.ResultIDOf(&proof.Receipt{Job: proof.Job{Position: proof.Position(number), Profile: proof.Profile{Name: rendition}}})
}
