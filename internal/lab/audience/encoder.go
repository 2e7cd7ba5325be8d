package audience

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// connectAhead is how long before its first frame an encoder connects.
const connectAhead = 500 * time.Millisecond

// An encoder sends real video, each frame at its capture time. If its connection fails, it drops the rest
// of the segment and connects to the next gateway.
type encoder struct {
	*audience
	channel *scenario.Channel
	stream  footage.Stream
	key     string
	gateway int
	index   uint64
	// out is nil while there is no connection.
	out output
}

func (a *audience) newEncoder(c *scenario.Channel, owner *identity.Identity) *encoder {
	return &encoder{
		audience: a, channel: c, stream: footage.Stream{Clip: a.Clips[c.Clip], Channel: c.Index},
		key: (&cluster.Account{Owner: owner}).StreamKey(c.Name), gateway: c.Gateway,
	}
}

// wayIn returns the node that the encoder connects to.
func (e *encoder) wayIn() *cluster.Node {
	ingests, p := e.Cluster.Ingests, e.channel.Protocol
	if len(ingests) > 0 && (p == scenario.RTMP || p == scenario.SRT) {
		return ingests[e.channel.Index%len(ingests)]
	}
	return e.Cluster.Gateways[e.gateway]
}

// run plays each broadcast, and has the observer follow it.
func (e *encoder) run(ctx context.Context) {
	var readers []*observer
	for rendition := range e.Plan.Service.Ms {
		readers = append(readers, e.newObserver(e.channel, rendition))
	}
	var observers sync.WaitGroup
	defer observers.Wait()
	var over atomic.Bool
	defer over.Store(true)
	for n, b := range e.channel.Broadcasts {
		if !e.Clock.Sleep(ctx, b.FirstDue-e.channel.Period-connectAhead) {
			return
		}
		for i := 0; n == 0 && i < len(readers); i++ {
			observers.Go(func() {
				if from := e.Plan.ObservedFrom(e.channel.Index)[i]; from != record.Never && e.Clock.Sleep(ctx, from) {
					readers[i].follow(ctx, &over)
				}
			})
		}
		for i := 0; i < b.Segments && ctx.Err() == nil; i++ {
			e.send(ctx, b.FirstDue+time.Duration(i)*e.channel.Period)
		}
		if e.out != nil {
			e.out.finish()
			e.out = nil
		}
	}
}

func (e *encoder) send(ctx context.Context, due record.Time) {
	capture := &record.Capture{Channel: uint32(e.channel.Index), Index: e.index, Due: due, Began: due, Sent: due}
	frames := e.stream.Segment(e.index)
	e.index++
	defer e.Record.Write(capture)
	var err error
	if e.out == nil {
		e.out, err = e.connect(ctx)
	}
	if err == nil {
		if to := e.wayIn(); to.Role == cluster.Ingest {
			capture.Ingest = to.Name
		}
		write := e.out.begin(frames, e.Clock.At(due+watchFor))
		for i := 0; err == nil && i < len(frames); i++ {
			captured := due - footage.Duration(frames[len(frames)-1].DTS-frames[i].DTS)
			e.Clock.Sleep(ctx, captured)
			capture.Sent = e.Clock.Now()
			capture.Began, capture.Lag = min(capture.Began, capture.Sent), max(capture.Lag, capture.Sent-captured)
			err = write(i)
		}
	}
	if err == nil {
		return
	}
	if e.out != nil {
		e.out.abort()
	}
	capture.Error, e.out = err.Error(), nil
	e.gateway = (e.gateway + 1) % len(e.urls)
	e.Clock.Sleep(ctx, due-connectAhead)
}

// follow reads a playlist of real video with blocking reloads, until the encoder is done and the playlist has ended, or
// watchFor has passed. Like the encoder, it does not know which position a segment will get.
func (r *observer) follow(ctx context.Context, over *atomic.Bool) {
	const pause = 50 * time.Millisecond
	for until := record.Never; r.Clock.Now() < until && ctx.Err() == nil; {
		next, last := r.end, over.Load()
		if last {
			until = min(until, r.Clock.Now()+watchFor)
		}
		status := r.await(next, r.Clock.Now()+2*r.channel.Period)
		switch {
		case status == http.StatusOK && r.end > next:
			continue
		case status == http.StatusOK && r.ended && last:
			return
		case status != http.StatusOK && status != http.StatusNotFound:
			r.gateway++
		}
		r.Clock.Sleep(ctx, r.Clock.Now()+pause)
	}
}
