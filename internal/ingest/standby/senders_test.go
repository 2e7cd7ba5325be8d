package standby_test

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
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ingest/upload"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// This file has the simulation's senders.

const streamKey, segmentLength = channel + ".key", 2 * time.Second

// A kind is a way of sending.
type kind struct {
	label, protocol string
	// A bare publisher only pushes segments, as a user's own program may. It reports nothing.
	publisher, bare bool
	// burst, if not 0, is how much video it sends at a time. With rushes, it does not wait in between.
	burst  time.Duration
	rushes bool
	// batch, if not 0, is how long an uploader keeps its files, to send them together.
	batch time.Duration
	// awaitsAnswers has an uploader send no file until the last is answered.
	awaitsAnswers bool
	// omitsTables leaves them out of its files that begin in mid-segment. Those are refused, so its video has holes.
	omitsTables bool
	// latency is how long before they are sent its frames were captured.
	latency time.Duration
	// buffered says that they spend that time in its process's latency buffer.
	buffered bool
	// segmentBytes also sets how many frames a segment has.
	segmentBytes int
	// memory, if not 0, is the budget of its process.
	memory int
}

const twentyFrames = 120 << 10

var (
	sparse    = kind{protocol: ingest.ProtocolSRT, segmentBytes: 16 << 10}
	stream    = kind{label: "stream", protocol: ingest.ProtocolSRT, segmentBytes: twentyFrames}
	published = kind{label: "publisher", protocol: ingest.ProtocolRTMP, publisher: true, segmentBytes: twentyFrames}
	pushed    = kind{label: "push", protocol: ingest.ProtocolPipe, publisher: true, bare: true, segmentBytes: twentyFrames}
	piped     = kind{label: "pipe", protocol: ingest.ProtocolPipe, publisher: true, segmentBytes: twentyFrames}
)

func relay(burst time.Duration) kind {
	return kind{label: fmt.Sprint("relay of ", burst), protocol: ingest.ProtocolRTMP, burst: burst, segmentBytes: twentyFrames}
}

func uploader(file time.Duration) kind {
	return kind{label: fmt.Sprint("uploads of ", file), protocol: ingest.ProtocolHTTP, burst: file, segmentBytes: twentyFrames}
}

// An encoder has a process of its own, for which it is the Pipeline.
type encoder struct {
	ingesttest.Lenient
	*network
	kind
	name string
	// cutOff is its process's loss of every gateway. To the others, that is its death.
	silent, cutOff atomic.Bool
	pauses         pauses
	// awaitsKeyframe has it go on making video, and send none. With halfSpeed, its uplink carries only half of what it makes.
	awaitsKeyframe, halfSpeed atomic.Bool
	// stalled holds up an uploader's files.
	stalled atomic.Bool
	// losesAnswers has its calls take effect, but fail. congested fails only its reports and questions.
	losesAnswers, congested atomic.Bool
	// losesNextAnswer cuts it off once a start has taken effect. overLimit fails its previews.
	losesNextAnswer, overLimit atomic.Bool
	beforeStart                atomic.Pointer[func()]
	end                        context.CancelCauseFunc
	// buffer may be nil. unripe is how much more of it is read at once, since its process is stopping.
	buffer *ingest.LatencyBuffer
	unripe atomic.Int64
	// cause is why it was disconnected, once done is closed.
	done  chan struct{}
	cause error
	// captured has when each segment of its source began. The network's lock guards it.
	captured []time.Time
}

func (n *network) connect(name string, backup bool) *encoder {
	return n.connectAs(sparse, name, backup)
}

func (n *network) connectAs(k kind, name string, backup bool) *encoder {
	ctx, end := context.WithCancelCause(context.Background())
	e := &encoder{network: n, kind: k, name: name, end: end, done: make(chan struct{})}
	n.encoders = append(n.encoders, e)
	server := ingest.NewServerWithin(e, budget.New(cmp.Or(k.memory, 2<<30)))
	server.Memory.Reclaim = server.MakeRoom
	server.ReportEncoders, server.Publisher = e.report, k.publisher
	if server.Slept = e.pauses.slept; k.bare {
		server.ReportEncoders = nil
	}
	if k.protocol == ingest.ProtocolHTTP {
		go e.upload(ctx, upload.New(server, e, "gateway", e))
		return e
	}
	if k.buffered {
		e.buffer = &ingest.LatencyBuffer{Latency: k.latency}
	}
	b, err := server.Begin(context.Background(), ingest.Request{StreamKey: streamKey, Protocol: k.protocol, Backup: backup, Buffer: e.buffer, Ends: n.endsSoFar()})
	require.NoError(n.t, err)
	pieces := make(chan []byte, 1<<12)
	if k.rushes {
		pieces = make(chan []byte)
	}
	var ended error
	go func() {
		e.send(ctx, func(piece []byte) {
			select {
			case pieces <- piece:
			case <-ctx.Done():
			}
		})
		ended = context.Cause(ctx)
		close(pieces)
	}()
	go func() {
		b.Feed(func() error { return b.ReadTS(nil, e.pauses.holdUp(b.Context(), pieces), &ended) })
		end(nil)
		e.cause = b.Finish()
		close(e.done)
	}()
	return e
}

// upload does as ffmpeg, which waits for no answer.
func (e *encoder) upload(ctx context.Context, server *upload.Server) {
	defer close(e.done)
	var requests sync.WaitGroup
	id, files := time.Now().UnixMilli(), 0
	turn := make(ingest.Lock, 1)
	put := func(name string, body []byte) {
		request := httptest.NewRequest(http.MethodPut, fmt.Sprintf("/live/%s/@%d/%s", streamKey, id, name), bytes.NewReader(body))
		requests.Go(func() {
			if e.batch > 0 {
				into := time.Since(time.UnixMilli(id)) % e.batch
				time.Sleep(e.batch - into + into/100)
			}
			if e.awaitsAnswers {
				turn.Lock()
				defer turn.Unlock()
			}
			for e.stalled.Load() {
				time.Sleep(10 * time.Millisecond)
			}
			server.ServeHTTP(httptest.NewRecorder(), request)
		})
	}
	var tables []byte
	e.send(ctx, func(file []byte) {
		if tables == nil {
			tables = file[:2*mpegts.PacketBytes]
		} else if time.Duration(files)*e.burst%segmentLength != 0 && !e.omitsTables {
			file = slices.Concat(tables, file)
		}
		put(fmt.Sprint(files, ".ts"), file)
		files++
	})
	if errors.Is(context.Cause(ctx), ingest.ErrFinished) {
		put("index.m3u8", fmt.Appendf(nil, "#EXTM3U\n%d.ts\n#EXT-X-ENDLIST\n", files-1))
	}
	requests.Wait()
	assert.NoError(e.t, server.Drain(context.Background()))
}

// send makes video until ctx ends, or a rushing encoder's film of ten minutes does.
func (e *encoder) send(ctx context.Context, write func([]byte)) {
	const perSegment, step = 20, segmentLength / 20
	var unsent []byte
	defer func() {
		if len(unsent) > 0 && errors.Is(context.Cause(ctx), ingest.ErrFinished) {
			write(unsent)
		}
	}()
	for position, made := uint64(0), time.Duration(0); !e.rushes || made < 10*time.Minute; position++ {
		data, _ := filler.Source(1, position, e.segmentBytes, 2000)
		for i, at := 0, 0; i < perSegment; i++ {
			if !e.awaitFrame(ctx, step) {
				return
			}
			if i == 0 {
				e.mu.Lock()
				e.captured = append(e.captured, time.Now().Add(-cmp.Or(time.Duration(e.unripe.Load()), e.latency)))
				e.mu.Unlock()
			}
			next := (i + 1) * len(data) / perSegment
			if e.segmentBytes == twentyFrames {
				next = filler.FrameEnd(data, at)
			}
			unsent, made = append(unsent, data[at:next]...), made+step
			if half := (next - at) / 2; e.halfSpeed.Load() {
				write(unsent[:half:half])
				unsent = unsent[half:]
			} else if made%max(e.burst, step) == 0 && !e.awaitsKeyframe.Load() {
				write(unsent)
				unsent = nil
			}
			at = next
		}
	}
	<-ctx.Done()
}

// stopProcess empties the latency buffer, and then ends the connection.
func (e *encoder) stopProcess() {
	e.buffer.NoteEmptying()
	e.unripe.Store(int64(e.latency))
}

func (e *encoder) awaitFrame(ctx context.Context, step time.Duration) bool {
	if e.unripe.Load() > 0 {
		if e.unripe.Add(-int64(step)) <= 0 {
			e.end(ingest.ErrStopping)
		}
	} else if !e.rushes {
		time.Sleep(step)
	}
	for e.silent.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return ctx.Err() == nil
}

// capturedAt returns when the frame was made that is so far into its stream.
func (e *encoder) capturedAt(into time.Duration) time.Time {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.captured[into/segmentLength].Add(into % segmentLength)
}

func (e *encoder) connected() bool {
	select {
	case <-e.done:
		return false
	default:
		return true
	}
}
