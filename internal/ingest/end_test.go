package ingest_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/proof"
)

// An outageAtTheEnd answers no end and no report from one time to another. Its calls fail at once, or else hang.
type outageAtTheEnd struct {
	*pipeline
	from, until time.Time
	hangs       bool

	// taken has each broadcast whose end was.
	taken chan uint64
}

func newOutageAtTheEnd(from, lasts time.Duration, hangs bool) (*outageAtTheEnd, *ingest.Server) {
	o := &outageAtTheEnd{pipeline: new(pipeline), from: time.Now().Add(from), until: time.Now().Add(from + lasts), hangs: hangs, taken: make(chan uint64, 100)}
	server := ingest.NewServer(o)
	server.ReportEncoders = func(ctx context.Context, _ *pb.EncoderReports) (*pb.AirStatuses, error) {
		return &pb.AirStatuses{Statuses: []*pb.AirStatus{{Broadcast: 1}}}, o.suffer(ctx)
	}
	return o, server
}

func (o *outageAtTheEnd) suffer(ctx context.Context) error {
	if now := time.Now(); now.Before(o.from) || now.After(o.until) {
		return nil
	} else if !o.hangs {
		return ingest.ErrUnavailable
	}
	<-ctx.Done()
	return ctx.Err()
}

func (o *outageAtTheEnd) End(ctx context.Context, _ string, broadcast uint64, _ proof.Position) error {
	if err := o.suffer(ctx); err != nil {
		return err
	}
	o.taken <- broadcast
	return nil
}

func TestAFinishInAnOutageEndsItsBroadcastSoonAfterThat(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		for _, outage := range []time.Duration{22 * time.Second, 55 * time.Second, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				o, server := newOutageAtTheEnd(5*time.Second, outage, hangs)
				err := publisher.ServePipe(t.Context(), server, key, captured(piece(0, 6000), nil))
				if outage < playview.Silence {
					require.NoError(t, err, "the process would have exited without its end")
				} else {
					require.ErrorContains(t, err, "has not been confirmed")
				}
				assert.EqualValues(t, 1, <-o.taken)
				assert.Less(t, time.Since(o.until), playview.OffAir/2, "the ledger would have announced a loss")
				time.Sleep(time.Minute)
				assert.Empty(t, o.taken, "it was sent again after its answer")
			})
		}
	}
}

func TestAServerThatStopsDoesNotOutwaitAnOutageForAnEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, server := newOutageAtTheEnd(time.Second, time.Hour, false)
		serving, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		b, err := server.Begin(serving, ingest.Request{StreamKey: key, Protocol: ingest.ProtocolHTTP})
		require.NoError(t, err)
		began := time.Now()
		time.Sleep(2 * time.Second)
		b.Stop(ingest.ErrFinished)
		require.ErrorIs(t, b.Finish(), ingest.ErrUnavailable)
		assert.Equal(t, 10*time.Second+ingest.AdmitWithin, time.Since(began))
		<-o.taken
	})
}

func TestAChannelHasOneEndOnItsWayAndItOutlivesItsCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, server := newOutageAtTheEnd(0, time.Minute, false)
		end := func(broadcast uint64) error {
			return server.End(t.Context(), "show", playview.Broadcast{Number: broadcast})
		}
		for _, broadcast := range []uint64{2, 3, 3} {
			require.ErrorIs(t, end(broadcast), ingest.ErrUnavailable)
		}
		require.ErrorIs(t, end(2), playview.ErrFenced)
		time.Sleep(time.Minute)
		require.Len(t, o.taken, 1)
		assert.EqualValues(t, 3, <-o.taken)
	})
}

// ffmpeg reads no answer, and sends its last playlist once.
func TestAnUploadersFinishOutlastsAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{25 * time.Second, 10 * time.Minute} {
		withUploads(t, func(u *uploads) {
			var down atomic.Bool
			at := u.beside(memberInOutage{member{u.group, 1}, &down})
			at.send(0, 2)
			down.Store(true)
			time.AfterFunc(outage, func() { down.Store(false) })
			answer := at.request(http.MethodPut, "/live/"+key+"/index.m3u8", strings.NewReader("#EXTM3U\n2.ts\n#EXT-X-ENDLIST\n"))
			assert.Equal(t, http.StatusOK, answer.Code, "after %s: %s", outage, answer.Body)
			assert.True(t, u.ended(), "after %s", outage)
		})
	}
}
