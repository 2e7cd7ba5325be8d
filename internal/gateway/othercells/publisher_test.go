package othercells_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/proof"
)

// A pipeline lists every segment, unless it is the unfit gateway's.
type pipeline struct {
	ingesttest.Lenient
	name  string
	unfit *atomic.Value
}

func (pipeline) Start(context.Context, ingest.Start) (playview.Broadcast, error) {
	return playview.Broadcast{}, errors.ErrUnsupported
}

func (pipeline) End(context.Context, string, uint64, proof.Position) error {
	return errors.ErrUnsupported
}

func (pipeline) Authorize(_ context.Context, r ingest.Request) (string, error) {
	return ingest.ChannelOf(r.StreamKey), nil
}

func (p pipeline) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	s.Opened()
	if _, err := s.Await(ctx); err != nil || p.unfit.Load() != p.name {
		return ingest.Result{}, err
	}
	return ingest.Result{}, ingest.ErrUnavailable
}

// A whole segment is dated only in its trailer, and one that is still arriving also in a header.
func TestAPublisherLearnsTheClockOfTheGatewayThatTakesOver(t *testing.T) {
	tier.System(t)
	for _, whole := range []bool{true, false} {
		t.Run(fmt.Sprint("whole=", whole), func(t *testing.T) {
			unfit, handlers := new(atomic.Value), map[string]http.Handler{}
			for _, name := range []string{"a", "b"} {
				p := pipeline{name: name, unfit: unfit}
				handlers[name] = httppush.New(ingest.NewServer(p), p)
			}
			s := newSite(t, false, func(name string, w http.ResponseWriter, r *http.Request) { handlers[name].ServeHTTP(w, r) })
			sender, err := pushclient.NewSender(pushclient.SenderConfig{
				Client: pushclient.NewHTTPClient(), Gateways: []string{s.url}, Network: s.root.Key(), Signer: identity.New().Signer, StreamKey: "far.secret",
			})
			require.NoError(t, err)
			for position, name := range []string{"none", "a", "b", "a"} {
				unfit.Store(name)
				source, video := &proof.Source{Position: proof.Position(position), DurationMs: 2000, Frames: 60}, []byte("video")
				sender.Sign(source, video)
				stream := segment.New(2000, 0)
				stream.Append(video, 60, 2000)
				stream.Show()
				end := func() { stream.End(nil, segment.Trailer{Source: *source, Ingested: time.Now()}) }
				opened := end
				if whole {
					end()
					opened = nil
				}
				outcome, err := sender.Stream(t.Context(), source.Header(), stream, opened)
				require.NoError(t, err, "with %s unfit", name)
				require.Equal(t, push.Listed, outcome)
			}
		})
	}
}
