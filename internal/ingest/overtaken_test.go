package ingest_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

func TestAnUploadAgesWhileItWaitsForASlowOneBeforeIt(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.ok(0, piece(0, 2000))
		time.Sleep(2 * time.Second)
		var requests sync.WaitGroup
		body, line := io.Pipe()
		requests.Go(func() { assert.Equal(u.t, http.StatusOK, u.request(http.MethodPut, "/live/"+key+"/1.ts", body).Code) })
		requests.Go(func() {
			defer line.Close()
			slow := piece(1, 2000)
			for part := range slices.Chunk(slow, len(slow)/25+1) {
				time.Sleep(200 * time.Millisecond)
				_, _ = line.Write(part)
			}
		})
		time.Sleep(2 * time.Second)
		sent := time.Now()
		u.ok(2, piece(2, 2000))
		requests.Wait()
		assert.Equal(u.t, []int{2000, 2000, 2000}, u.shape())
		assert.WithinDuration(u.t, sent, u.listed()[2].Ingested, 0)
	})
}

func TestAnUploadThatTricklesInCostsNoOtherItsDeadline(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.submit = func(s submitted) error {
			assert.Less(u.t, time.Since(s.Ingested), 5*time.Second, "position %d has no time left", s.Source.Position)
			return nil
		}
		u.ok(0, piece(0, 2000))
		time.Sleep(10 * time.Second)
		var requests sync.WaitGroup
		body, line := io.Pipe()
		requests.Go(func() { assert.Equal(u.t, http.StatusGone, u.request(http.MethodPut, "/live/"+key+"/1.ts", body).Code) })
		requests.Go(func() {
			defer line.Close()
			slow := piece(1, 2000)
			for part := range slices.Chunk(slow, len(slow)/60+1) {
				time.Sleep(200 * time.Millisecond)
				_, _ = line.Write(part)
			}
		})
		for seq := 2; seq <= 5; seq++ {
			time.Sleep(10 * time.Millisecond)
			requests.Go(func() { u.ok(seq, piece(seq, 2000)) })
		}
		requests.Wait()
		assert.Equal(u.t, []int{0, 2, 3, 4, 5}, slices.DeleteFunc(u.order(), func(seq int) bool { return seq == 1 }))
	})
}

// A paused group answers nothing for a time. It then hears its gateways in their order, whichever asked first.
type paused struct {
	member
	from, until time.Time
}

func (p *paused) wake(ctx context.Context) error {
	if time.Now().Before(p.from) || time.Now().After(p.until) {
		return nil
	}
	select {
	case <-time.After(time.Until(p.until) + time.Duration(p.clock)*time.Millisecond):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *paused) ClaimUploads(ctx context.Context, channel string, claim playlist.UploadClaim) (*playlist.Uploads, error) {
	if err := p.wake(ctx); err != nil {
		return nil, err
	}
	return p.member.ClaimUploads(ctx, channel, claim)
}

func (p *paused) Start(ctx context.Context, s ingest.Start) (playview.Broadcast, error) {
	_ = p.wake(ctx)
	return p.member.Start(ctx, s)
}

func (p *paused) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	_ = p.wake(ctx)
	time.Sleep(10 * time.Millisecond)
	return p.member.Submit(ctx, s)
}

func TestUploadsThatTakeTurnsAtGatewaysLoseNothingInAPauseOfTheLedger(t *testing.T) {
	for _, pause := range []time.Duration{2200 * time.Millisecond, 3 * time.Second} {
		withUploads(t, func(u *uploads) {
			var gateways []*uploads
			var pauses []*paused
			for clock := range uint64(3) {
				pauses = append(pauses, &paused{member: member{u.group, clock + 1}})
				gateways = append(gateways, &uploads{t: u.t, server: serve(pauses[clock])})
				defer func() { assert.NoError(u.t, gateways[clock].server.Drain(context.Background())) }()
			}
			var requests sync.WaitGroup
			for seq := range 7 {
				if seq == 3 {
					requests.Wait()
					for _, p := range pauses {
						p.until = time.Now().Add(pause + 300*time.Millisecond)
					}
				}
				requests.Go(func() { gateways[seq%3].ok(seq, piece(seq, 2000)) })
				time.Sleep(2 * time.Second)
			}
			requests.Wait()
			assert.Equal(u.t, []int{0, 1, 2, 3, 4, 5, 6}, u.order())
		})
	}
}

// A cutOff gateway's segments wait in vain for the ledger.
type cutOff struct{ member }

func (cutOff) Submit(context.Context, ingest.Segment) (ingest.Result, error) {
	time.Sleep(deadlines.Gap)
	return ingest.Result{}, ingest.ErrUnavailable
}

func TestAnUploadIsAnsweredAsSoonAsItsGatewaySendsEncodersAway(t *testing.T) {
	withUploads(t, func(u *uploads) {
		u.server.Pipeline = cutOff{member{u.group, 1}}
		const after = 3 * time.Second
		time.AfterFunc(after, func() {
			u.server.StopBroadcasts(func(string) error { return fmt.Errorf("%w; %w", ingest.ErrUnavailable, ingest.ErrSentAway) })
		})
		sent := time.Now()
		w := u.put(0, piece(0, 2000))
		assert.Equal(u.t, http.StatusServiceUnavailable, w.Code)
		assert.Contains(u.t, w.Body.String(), "connect to another gateway")
		assert.Equal(u.t, after, time.Since(sent))
	})
}

func TestALongUploadThatIsOvertakenMakesNoRivalOfItsSender(t *testing.T) {
	for _, long := range []int{4, 10} {
		withUploads(t, func(u *uploads) {
			u.send(0, 0)
			info, _ := mpegts.Scan(piece(0, 2000*(1+long)))
			slow := mpegts.Write(mpegts.H264, info.Video.Frames()[60:], nil)
			body, line := io.Pipe()
			var requests sync.WaitGroup
			requests.Go(func() { assert.Equal(u.t, http.StatusOK, u.request(http.MethodPut, "/live/"+key+"/1.ts", body).Code) })
			time.Sleep(10 * time.Millisecond)
			requests.Go(func() { u.ok(2, piece(1+long, 2000)) })
			time.Sleep(700 * time.Millisecond)
			_, _ = line.Write(slow)
			line.Close()
			for seq := 3; seq < 7; seq++ {
				time.Sleep(2 * time.Second)
				requests.Go(func() { u.ok(seq, piece(seq-1+long, 2000)) })
			}
			requests.Wait()
			assert.Equal(u.t, slices.Repeat([]int{2000}, 6+long), u.shape())
		})
	}
}

func TestASecondSenderStaysOutThroughAnOutageOfTheLedger(t *testing.T) {
	for _, lag := range []int{1, 2, 3} {
		for _, outage := range []time.Duration{3100 * time.Millisecond, 4600 * time.Millisecond, 7 * time.Second} {
			withUploads(t, func(u *uploads) {
				p := &paused{member: member{u.group, 1}}
				u.server = serve(p)
				var requests sync.WaitGroup
				var want []int
				p.from = time.Now().Add(13500 * time.Millisecond)
				p.until = p.from.Add(outage)
				for seq := 10; seq < 26; seq++ {
					requests.Go(func() { u.ok(seq, piece(seq, 2000)) })
					if time.Sleep(700 * time.Millisecond); seq >= 14 && seq < 25 {
						requests.Go(func() { assert.NotEqual(u.t, http.StatusOK, u.put(seq-lag, rival(seq-lag)).Code) })
					}
					time.Sleep(1300 * time.Millisecond)
					want = append(want, seq)
				}
				requests.Wait()
				assert.Equal(u.t, want, u.order(), "%d files behind, through %s", lag, outage)
			})
		}
	}
}

// A dying gateway opens a segment's position, and is never heard again.
type dying struct{ member }

func (d dying) Submit(_ context.Context, s ingest.Segment) (ingest.Result, error) {
	_, _ = d.apply(&pb.Command{Op: &pb.Command_Open{Open: &pb.Open{Segment: d.segmentOf(s)}}}, time.Now())
	return ingest.Result{}, io.ErrClosedPipe
}

func TestAnUploadThatIsSentAgainElsewhereKeepsItsDeadline(t *testing.T) {
	const symptom = "the retry has a new 6 s"
	withUploads(t, func(u *uploads) {
		first := &uploads{t: u.t, server: serve(dying{member{u.group, 2}})}
		defer func() { assert.NoError(u.t, first.server.Drain(context.Background())) }()
		sent := time.Now()
		first.refused(0, http.StatusServiceUnavailable)
		u.group.servers.Delete("g2")
		time.Sleep(4 * time.Second)
		u.ok(0, piece(0, 2000))
		assert.WithinDuration(u.t, sent, u.listed()[0].Ingested, 0, symptom)
	})
}
