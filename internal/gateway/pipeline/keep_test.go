package pipeline

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/recording/keptsources"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A keepRig is a gateway with one channel, a ledger that says what that is now, and one recorder that answers with status.
type keepRig struct {
	*SourceKeeper
	t       *testing.T
	signers prooftest.Signers
	channel *v1.Channel
	owner   []byte
	status  int
	taken   int
	version uint32
	// sent is the last source's header.
	sent keptsources.Header
}

func (*keepRig) Date() time.Time { return time.Now().Add(time.Hour) }

func (r *keepRig) ActiveVersion() uint32 { return r.version }

func (r *keepRig) Sync(context.Context, *v1.SyncRequest) (*v1.SyncResponse, error) {
	return &v1.SyncResponse{Channels: []*v1.Channel{r.channel}, Accounts: []*v1.Account{{Name: "acme", Owner: r.owner}}}, nil
}

func (r *keepRig) RoundTrip(request *http.Request) (*http.Response, error) {
	r.taken++
	body, _ := io.ReadAll(request.Body)
	r.sent = keptsources.Header{}
	_ = canon.UnmarshalPrefix(body, &r.sent)
	reply := httptest.NewRecorder()
	reply.WriteHeader(r.status)
	_, _ = reply.WriteString("null")
	return reply.Result(), nil
}

func withKeepRig(t *testing.T, test func(*keepRig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &keepRig{t: t, signers: prooftest.NewSigners(), status: http.StatusOK}
		chain := r.signers.Prove("news", 0, false)
		r.channel = &v1.Channel{Name: "news", Account: "acme", Certificate: canon.Marshal(&chain.Channel)}
		transport := new(http.Transport)
		transport.RegisterProtocol("https", r)
		recorders := &keptsources.Client{Library: &library.Client{Transport: transport, Recorders: func(context.Context) ([]*v1.Recorder, error) {
			return []*v1.Recorder{{Name: "recorder", LinkAddress: "recorder.test", KeepsSources: true}}, nil
		}}}
		go recorders.Run(t.Context())
		synctest.Wait()
		r.SourceKeeper = NewSourceKeeper(&Pipeline{
			Network: &identity.Network{Key: r.signers.Network.Key(), Engine: "builtin"}, Incarnation: identity.Issue(r.signers.Network, proof.RoleRun, "gateway"),
			Registry: registry.New(r, 1<<20), Store: new(segmentstore.Store),
		}, r, recorders)
		r.change(func(c *v1.Channel) {
			c.Settings = &v1.ChannelSettings{Recording: &v1.RecordingSettings{Automatic: new(true), SinceUnixMs: 1}}
		})
		test(r)
	})
}

func (r *keepRig) change(do func(*v1.Channel)) {
	r.channel = proto.CloneOf(r.channel)
	do(r.channel)
	_, err := r.pipeline.Registry.Sync(r.t.Context())
	require.NoError(r.t, err)
}

// source returns one that the broadcaster has signed.
func (r *keepRig) source() ingest.KeptSource {
	data, frames := filler.Source(1, 0, 4<<10, 2000)
	source := proof.Source{Channel: "news", Broadcast: 1, Hash: proof.Sum(data), DurationMs: 2000, Frames: frames, Time: 1, FrameRate: 30_000}
	r.signers.Broadcaster.Sign(r.signers.Network.Key(), &source)
	return ingest.KeptSource{Source: source, Data: data, Came: time.Now(), Terms: r.KeepTerms("news"), Encoder: ingest.Request{Channel: "news"}}
}

func TestAGatewayPassesOnOnlySourcesThatItCouldHaveListed(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*keepRig, *ingest.KeptSource)
		want   error
	}{
		"a sound one":          {func(*keepRig, *ingest.KeptSource) {}, nil},
		"another signer":       {func(r *keepRig, s *ingest.KeptSource) { r.signers.Worker.Sign(r.signers.Network.Key(), &s.Source) }, ingest.ErrUnauthorized},
		"other bytes":          {func(_ *keepRig, s *ingest.KeptSource) { s.Data[len(s.Data)-1]++ }, ingest.ErrMalformed},
		"another's stream key": {func(_ *keepRig, s *ingest.KeptSource) { s.Source.Channel = "sport" }, ingest.ErrUnauthorized},
		"an hour old":          {func(_ *keepRig, s *ingest.KeptSource) { s.Came = s.Came.Add(-time.Hour) }, ingest.ErrUnauthorized},
		"no terms":             {func(_ *keepRig, s *ingest.KeptSource) { s.Terms = "" }, ingest.ErrMalformed},
		"no delegation":        {func(_ *keepRig, s *ingest.KeptSource) { s.Delegated = true }, ingest.ErrUnauthorized},
		"suspended":            {func(r *keepRig, _ *ingest.KeptSource) { r.change(func(c *v1.Channel) { c.Suspended = true }) }, ingest.ErrUnauthorized},
		"not recorded now": {func(r *keepRig, _ *ingest.KeptSource) {
			r.change(func(c *v1.Channel) { c.Settings.Recording.Automatic = new(false) })
		}, ingest.ErrUnauthorized},
		"never recorded": {func(r *keepRig, _ *ingest.KeptSource) { r.change(func(c *v1.Channel) { c.Settings = nil }) }, ingest.ErrUnauthorized},
		"a full link":    {func(r *keepRig, _ *ingest.KeptSource) { r.pipeline.Store.OwnLinkFull() }, ingest.ErrUnavailable},
	} {
		withKeepRig(t, func(r *keepRig) {
			source := r.source()
			c.change(r, &source)
			require.ErrorIs(r.t, r.KeepSource(r.t.Context(), source), c.want, name)
			require.Equal(r.t, c.want == nil, r.taken > 0, name)
		})
	}
}

func TestASourceOfTheLastReleaseIsJudgedByTheTermsThatItsSenderHad(t *testing.T) {
	withKeepRig(t, func(r *keepRig) {
		r.version = version.V9
		source, terms := r.source(), r.pipeline.Registry.SenderTerms(r.pipeline.Registry.Channel("news")).Hash()
		source.Undated = true
		r.change(func(c *v1.Channel) { c.Ends++ })
		header, err := r.describe(source)
		require.NoError(r.t, err)
		require.Zero(r.t, header.Dates)
		require.Equal(r.t, terms, header.Terms)
	})
}

func TestEachOrderChangesASendersTerms(t *testing.T) {
	withKeepRig(t, func(r *keepRig) {
		seen := []string{r.KeepTerms("news")}
		r.change(func(c *v1.Channel) { c.Settings.CheckPercent = new(uint32(50)) })
		require.Equal(r.t, seen[0], r.KeepTerms("news"))
		for _, order := range []func(*v1.Channel){
			func(c *v1.Channel) { c.Ends++ },
			func(c *v1.Channel) { c.StreamKeyHash = []byte{1} },
			func(c *v1.Channel) { c.CreationId++ },
			func(*v1.Channel) { r.owner = []byte{1} },
			func(c *v1.Channel) { c.Settings.Recording.Automatic = new(false) },
		} {
			r.change(order)
			require.NotContains(r.t, seen, r.KeepTerms("news"))
			seen = append(seen, r.KeepTerms("news"))
		}
		require.Empty(r.t, r.KeepTerms("news"))
	})
}

func TestSourcesAreKeptNoFasterThanRealTimeAndAFailedTryCostsNothing(t *testing.T) {
	withKeepRig(t, func(r *keepRig) {
		source := r.source()
		r.status = http.StatusServiceUnavailable
		for range 200 {
			require.ErrorIs(r.t, r.KeepSource(r.t.Context(), source), ingest.ErrUnavailable)
		}
		r.status = http.StatusOK
		for range keptBurstMs / 2000 {
			require.NoError(r.t, r.KeepSource(r.t.Context(), source))
		}
		require.ErrorIs(r.t, r.KeepSource(r.t.Context(), source), ingest.ErrTooFast)
		time.Sleep(2 * time.Second)
		r.status = http.StatusInsufficientStorage
		require.ErrorIs(r.t, r.KeepSource(r.t.Context(), source), ingest.ErrTooLarge)
	})
}

func TestASourceIsDatedByTheLedgersCalendarAndItsAges(t *testing.T) {
	withKeepRig(t, func(r *keepRig) {
		r.version = version.V9
		source := r.source()
		source.Came, source.Doubt, source.Allowed = time.Now().Add(-time.Minute), time.Second, time.Now().Add(-2*time.Minute)
		r.change(func(c *v1.Channel) { c.Settings.Recording.Automatic = new(false) })
		require.NoError(r.t, r.KeepSource(r.t.Context(), source), "it may be from before recording was turned off")
		now := uint64(r.Date().UnixMilli())
		require.Equal(r.t, keptsources.Dates{Allowed: now - 120_000, Earliest: now - 61_000, Latest: now - 60_000}, r.sent.Dates)

		source.Encoder.Unknown, r.pipeline.Auth.URL = true, "http://auth.test"
		require.ErrorIs(r.t, r.KeepSource(r.t.Context(), source), ingest.ErrUnauthorized)
	})
}

func TestAReplacedKeyHandsInOnlyWhatCameBeforeAndNotForLong(t *testing.T) {
	withKeepRig(t, func(r *keepRig) {
		r.version = version.V9
		r.change(func(c *v1.Channel) { c.StreamKeyHash = new(proof.Sum([]byte("news.first")))[:] })
		source := r.source()
		source.Came, source.Encoder.StreamKey = time.Now(), "news.first"
		require.True(r.t, r.WasSender(&source))
		time.Sleep(time.Second)
		r.change(func(c *v1.Channel) {
			c.FormerKeyHash, c.StreamKeyHash, c.RekeyedUnixMs = c.StreamKeyHash, []byte{1}, []int64{r.Date().UnixMilli()}
		})
		time.Sleep(time.Second)
		require.True(r.t, r.WasSender(&source))
		later, stranger := source, source
		later.Came, stranger.Terms = time.Now(), ingest.UnknownTerms
		require.False(r.t, r.WasSender(&later))
		require.False(r.t, r.WasSender(&stranger))
		time.Sleep(time.Hour)
		require.False(r.t, r.WasSender(&source))
	})
}

func TestAKeyGivesNoRightAfterItWasLastKnownToBeGood(t *testing.T) {
	withKeepRig(t, func(r *keepRig) {
		r.version = version.V9
		r.change(func(c *v1.Channel) { c.StreamKeyHash = new(proof.Sum([]byte("news.first")))[:] })
		read := r.Date().UnixMilli()
		time.Sleep(time.Minute)
		source := r.source()
		source.Came, source.Allowed, source.Encoder.Unknown = time.Now(), time.Now(), true
		require.NoError(r.t, r.KeepSource(r.t.Context(), source))
		require.EqualValues(r.t, read, r.sent.Dates.Allowed, "while the gateway is cut off")

		r.change(func(c *v1.Channel) {
			c.FormerKeyHash, c.StreamKeyHash, c.RekeyedUnixMs = c.StreamKeyHash, []byte{1}, []int64{read + 1000}
		})
		require.NoError(r.t, r.KeepSource(r.t.Context(), source))
		require.Less(r.t, int64(r.sent.Dates.Allowed), read+1000, "once it knows of the new key")
	})
}

func TestAnUploaderThatHasThePresentKeyDidNotBeginBeforeIt(t *testing.T) {
	withKeepRig(t, func(r *keepRig) {
		r.version = version.V9
		rekeyed := r.Date().UnixMilli()
		r.change(func(c *v1.Channel) {
			c.StreamKeyHash, c.RekeyedUnixMs = new(proof.Sum([]byte("news.second")))[:], []int64{rekeyed}
		})
		time.Sleep(time.Minute)
		for key, isStopped := range map[string]bool{"news.first": true, "news.second": false} {
			source := r.source()
			source.Upload, source.Allowed, source.Encoder.StreamKey = 1, time.Now().Add(-time.Hour), key
			require.NoError(r.t, r.KeepSource(r.t.Context(), source))
			require.Equal(r.t, isStopped, int64(r.sent.Dates.Allowed) < rekeyed, key)
		}
	})
}

// So it is for a gateway that has started in a lost cell's heir, until that cell has been emptied.
func TestAnUploadIsHeldForAChannelWhoseCellIsNoLongerListed(t *testing.T) {
	withKeepRig(t, func(r *keepRig) {
		r.change(func(c *v1.Channel) { c.Cell, c.StreamKeyHash = 1, new(proof.Sum([]byte("news.key")))[:] })
		channel, err := r.pipeline.FindUploads(r.t.Context(), "news.key")
		require.NoError(r.t, err)
		require.Equal(r.t, "news", channel)
		require.ErrorIs(r.t, r.pipeline.CheckCell("news"), ingest.ErrOtherCell, "or it is refused for good when another gateway forwards it")
	})
}
