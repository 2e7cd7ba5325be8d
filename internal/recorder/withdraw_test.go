package recorder_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/proof"
)

// withdraw finds the top rendition wrong in the entries of channel "a" with these numbers.
func (w *world) withdraw(numbers ...uint32) (withdrawn []proof.Withdrawn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, n := range numbers {
		c := w.channel("a")
		c.withdrawals = append(c.withdrawals, &playlistv1.Withdrawal{Position: uint64(n), ResultId: c.playlist[n].Renditions[0].ResultID[:]})
		withdrawn = append(withdrawn, proof.Withdrawn{Entry: n, Rendition: "720p"})
	}
	return withdrawn
}

func TestAWithdrawalReachesARecordingWhateverFails(t *testing.T) {
	inTurn := func(fail func(*node)) func(*world) {
		return func(w *world) {
			for _, n := range w.nodes[:2] {
				fail(n)
				time.Sleep(30 * time.Second)
			}
		}
	}
	faults := map[string]func(*world){"both restart": func(w *world) { inTurn((*node).kill)(w); inTurn((*node).start)(w) }}
	for name, lose := range diskLosses {
		faults[name] = inTurn(lose)
	}
	for name, fail := range faults {
		for when, outageAfter := range map[string]time.Duration{"stored": 45 * time.Second, "spooled": 5 * time.Second} {
			t.Run(when+"/"+name, func(t *testing.T) {
				inWorld(t, 2, func(t *testing.T, w *world) {
					w.during(30*time.Second, func() {
						time.Sleep(outageAfter)
						w.store.set(storeFault{down: true})
					})
					want := w.withdraw(13, 14)
					time.Sleep(3 * time.Minute)
					fail(w)
					w.store.set(storeFault{})
					w.requireWhole("a")
					require.ElementsMatch(t, want, w.recordings("a")[0].Manifest.Withdrawn)
					time.Sleep(3 * time.Minute)
					require.Empty(t, w.nodes[len(w.nodes)-1].Progress(), "the channel is forgotten")
				})
			})
		}
	}
}

func TestAWithdrawalShowsInALiveRecordingWithinTwoSeconds(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		var want []proof.Withdrawn
		w.during(10*time.Minute, func() {
			time.Sleep(264*2*time.Second + time.Millisecond)
			want = w.withdraw(253, 257, 263) // In a full page, in the open one, and not yet stored.
			for range 10 {
				time.Sleep(2 * time.Second)
				owner, _ := w.owner()
				require.ElementsMatch(t, want, w.readIndex(owner, refOf("a", 1)).Manifest.Withdrawn)
			}
		})
		w.requireWhole("a")
		require.ElementsMatch(t, want, w.recordings("a")[0].Manifest.Withdrawn)
	})
}

// storeClip writes a ready clip of one entry of channel "a", as of now.
func (w *world) storeClip(number uint32, entry recording.Entry) recording.Ref {
	store, blobs := w.store.direct(), map[proof.Hash][]byte{}
	copyBlob := func(b recording.Blob, _ bool) {
		body, err := store.Open(w.t.Context(), refOf("a", 1), b)
		require.NoError(w.t, err)
		defer body.Close()
		blobs[b.Hash], err = io.ReadAll(body)
		require.NoError(w.t, err)
	}
	copyBlob(entry.Proof())
	for _, r := range entry.Listing.Renditions {
		copyBlob(entry.Rendition(r.Name))
	}
	draft := recording.Begin(refOf("a", recording.FirstClip+number), false).Draft()
	draft.AddRungs(ladder)
	draft.NoteDate(uint64(time.Now().UnixMilli()))
	draft.Add(entry, 0, blobs)
	pack := draft.Sign(w.network.Key(), w.nodes[0].id, true)
	require.NoError(w.t, store.Write(w.t.Context(), pack))
	return pack.Ref
}

func TestAWithdrawalReachesTheOldestOfManyClipsAndHoldsUpNoRecording(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		var oldest recording.Ref
		w.during(2*time.Minute, func() {
			time.Sleep(45 * time.Second)
			entries := w.recordings("a")[0].entries
			oldest = w.storeClip(0, entries[14])
			for number := range uint32(1000) {
				w.storeClip(1+number, entries[0])
			}
			want := w.withdraw(14)
			time.Sleep(10 * time.Second)
			want = append(want, w.withdraw(20)...)
			time.Sleep(2 * time.Second)
			assert.ElementsMatch(t, want, w.recordings("a")[0].Manifest.Withdrawn, "the stored recording waits for the clips")
		})
		time.Sleep(6 * time.Minute)
		clip := w.read(w.store.direct(), oldest)
		require.Equal(t, []proof.Withdrawn{{Rendition: "720p"}}, clip.Manifest.Withdrawn, "the oldest clip still has the wrong video")
		for _, n := range w.nodes {
			require.Empty(t, n.Progress(), "the channel is forgotten")
		}
	})
}

// partOf returns the ID of a rendition's first part.
func partOf(whole playview.ResultID) []byte {
	hash := proof.Sum(whole[:])
	return hash[:len(whole)]
}

func TestAVerdictHoursLateReachesAnOlderRecordingAndItsClip(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		for range 2 {
			w.during(30*time.Second, func() {})
			time.Sleep(5 * time.Minute)
		}
		clip := w.storeClip(0, w.recordings("a")[0].entries[5])
		time.Sleep(2 * time.Hour)

		w.mu.Lock()
		c := w.channel("a")
		c.settings = &v1.RecordingSettings{EarlierUntilUnixMs: time.Now().Add(-time.Hour).UnixMilli()}
		c.lateWithdrawals = []*playlistv1.Withdrawal{
			{Position: 3, ResultId: c.playlist[3].Renditions[0].ResultID[:]},
			{Position: 5, ResultId: partOf(c.playlist[5].Renditions[0].ResultID)},
		}
		w.mu.Unlock()
		time.Sleep(time.Minute)
		want := []proof.Withdrawn{{Entry: 3, Rendition: "720p"}, {Entry: 5, Rendition: "720p"}}
		require.ElementsMatch(t, want, w.recordings("a")[0].Manifest.Withdrawn)
		require.Empty(t, w.recordings("a")[1].Manifest.Withdrawn)
		require.Equal(t, []proof.Withdrawn{{Rendition: "720p"}}, w.read(w.store.direct(), clip).Manifest.Withdrawn)
		for _, n := range w.nodes {
			require.False(t, n.Progress()[0].HasWithdrawals, "they are done, and are not begun again")
		}
	})
}

func TestAVerdictAfterARestoreReachesWhatWasRecordedBeforeIt(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		w.broadcast("a", time.Minute)
		time.Sleep(5 * time.Minute)
		w.stopLedger()
		w.restore(time.Minute)
		w.startLedger()
		w.with(func() {
			c := w.channel("a")
			c.lateWithdrawals = []*playlistv1.Withdrawal{{Position: 3, ResultId: c.playlist[3].Renditions[0].ResultID[:]}}
		})
		time.Sleep(5 * time.Minute)
		require.Equal(t, []proof.Withdrawn{{Entry: 3, Rendition: "720p"}}, w.recordings("a")[0].Manifest.Withdrawn, "the recording keeps the wrong video")
	})
}

func (r *run) Withdrawn(_ context.Context, name string, done playview.WrongOutput) error {
	return r.announce(func() {
		c := r.w.channel(name)
		c.lateWithdrawals = slices.DeleteFunc(c.lateWithdrawals, func(m *playlistv1.Withdrawal) bool { return playview.WrongOutputOf(m) == done })
	})
}

// refute feeds a verdict on some broadcast of channel "a", for an output like a recorded entry's top rendition.
func (w *world) refute(broadcast uint64, like recording.Entry) {
	w.with(func() {
		c := w.channel("a")
		c.lateWithdrawals = append(c.lateWithdrawals, &playlistv1.Withdrawal{Position: uint64(like.Position), ResultId: like.Listing.Renditions[0].ResultID[:], Broadcast: broadcast})
	})
}

func TestAVerdictOnACopyOfVideoFromBeforeARestoreLeavesTheOriginal(t *testing.T) {
	inWorld(t, 2, func(t *testing.T, w *world) {
		var broadcasts []uint64
		for range 3 {
			w.broadcast("a", 30*time.Second)
			w.with(func() { broadcasts = append(broadcasts, w.channel("a").broadcast) })
			time.Sleep(5 * time.Minute)
			w.stopLedger()
			w.restore(6 * time.Minute)
			w.startLedger()
			time.Sleep(5 * time.Second)
		}
		before := w.recordings("a")
		w.refute(broadcasts[1], before[0].entries[3])
		w.refute(broadcasts[1], before[1].entries[4])
		w.refute(w.epoch, before[2].entries[5])
		time.Sleep(time.Minute)
		after := w.recordings("a")
		require.Empty(t, after[0].Manifest.Withdrawn)
		require.Equal(t, []proof.Withdrawn{{Entry: 4, Rendition: "720p"}}, after[1].Manifest.Withdrawn)
		require.Empty(t, after[2].Manifest.Withdrawn)
		for _, n := range w.nodes {
			require.False(t, n.Progress()[0].HasWithdrawals, "none waits for a position that may never come again")
		}
	})
}

func TestAWithdrawalIsConfirmedOnlyOnceTheStoreHasIt(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.broadcast("a", 30*time.Second)
		time.Sleep(5 * time.Minute)
		wrong := w.recordings("a")[0].entries[3]
		w.store.set(storeFault{down: true})
		w.refute(1, wrong)
		time.Sleep(70 * time.Minute)
		require.Equal(t, []string{"a"}, w.Active())

		w.store.set(storeFault{})
		time.Sleep(3 * time.Minute)
		require.Equal(t, []proof.Withdrawn{{Entry: 3, Rendition: "720p"}}, w.recordings("a")[0].Manifest.Withdrawn)
		require.Empty(t, w.Active())
		require.Empty(t, w.nodes[0].Progress(), "the channel is forgotten")
	})
}

func TestWithdrawnVideoStaysOutOfALiveRecordingThatLosesItsNewestPacks(t *testing.T) {
	for name, lose := range map[string]func(w *world, restore func()){
		"the store comes back older": func(_ *world, restore func()) { restore() },
		"they are damaged, and nobody remembers": func(w *world, _ func()) {
			w.nodes[0].kill()
			w.nodes[0].wipe()
			w.with(func() { w.channel("a").lateWithdrawals = nil })
			for _, key := range slices.DeleteFunc(w.keys(), func(key string) bool { return !strings.HasSuffix(key, ".pack") })[:2] {
				w.damage(key, cutShort)
			}
			w.nodes[0].start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w *world) {
				want := []proof.Withdrawn{{Entry: 12, Rendition: "720p"}}
				w.during(3*time.Minute, func() {
					time.Sleep(45 * time.Second)
					restore := w.backUpStore()
					w.refute(1, w.recordings("a")[0].entries[12])
					time.Sleep(3 * time.Second)
					require.Equal(t, want, w.recordings("a")[0].Manifest.Withdrawn)
					lose(w, restore)
					time.Sleep(15 * time.Second)
					require.Regexp(t, `(?s)720p/11-.*360p/12-.*720p/13-`, w.servedPlaylist(w.nodes[0]))
				})
				time.Sleep(time.Hour)
				require.Empty(t, w.Active())
				require.Equal(t, want, w.recordings("a")[0].Manifest.Withdrawn)
			})
		})
	}
}

// servedPlaylist returns what a recorder gives gateways for the top rendition of the first recording of channel "a".
func (w *world) servedPlaylist(n *node) string {
	of := library.Recording{Channel: refOf("a", 1).Channel, ID: w.recordings("a")[0].Manifest.ID}
	body, err := json.Marshal(library.FileRequest{Recording: of, Name: "720p.m3u8"})
	require.NoError(w.t, err)
	answer := httptest.NewRecorder()
	handler := n.Library.Handler(func(*http.Request) proof.Role { return proof.RoleGateway })
	handler.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, library.PathPrefix+"file", bytes.NewReader(body)))
	return answer.Body.String()
}
