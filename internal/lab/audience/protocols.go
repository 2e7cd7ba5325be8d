package audience

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	srt "github.com/datarhei/gosrt"

	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/publisher"
)

const connectTimeout = 2 * time.Second

// An output is an encoder's connection.
type output interface {
	// begin prepares a segment, and returns a function that writes its ith frame.
	begin(frames []footage.Frame, deadline time.Time) func(i int) error
	// finish says that the broadcast is over, and abort just hangs up.
	finish()
	abort()
}

func (e *encoder) connect(ctx context.Context) (output, error) {
	node, gateways := e.wayIn(), e.urlsFrom(e.gateway)
	switch e.channel.Protocol {
	case scenario.RTMP:
		return dialRTMP(ctx, e.gateways[e.gateway].dialer, node.RTMPURL(e.key), e.stream.Clip)
	case scenario.SRT:
		return dialSRT(node.SRTURL(e.key))
	case scenario.Upload:
		return &uploads{client: e.push, gateways: gateways, key: e.key}, nil
	default:
		return startPublisher(ctx, publisher.Config{
			Network: e.Cluster.NetworkFile(), Key: e.Cluster.AccountKey(e.Plan.Accounts[e.channel.Account].Name),
			StreamKey: e.key, Gateways: gateways, OnAttempt: e.noteAttempts(e.channel, false), OnSilence: e.noteAttempts(e.channel, true),
		}), nil
	}
}

type rtmpOutput struct {
	client       *gortmplib.Client
	writer       *gortmplib.Writer
	video, audio *gortmplib.Track
	// hungUp is closed when the gateway has.
	hungUp chan struct{}
}

func dialRTMP(ctx context.Context, d *dialer, address string, clip *footage.Clip) (output, error) {
	target, err := url.Parse(address)
	if err != nil {
		return nil, err
	}
	sps, pps := clip.Parameters()
	sound := &mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: footage.SampleRate, ChannelConfig: 2}
	o := &rtmpOutput{
		client: &gortmplib.Client{URL: target, Publish: true, DialContext: d.dial}, hungUp: make(chan struct{}),
		video: &gortmplib.Track{Codec: &codecs.H264{SPS: sps, PPS: pps}}, audio: &gortmplib.Track{Codec: &codecs.MPEG4Audio{Config: sound}},
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := o.client.Initialize(ctx); err != nil {
		return nil, fmt.Errorf("RTMP: %w", err)
	}
	o.writer = &gortmplib.Writer{Conn: o.client, Tracks: []*gortmplib.Track{o.video, o.audio}}
	if err := o.writer.Initialize(); err != nil {
		o.abort()
		return nil, fmt.Errorf("RTMP: %w", err)
	}
	go func() {
		defer close(o.hungUp)
		_, _ = io.Copy(io.Discard, o.client.NetConn()) // The next write fails too.
	}()
	return o, nil
}

func (o *rtmpOutput) begin(frames []footage.Frame, deadline time.Time) func(int) error {
	_ = o.client.NetConn().SetWriteDeadline(deadline) // The write fails too.
	return func(i int) error {
		f := frames[i]
		// RTMP carries the DTS and the offset to the PTS, each in whole milliseconds.
		pts, dts := footage.Duration(f.PTS).Round(time.Millisecond), footage.Duration(f.DTS).Round(time.Millisecond)
		if f.AAC != nil {
			return o.writer.WriteMPEG4Audio(o.audio, pts, f.AAC)
		}
		return o.writer.WriteH264(o.video, pts, dts, f.NALs)
	}
}

func (o *rtmpOutput) finish() {
	defer o.abort()
	if o.client.Write(&message.CommandAMF0{ChunkStreamID: 3, Name: "deleteStream", Arguments: []any{nil, 1.0}}) == nil {
		select {
		case <-o.hungUp:
		case <-time.After(connectTimeout):
		}
	}
}

func (o *rtmpOutput) abort() { o.client.Close() }

type srtOutput struct {
	conn    srt.Conn
	packets uint64
}

func dialSRT(target string) (output, error) {
	config := srt.DefaultConfig()
	address, err := config.UnmarshalURL(target)
	if err != nil {
		return nil, err
	}
	config.ConnectionTimeout = connectTimeout
	conn, err := srt.Dial("srt", address, config)
	if err != nil {
		return nil, fmt.Errorf("SRT: %w", err)
	}
	return &srtOutput{conn: conn}, nil
}

func (o *srtOutput) begin(frames []footage.Frame, _ time.Time) func(int) error {
	pieces := footage.Mux(frames)
	return func(i int) error {
		for packet := range slices.Chunk(pieces[i], 7*mpegts.PacketBytes) {
			if _, err := o.conn.Write(packet); err != nil {
				return fmt.Errorf("SRT: %w", err)
			}
			o.packets++
		}
		return nil
	}
}

// finish lingers, since closing discards what has not been acknowledged.
func (o *srtOutput) finish() {
	var stats srt.Statistics
	for began := time.Now(); time.Since(began) < connectTimeout; time.Sleep(5 * time.Millisecond) {
		if o.conn.Stats(&stats); stats.Accumulated.PktSentUnique >= o.packets && stats.Instantaneous.PktSendBuf == 0 {
			break
		}
	}
	o.abort()
}

func (o *srtOutput) abort() { o.conn.Close() }

// A publisherOutput is the real publisher's standard input.
type publisherOutput struct {
	pipe *io.PipeWriter
	done chan struct{}
}

func startPublisher(ctx context.Context, cfg publisher.Config) output {
	input, pipe := io.Pipe()
	o := &publisherOutput{pipe: pipe, done: make(chan struct{})}
	cfg.Input = input
	go func() {
		defer close(o.done)
		input.CloseWithError(publisher.Run(ctx, cfg))
	}()
	return o
}

func (o *publisherOutput) begin(frames []footage.Frame, _ time.Time) func(int) error {
	pieces := footage.Mux(frames)
	return func(i int) error {
		_, err := o.pipe.Write(pieces[i])
		return err
	}
}

func (o *publisherOutput) finish() {
	o.abort()
	<-o.done
}

func (o *publisherOutput) abort() { o.pipe.Close() }

// uploads puts each segment once its last frame is captured, and like ffmpeg does not wait for the answer.
// After a request that gets none, it goes on at the next gateway.
type uploads struct {
	client   *http.Client
	gateways []string
	key      string
	next     int
	moves    atomic.Int64
	inFlight sync.WaitGroup
}

func (o *uploads) begin(frames []footage.Frame, deadline time.Time) func(int) error {
	data := footage.Whole(frames)
	return func(i int) error {
		if i == len(frames)-1 {
			name := fmt.Sprint(o.next, ".ts")
			o.next++
			o.inFlight.Go(func() { o.put(name, bytes.NewReader(data), deadline) })
		}
		return nil
	}
}

func (o *uploads) put(name string, body io.Reader, deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	moves := o.moves.Load()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, o.gateways[int(moves)%len(o.gateways)]+"/live/"+o.key+"/"+name, body)
	if err == nil {
		var response *http.Response
		if response, err = o.client.Do(request); err == nil {
			response.Body.Close() // The playlist shows what became of it.
			return
		}
	}
	slog.Warn("an upload got no answer", "error", err)
	o.moves.CompareAndSwap(moves, moves+1)
}

func (o *uploads) finish() {
	o.inFlight.Wait()
	o.put("index.m3u8", strings.NewReader(fmt.Sprintf("#EXTM3U\n%d.ts\n#EXT-X-ENDLIST\n", o.next-1)), time.Now().Add(connectTimeout))
}

func (o *uploads) abort() {}
