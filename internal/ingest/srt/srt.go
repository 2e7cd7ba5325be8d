// Package srt is the receiving end of an SRT broadcast.
package srt

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// backlog is how many packets may wait for the segmenter, about 20 MiB. SRT cannot slow its sender down.
	backlog = 16 << 10
	// queueBytes covers a connection's queues while they are empty.
	queueBytes = 512 << 10
	// Linux gives at most net.core.rmem_max of socketBytes.
	socketBytes = 4 << 20
	// unheardAfter is longer than any round trip, and shorter than the 5 s after which libsrt gives up.
	unheardAfter = 2 * time.Second
	// A caller that has sent no data for deafFor of that time may only have been held up, as may this process. It has until heldUpFor.
	deafFor, heldUpFor = 500 * time.Millisecond, 4500 * time.Millisecond
	// A caller is lost once it has sent nothing for lostAfter. What it had sent is still played out, for up to longestLatency.
	// A longer latency would start no broadcast.
	lostAfter, longestLatency = 5 * time.Second, ingest.IdleTimeout
	// pumpMargin is for pump to take the last packets.
	pumpMargin = 300 * time.Millisecond

	causeUnplayed = "the gateway stopped, and these SRT packets had waited 20 s more for their turn; send in real time"
)

var (
	errLost    = errors.New("the SRT connection timed out")
	errOverrun = fmt.Errorf("%w: SRT must be sent in real time", ingest.ErrTooFast)
)

// A Listener is a bound UDP port, for Serve.
type Listener struct {
	gosrt.Listener
	log      *eavesdropper
	relapses relapses
	routes   routes
	// stopSharing is set if it had a predecessor.
	stopSharing *time.Timer
}

// Listen binds a UDP address.
func Listen(address string) (*Listener, error) { return ListenAfter(address, "") }

// ListenAfter is Listen, with the state that a predecessor's PrepareHandOver returned, if any.
func ListenAfter(address, state string) (*Listener, error) {
	g := &eavesdropper{Logger: gosrt.NewLogger(nil), rejections: make(chan rejected, 16)}
	config := gosrt.DefaultConfig()
	config.Logger = g
	config.PeerIdleTimeout = lostAfter + longestLatency // The library discards its buffer then.
	config.ListenerControl = func(_, _ string, socket syscall.RawConn) error {
		g.replies.socket = socket
		return widenSocket(socket)
	}
	bound, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, fmt.Errorf("SRT on %s: %w", address, err)
	}
	if bound.IP.IsUnspecified() {
		bound.IP = nil // gosrt would take only IPv4 on 0.0.0.0, and only IPv6 on [::]. TCP takes both on either.
	}
	listener, err := gosrt.Listen("srt", bound.String(), config)
	if err != nil {
		return nil, fmt.Errorf("SRT on %s: %w", address, err)
	}
	l := &Listener{Listener: listener, log: g, relapses: relapses{last: map[string]relapse{}}, routes: routes{all: map[*route]struct{}{}}}
	// gosrt binds as one that shares the port, which a predecessor's callers need. A second process must not, or it would take every packet.
	if state != "" {
		l.succeed(state)
		l.stopSharing = time.AfterFunc(shareFor, func() { _ = sharePort(l.socket(), false) }) // It fails only once closed.
		return l, nil
	}
	if err := sharePort(l.socket(), false); err != nil {
		l.Close()
		return nil, fmt.Errorf("SRT on %s: %w", address, err)
	}
	return l, nil
}

// Close drops the callers and frees the port.
func (l *Listener) Close() {
	l.Listener.Close()
	l.routes.unpinAll()
}

func (l *Listener) socket() syscall.RawConn { return l.log.replies.socket }

// widenSocket asks for room that gosrt does not. All channels share the socket, and Linux's default
// holds under 100 packets. SRT repairs a loss only when a later packet shows it, so never the last.
func widenSocket(socket syscall.RawConn) error {
	return setOption(socket, syscall.SO_RCVBUF, socketBytes)
}

func setOption(socket syscall.RawConn, option, value int) error {
	return control(socket, func(fd int) error { return syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, option, value) })
}

func control(socket syscall.RawConn, call func(fd int) error) error {
	var refusal error
	err := socket.Control(func(fd uintptr) { refusal = call(int(fd)) })
	return errors.Join(err, refusal)
}

// URL is where an encoder sends SRT. Without linger, libsrt discards what it has yet to send when
// the encoder closes, which is just after the encoder has flushed its last frames.
func URL(address, streamKey string) string {
	return "srt://" + address + "?streamid=" + streamKey + "&linger=5"
}

// Serve takes broadcasts until serving ends. It then plays out what it has acknowledged, closes the listener, and
// returns nil once the segments in hand are decided.
func Serve(serving context.Context, s *ingest.Server, listener *Listener) error {
	ctx, cancel := ingest.UntilStopped(context.WithoutCancel(serving))
	var conns sync.WaitGroup
	defer conns.Wait()
	defer cancel()
	defer context.AfterFunc(serving, func() { listener.log.playOut(ctx); cancel() })()
	context.AfterFunc(ctx, listener.Close)
	conns.Go(func() { listener.log.reportRejections(ctx, s) })
	for {
		request, err := nextRequest(listener)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil:
			return fmt.Errorf("SRT: %w", err)
		case request != nil && serving.Err() != nil:
			request.Reject(rejection(ingest.ErrStopping))
		case request != nil:
			h := handshake(listener.log.handshake())
			conns.Go(func() { serve(ctx, s, listener, request, h) })
		}
	}
}

// nextRequest parses the handshakes of unauthenticated peers. It returns no request for one that the library chokes on.
func nextRequest(listener *Listener) (request gosrt.ConnRequest, err error) {
	_ = ingest.Parse(func() error { request, err = listener.Accept2(); return nil })
	return request, err
}

func serve(ctx context.Context, s *ingest.Server, listener *Listener, request gosrt.ConnRequest, h handshake) {
	r := ingest.Request{Protocol: ingest.ProtocolSRT, Remote: request.RemoteAddr().String()}
	reject := func(err error) {
		s.TurnAway(r, err)
		request.Reject(rejection(err))
	}
	ctx, evict := context.WithCancel(ctx)
	defer evict()
	peer, err := s.Limits.Enter(request.RemoteAddr(), evict)
	if err != nil {
		reject(err)
		return
	}
	defer peer.Leave()
	way := listener.routes.add(request, listener.Addr())
	defer listener.routes.remove(way)
	// gosrt checks neither options nor a passphrase in version 4, and then panics at some packets, where nothing can recover.
	if request.Version() != 5 {
		reject(errVersion)
		return
	}
	id, err := parseStreamID(request.StreamId())
	if r.StreamKey, r.Backup = id.key, id.backup; err == nil && request.IsEncrypted() {
		r.StreamKey, err = decrypt(ctx, s.Pipeline, request, id.channel)
		r.Session = h.session()
	}
	if err == nil {
		err = s.Admit(ctx, &r)
	}
	if err == nil {
		err = cmp.Or(h.checkSize(), listener.relapses.refusal(r.Channel))
	}
	held := s.Memory.Hold(ingest.ChannelOf(r.StreamKey))
	defer held.Release()
	if err == nil {
		err = held.Resize(queueBytes)
	}
	if err != nil {
		reject(err)
		return
	}
	peer.Trust()
	b, err := read(ctx, s, listener, request, way, r)
	if err != nil {
		listener.relapses.note(r.Channel, err)
		s.TurnAway(r, err)
		return
	}
	listener.relapses.note(r.Channel, b.Finish())
}

// read accepts a caller, and returns its broadcast once that has stopped. It fails if none began.
func read(ctx context.Context, s *ingest.Server, listener *Listener, request gosrt.ConnRequest, way *route, r ingest.Request) (*ingest.Broadcast, error) {
	var conn gosrt.Conn
	answer, forget := listener.log.replies.expect(request)
	defer forget()
	if err := ingest.Parse(func() (err error) { conn, err = request.Accept(); return err }); err != nil {
		return nil, err
	}
	defer conn.Close()
	answer.from.Store(conn.LocalAddr())
	listener.routes.setLocal(way, conn.LocalAddr())
	pieces := make(chan []byte, backlog)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	channel := ingest.ChannelOf(r.StreamKey)
	peer := &caller{conn: conn, server: s, channel: channel, pieces: pieces, stop: stop, stopped: ctx.Done()}
	var stats gosrt.Statistics
	conn.Stats(&stats)
	peer.buffer.Latency, r.Buffer = time.Duration(stats.Instantaneous.MsRecvTsbPdDelay)*time.Millisecond, &peer.buffer
	listener.log.peers.Store(conn.SocketId(), peer)
	defer listener.log.peers.Delete(conn.SocketId())
	var end error
	go func() { end = peer.pump(); close(pieces) }()
	go peer.closeWhenLost(ctx)
	go func() { stop(peer.count(ctx, s.Memory.Hold(channel))) }()
	held := s.Memory.Hold(channel)
	defer held.Release()
	head, err := ingest.AwaitFrame(ctx, pieces, held)
	if err != nil {
		return nil, err
	}
	forget()
	b, err := s.Begin(ctx, r)
	if err != nil {
		return nil, err
	}
	b.Feed(func() error { return b.ReadTS(head, pieces, &end) })
	return b, nil
}

type caller struct {
	conn    gosrt.Conn
	server  *ingest.Server
	channel string
	buffer  ingest.LatencyBuffer
	// pieces have left the library, and wait for the segmenter.
	pieces chan []byte
	stop   context.CancelCauseFunc
	// stopped is closed by stop, and once all its video has been read.
	stopped <-chan struct{}
	// left says that it has sent its shutdown packet, and finished that it did so by choice.
	left, finished atomic.Bool
	// unanswered is when the first ACK was sent to which it has not replied, if any.
	unanswered atomic.Pointer[time.Time]
	// deaf is for how long it has been seen to send data since.
	deaf atomic.Int64
	// heard says that a packet has come since closeWhenLost last looked.
	heard atomic.Bool
}

// heardUs reports whether the caller has had no cause to time out. If it has, it sends the same packet as when it has finished.
func (p *caller) heardUs() bool {
	since, limit := p.unanswered.Load(), heldUpFor
	if time.Duration(p.deaf.Load()) >= deafFor {
		limit = unheardAfter
	}
	return time.Since(p.server.Arrival().At) < unheardAfter && (since == nil || time.Since(*since) < limit)
}

// count charges for the packets that wait, in the library and in pieces, until ctx ends or memory is refused.
// The library has no limit, and the sender chooses how long it keeps each packet, so it can only be watched.
func (p *caller) count(ctx context.Context, held *budget.Hold) error {
	const every, packetBytes = 50 * time.Millisecond, 2 << 10
	defer held.Release()
	var stats gosrt.Statistics
	for acks := unansweredACKsOf(p.conn); pace.Sleep(ctx, every); acks.limit() {
		received := stats.Accumulated.PktRecv
		if p.conn.Stats(&stats); stats.Accumulated.PktRecv > received && p.unanswered.Load() != nil {
			p.deaf.Add(int64(every))
		}
		// It also keeps packets that do not decrypt, and does not say until when.
		if err := held.Resize((int(stats.Instantaneous.PktRecvBuf+stats.Accumulated.PktRecvUndecrypt) + len(p.pieces)) * packetBytes); err != nil {
			return err
		}
	}
	return nil
}

// closeWhenLost closes a connection that has fallen silent, once it has played out. It counts its own looks, so a pause of this process is no silence.
func (p *caller) closeWhenLost(ctx context.Context) {
	const every = 100 * time.Millisecond
	var stats gosrt.Statistics
	for silence := time.Duration(0); pace.Sleep(ctx, every); {
		received := stats.Accumulated.PktRecv
		p.conn.Stats(&stats)
		if silence += every; p.heard.Swap(false) || stats.Accumulated.PktRecv > received {
			silence = 0
		}
		if silence >= lostAfter && stats.Instantaneous.PktRecvBuf == 0 && !p.left.Load() {
			time.Sleep(pumpMargin)
			p.conn.Close()
			return
		}
	}
}

// pump keeps the library's short queue empty, since it drops what does not fit.
func (p *caller) pump() error {
	for buf := make([]byte, 2048); ; {
		n, err := p.conn.Read(buf)
		switch {
		case err != nil && p.finished.Load():
			return ingest.ErrFinished
		case err != nil:
			return errLost
		}
		select {
		case p.pieces <- bytes.Clone(buf[:n]):
		default:
			return errOverrun
		}
	}
}

// An eavesdropper hears what gosrt shows only to its logger: the handshakes that it rejects, and a peer's shutdown packet. Its Read ends
// in the same way for a peer that vanished, and it discards the frames that are still in the latency buffer.
type eavesdropper struct {
	gosrt.Logger
	peers sync.Map // of *caller, by socket
	// handshake describes the latest.
	handshake  func() string
	rejections chan rejected
	replies    replies
	// deafUntil, once set, holds up every data packet, so that no more are acknowledged.
	deafUntil atomic.Pointer[<-chan struct{}]
	// onNextPacket, if set, is called once on the library's goroutine that sorts packets.
	onNextPacket atomic.Pointer[func()]
}

// Print hears of a shutdown on the connection's own goroutine, just before that closes it. Waiting here lets the buffer play out.
func (g *eavesdropper) Print(topic string, socket uint32, _ int, message func() string) {
	const ack, ackAck, shutdown = "control:send:ACK:cif", "control:recv:ACKACK:dump", "control:recv:shutdown:dump"
	const keepAlive = "control:recv:keepalive:dump"
	if deaf := g.deafUntil.Load(); deaf != nil && topic == "data:recv:dump" {
		<-*deaf
	}
	if topic == "packet:recv:dump" && g.onNextPacket.Load() != nil {
		(*g.onNextPacket.Swap(nil))()
	}
	if topic != ack && topic != ackAck && topic != shutdown && topic != keepAlive {
		g.overhear(topic, message)
		return
	}
	found, _ := g.peers.Load(socket)
	switch peer, ok := found.(*caller); {
	case !ok:
	case topic == ack:
		peer.unanswered.CompareAndSwap(nil, new(time.Now()))
	case topic == keepAlive:
		peer.heard.Store(true)
	case topic == ackAck:
		peer.heard.Store(true)
		peer.unanswered.Store(nil)
		peer.deaf.Store(0)
	case !peer.left.Swap(true):
		peer.finished.Store(peer.heardUs())
		peer.playOut(false)
	}
}

// playOut takes no more video until ctx ends, and stops each caller once its own buffer is empty.
func (g *eavesdropper) playOut(ctx context.Context) {
	g.deafUntil.Store(new(ctx.Done()))
	var callers sync.WaitGroup
	for _, found := range g.peers.Range {
		if peer, ok := found.(*caller); ok {
			callers.Go(peer.drain)
		}
	}
	callers.Wait()
}

// drain lets a caller that has left come to its own end, which closes its playlist.
func (p *caller) drain() {
	const patience = 3 * time.Second
	p.buffer.NoteEmptying()
	if p.playOut(true); p.left.Load() {
		select {
		case <-p.stopped:
		case <-time.After(patience):
		}
	}
	var stats gosrt.Statistics
	p.conn.Stats(&stats)
	p.server.Troubles.Frames.Drop(p.channel, ingest.DroppedData, causeUnplayed, int(stats.Instantaneous.PktRecvBuf)+len(p.pieces))
	p.stop(ingest.ErrStopping)
}

// playOut watches the buffer and not the latency, since packets are due by the sender's clock, which drifts.
// With atOnce, none waits until it is due.
func (p *caller) playOut(atOnce bool) {
	const poll = 20 * time.Millisecond
	var stats gosrt.Statistics
	for began := time.Now(); time.Since(began) < longestLatency; time.Sleep(poll) {
		if atOnce && len(p.pieces) < backlog/2 {
			ripen(p.conn)
		}
		if p.conn.Stats(&stats); stats.Instantaneous.PktRecvBuf == 0 && (p.left.Load() || len(p.pieces) == 0) {
			break
		}
	}
	time.Sleep(pumpMargin)
}
