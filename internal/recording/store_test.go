package recording_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab/s3server"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var (
	network  = proof.SignerFromSeed([32]byte{1})
	recorder = identity.Issue(network, proof.RoleRecorder, "recorder-1")
	first    = recording.Ref{Channel: recording.Channel{Account: "kestrel", Name: "demo", CreationID: 7}, Number: 1}
)

func claim(t *testing.T, location string, key recording.Credentials, network proof.Key) (*recording.Store, error) {
	store, err := recording.Open(location, key)
	if err == nil {
		_, err = store.Claim(t.Context(), network)
	}
	if err == nil {
		err = store.Probe(t.Context())
	}
	return store, err
}

func startS3(t *testing.T) (endpoint string) {
	server, err := s3server.Start(t.Context(), t.TempDir())
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(server.Stop)
	return server.Endpoint
}

func inEachStore(t *testing.T, test func(t *testing.T, store *recording.Store)) {
	for name, location := range map[string]func(*testing.T) string{"folder": (*testing.T).TempDir, "s3": func(t *testing.T) string { return s3server.URL(startS3(t)) }} {
		t.Run(name, func(t *testing.T) {
			store, err := claim(t, location(t), s3server.Key, network.Key())
			require.NoError(t, err)
			test(t, store)
		})
	}
}

func bytesOf(kind string, position proof.Position) []byte {
	return bytes.Repeat(fmt.Append(nil, kind, position), 3)
}

// nextPack has n more entries. Every tenth is a gap, and every hundredth a discontinuity. Two renditions share their bytes.
func nextPack(tip recording.Tip, n int, ready bool) *recording.Pack {
	draft := tip.Draft()
	for position := tip.Next.Position; position < tip.Next.Position+proof.Position(n); position++ {
		proofBytes, video := bytesOf("proof", position), bytesOf("video", position)
		e := recording.Entry{Cursor: recording.Cursor{Position: position}, DurationMs: 2000, Discontinuity: position%100 == 99}
		e.Listing = playview.Listing{Proof: proof.Sum(proofBytes), Time: 1e12 + 2000*uint64(position), Renditions: []playview.Rendition{
			{Name: "720p", Hash: proof.Sum(video), Bytes: uint32(len(video)), Flags: playview.Substitute},
			{Name: "360p", Hash: proof.Sum(video), Bytes: uint32(len(video)), Height: 360, Codecs: "avc1.64001e"},
		}}
		if position%10 == 9 {
			e.Gap = proof.GapLost
		}
		draft.Add(e, playview.Time(position), map[proof.Hash][]byte{proof.Sum(proofBytes): proofBytes, proof.Sum(video): video})
	}
	draft.AddRungs([]proof.Profile{{Name: "360p", Height: 360}, {Name: "720p", Height: 720}})
	return draft.Sign(network.Key(), recorder, ready)
}

// requireEntries reads back what nextPack made.
func requireEntries(t *testing.T, store *recording.Store, ref recording.Ref, n int) *recording.Head {
	head, err := store.Head(t.Context(), ref)
	require.NoError(t, err)
	require.NoError(t, head.Manifest.Verify(network.Key()))
	var position proof.Position
	var size uint64
	requireBlob := func(kind string, blob recording.Blob, exists bool) {
		if require.Equal(t, position%10 != 9, exists); exists {
			body, err := store.Open(t.Context(), ref, blob)
			require.NoError(t, err)
			data, err := io.ReadAll(body)
			require.NoError(t, errors.Join(err, body.Close()))
			require.Equal(t, bytesOf(kind, position), data)
			size += uint64(len(data))
		}
	}
	for i, page := range head.Pages {
		require.Equal(t, []uint64{2000 * uint64(position), uint64(position) / 100}, []uint64{page.StartMs, uint64(page.Discontinuities)})
		entries, err := store.Page(t.Context(), head, i)
		require.NoError(t, err)
		_, err = head.Manifest.CheckPage(i, canon.Marshal(new(recording.Public(entries))))
		require.NoError(t, err)
		for _, e := range entries {
			require.Equal(t, position, e.Position)
			blob, exists := e.Proof()
			requireBlob("proof", blob, exists)
			blob, exists = e.Rendition("360p")
			requireBlob("video", blob, exists)
			position++
		}
	}
	require.EqualValues(t, n, position)
	ms := 2000 * uint64(n)
	require.Equal(t, recording.Totals{Started: 1e12, Ended: 1e12 + ms, DurationMs: ms, Bytes: size, Discontinuities: uint32(n / 100), LostGaps: uint32(n / 10)}, head.Totals)
	require.Equal(t, "720p", head.Ladder[0].Name)
	return head
}

func TestARecordingIsReadAndContinuedFromTheStoreAlone(t *testing.T) {
	inEachStore(t, func(t *testing.T, store *recording.Store) {
		tip, err := store.Newest(t.Context(), first.Channel)
		require.NoError(t, err)
		require.Nil(t, tip.Head)
		tip = recording.Begin(first, true)
		for _, n := range []int{1, 250, 5, 3, 600, 0} { // Up to a page's end, past it, and over several.
			require.NoError(t, store.Write(t.Context(), nextPack(tip, n, n == 0)))
			tip, err = store.Newest(t.Context(), first.Channel)
			require.NoError(t, err)
		}
		head := requireEntries(t, store, first, 859)
		require.True(t, head.Manifest.Ready && head.Private)
		channel, number, ok := recording.ParseID(head.Manifest.ID)
		require.Equal(t, []any{"demo", uint32(1), true}, []any{channel, number, ok})
	})
}

func TestOfWritersThatRaceOneWins(t *testing.T) {
	inEachStore(t, func(t *testing.T, store *recording.Store) {
		tip, entries := recording.Begin(first, false), 0
		for range 10 {
			var writers sync.WaitGroup
			var winner atomic.Int32
			for n := 1; n <= 8; n++ {
				writers.Go(func() {
					if err := store.Write(t.Context(), nextPack(tip, n, false)); !errors.Is(err, recording.ErrExists) {
						assert.NoError(t, err)
						assert.Zero(t, winner.Swap(int32(n)))
					}
				})
			}
			writers.Wait()
			require.NotZero(t, winner.Load())
			entries += int(winner.Load())
			tip, _ = store.Newest(t.Context(), first.Channel)
		}
		requireEntries(t, store, first, entries)
	})
}

func TestWhatAnInterruptedWriteLeavesIsNoPack(t *testing.T) {
	inEachStore(t, func(t *testing.T, store *recording.Store) {
		require.NoError(t, store.Write(t.Context(), nextPack(recording.Begin(first, false), 2, false)))
		for _, left := range []string{"fffffffe/fffffffd.pack.DRAFT", "fffffffe/fffffffd.pack/part", "fffffffd/fffffffe.pack/part"} {
			require.NoError(t, store.Objects.Create(t.Context(), first.Channel.Prefix()+left, nil))
		}
		tip, err := store.Newest(t.Context(), first.Channel)
		require.NoError(t, err)
		require.Equal(t, []any{first, uint32(1)}, []any{tip.Ref, tip.Pack})
	})
}

func TestDeletingLeavesOnlyTheChannelsPlace(t *testing.T) {
	inEachStore(t, func(t *testing.T, store *recording.Store) {
		ctx, refs := t.Context(), []recording.Ref{}
		for ref := first; ref.Number <= 20; ref.Number++ {
			require.NoError(t, errors.Join(store.MarkLive(ctx, ref), store.MarkLive(ctx, ref), store.Write(ctx, nextPack(recording.Begin(ref, false), 2, false))))
			refs = append(refs, ref)
		}
		tip, err := store.Newest(ctx, first.Channel)
		require.NoError(t, errors.Join(err, store.Delete(ctx, refs[19]), store.Delete(ctx, refs[19]), store.UnmarkLive(ctx, refs[19])))
		require.ErrorIs(t, store.Write(ctx, nextPack(tip, 1, false)), recording.ErrExists)
		blob, _ := tip.OpenPage[0].Proof()
		_, err = store.Open(ctx, refs[19], blob)
		require.ErrorIs(t, err, recording.ErrNotFound)
		tip, err = store.Newest(ctx, first.Channel)
		require.NoError(t, err)
		require.Equal(t, []any{true, proof.Position(2), uint64(0)}, []any{tip.Deleted, tip.Next.Position, tip.Bytes})
		requireEntries(t, store, refs[18], 2)
		live, err := store.Live(ctx)
		require.NoError(t, errors.Join(err, store.Forget(ctx, refs[19])))
		require.Equal(t, refs[:19], live)
		for ref, err := range store.Recordings(ctx, first.Channel) {
			require.NoError(t, err)
			require.Equal(t, live[len(live)-1], ref)
			live = live[:len(live)-1]
		}
		require.Empty(t, live)
	})
}

// The fixture was written when the format was new. It must never be written again.
func TestAStoreOfFormat1IsReadAndContinued(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS("testdata/format1")))
	store, err := claim(t, "file://"+dir, recording.Credentials{}, network.Key())
	require.NoError(t, err)
	requireEntries(t, store, first, 12)
	live, err := store.Live(t.Context())
	require.NoError(t, err)
	require.Equal(t, []recording.Ref{first}, live)
	tip, err := store.Newest(t.Context(), first.Channel)
	require.NoError(t, errors.Join(err, store.Write(t.Context(), nextPack(tip, 3, true))))
	requireEntries(t, store, first, 15)
}

func TestAFolderThatIsAwayIsNotTakenForEmpty(t *testing.T) {
	dir := t.TempDir()
	store, err := claim(t, dir, recording.Credentials{}, network.Key())
	require.NoError(t, errors.Join(err, os.Rename(filepath.Join(dir, "v1"), filepath.Join(dir, "unmounted"))))
	_, err = store.Newest(t.Context(), first.Channel)
	require.ErrorContains(t, err, "folder is missing")
	require.ErrorContains(t, store.Write(t.Context(), nextPack(recording.Begin(first, false), 1, false)), "folder is missing")
	require.NoDirExists(t, filepath.Join(dir, "v1"))
}

func TestAWrongLocationIsRefusedByName(t *testing.T) {
	for location, cause := range map[string]string{
		filepath.Join(t.TempDir(), "typo"): "create the folder",
		"gs://bucket":                      "is not a folder, file:///FOLDER or s3://BUCKET",
		"file://relative/path":             "is not a folder",
		"s3://":                            "names no bucket",
		"s3://bucket":                      "needs access_key and secret_key",
		"s3://key:secret@bucket":           "must not hold a key",
		"s3://bucket?regoin=x":             `the parameter "regoin"`,
	} {
		_, err := claim(t, location, recording.Credentials{}, network.Key())
		require.ErrorContains(t, err, cause, location)
	}
}

func TestAWrongBucketOrKeyIsRefusedByName(t *testing.T) {
	endpoint := startS3(t)
	right := s3server.URL(endpoint)
	_, err := claim(t, right, s3server.Key, network.Key())
	require.NoError(t, err)
	requireRefusal := func(location string, key recording.Credentials, network proof.Key, cause string) {
		_, err := claim(t, location, key, network)
		require.ErrorAs(t, err, new(recording.MisconfiguredError))
		require.ErrorContains(t, err, cause)
	}
	requireRefusal(right, recording.Credentials{AccessKey: s3server.Key.AccessKey, SecretKey: "wrong"}, network.Key(), "check access_key and secret_key")
	requireRefusal(strings.Replace(right, s3server.Bucket, "typo", 1), s3server.Key, network.Key(), "no such bucket")
	requireRefusal(right, s3server.Key, proof.NewSigner().Key(), "another network")

	target, _ := url.Parse(endpoint)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode == http.StatusPreconditionFailed {
			defer r.Body.Close()
			r.StatusCode, r.Header, r.Body = http.StatusOK, http.Header{}, http.NoBody
		}
		return nil
	}
	overwriting := httptest.NewServer(proxy)
	defer overwriting.Close()
	requireRefusal(s3server.URL(overwriting.URL), s3server.Key, network.Key(), "conditional writes")
}

func TestAManifestShowsAnyChangeToItsEntries(t *testing.T) {
	pack := nextPack(recording.Begin(first, false), 3, true)
	manifest, e := pack.Manifest, pack.OpenPage
	for _, changed := range [][]recording.Entry{e[:2], {e[1], e[0], e[2]}, {e[0], {Cursor: e[1].Cursor, Gap: proof.GapListed}, e[2]}} {
		_, err := manifest.CheckPage(0, canon.Marshal(new(recording.Public(changed))))
		require.ErrorContains(t, err, "not the one that the recorder signed")
	}
	require.ErrorContains(t, manifest.Verify(proof.NewSigner().Key()), "not certified")
	manifest.Ready = false
	require.ErrorContains(t, manifest.Verify(network.Key()), "not signed")
	gateway := identity.Issue(network, proof.RoleGateway, "gateway-1")
	require.ErrorContains(t, pack.Draft().Sign(network.Key(), gateway, true).Manifest.Verify(network.Key()), "not certified")
}
