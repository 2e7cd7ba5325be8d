package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// srtBacklog is how many packets may wait for the segmenter, about 20 MiB. SRT cannot slow its sender down.
	srtBacklog = 16 << 10
	// srtConnectionBytes covers a connection's queues while they are empty.
	srtConnectionBytes = 512 << 10
	// Linux gives at most net.core.rmem_max of srtSocketBytes.
	srtSocketBytes = 4 << 20
)

var (
	errSRTLost    = errors.New("the SRT connection timed out")
	errSRTMode    = fmt.Errorf("%w request: SRT is for broadcasts only; set m=publish in the stream id, or watch by HLS", ErrMalformed)
	errSRTOverrun = fmt.Errorf("%w: SRT must be sent in real time", ErrTooFast)
)

// An SRTListener is a bound UDP port, for ServeSRT.
type SRTListener struct {
	srt.Listener
	goodbyes *goodbyes
}

// ListenSRT binds a UDP address.
func ListenSRT(address string) (*SRTListener, error) {
	g := &goodbyes{Logger: srt.NewLogger(nil)}
	config := srt.DefaultConfig()
	config.Logger, config.ListenerControl = g, widenSocket
	listener, err := srt.Listen("srt", address, config)
	if err != nil {
		return nil, fmt.Errorf("SRT on %s: %w", address, err)
	}
	return &SRTListener{listener, g}, nil
}

// widenSocket asks for room that gosrt does not. All channels share the socket, and Linux's default
// holds under 100 packets. SRT repairs a loss only when a later packet shows it, so never the last.
func widenSocket(_, _ string, socket syscall.RawConn) error {
	var refusal error
	err := socket.Control(func(fd uintptr) {
		refusal = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, srtSocketBytes)
	})
	return errors.Join(err, refusal)
}

// SRTURL is where an encoder sends SRT. Without linger, libsrt discards what it has yet to send when
// the encoder closes, which is just after the encoder has flushed its last frames.
func SRTURL(address, streamKey string) string {
	return "srt://" + address + "?streamid=" + streamKey + "&linger=5"
}

// ServeSRT takes broadcasts until ctx ends. It then closes the listener, and
// returns nil once the segments in hand are decided.
func (s *Server) ServeSRT(ctx context.Context, listener *SRTListener) error {
	ctx, cancel := untilStopped(ctx)
	var conns sync.WaitGroup
	defer conns.Wait()
	defer cancel()
	context.AfterFunc(ctx, listener.Close)
	for {
		request, err := nextSRT(listener)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil:
			return fmt.Errorf("SRT: %w", err)
		case request != nil:
			conns.Go(func() { s.serveSRT(ctx, listener, request) })
		}
	}
}

// nextSRT parses strangers' handshakes. It returns no request for one that the library chokes on.
func nextSRT(listener *SRTListener) (request srt.ConnRequest, err error) {
	_ = parse(func() error { request, err = listener.Accept2(); return nil })
	return request, err
}

// srtKey reads a stream id that is the key itself, or has it as the resource of SRT's access control syntax.
// It refuses any mode but publish. That syntax takes a missing mode for a player's, but encoders often leave it out.
func srtKey(id string) (key string, err error) {
	fields, structured := strings.CutPrefix(id, "#!::")
	if !structured {
		return id, nil
	}
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(field, "="); {
		case name == "r":
			key = cmp.Or(key, value)
		case name == "m" && value != "publish":
			return "", errSRTMode
		}
	}
	return key, nil
}

func (s *Server) serveSRT(ctx context.Context, listener *SRTListener, request srt.ConnRequest) {
	reject := func(err error) {
		turnAway(ProtocolSRT, request.RemoteAddr(), err)
		// SRT's access control codes are 1000 plus an HTTP status. The wire adds 1000, which gosrt leaves to us.
		request.Reject(srt.RejectionReason(2000 + kindOf(err).status))
	}
	ctx, evict := context.WithCancel(ctx)
	defer evict()
	guest, err := s.limits.enter(request.RemoteAddr(), evict)
	if err != nil {
		reject(err)
		return
	}
	defer guest.leave()
	if request.IsEncrypted() {
		reject(fmt.Errorf("%w request: SRT with a passphrase is not supported", ErrMalformed))
		return
	}
	r := Request{Protocol: ProtocolSRT, Remote: request.RemoteAddr().String()}
	if r.StreamKey, err = srtKey(request.StreamId()); err == nil {
		err = s.admit(ctx, &r)
	}
	held := s.memory.Hold(ChannelOf(r.StreamKey))
	defer held.Release()
	if err == nil {
		err = held.Resize(srtConnectionBytes)
	}
	if err != nil {
		reject(err)
		return
	}
	guest.admit()
	b, err := s.readSRT(ctx, listener, request, r)
	if err != nil {
		turnAway(ProtocolSRT, request.RemoteAddr(), err)
		return
	}
	_ = b.finish()
}

// readSRT accepts a caller, and returns its broadcast once that has stopped. It fails if none began.
func (s *Server) readSRT(ctx context.Context, listener *SRTListener, request srt.ConnRequest, r Request) (*broadcast, error) {
	var conn srt.Conn
	if err := parse(func() (err error) { conn, err = request.Accept(); return err }); err != nil {
		return nil, err
	}
	defer conn.Close()
	peer := listener.goodbyes.watch(conn)
	defer listener.goodbyes.peers.Delete(conn.SocketId())
	pieces := make(chan []byte, srtBacklog)
	var end error
	go func() { end = peer.pump(pieces); close(pieces) }()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	channel := ChannelOf(r.StreamKey)
	go func() { stop(peer.count(ctx, pieces, s.memory.Hold(channel))) }()
	held := s.memory.Hold(channel)
	defer held.Release()
	head, err := awaitFrame(ctx, pieces, held)
	if err != nil {
		return nil, err
	}
	b, err := s.begin(ctx, r)
	if err != nil {
		return nil, err
	}
	b.feed(func() error { return readTS(b, head, pieces, &end) })
	return b, nil
}

type srtPeer struct {
	conn srt.Conn
	left atomic.Bool
}

// count charges for the packets that wait, in the library and in pieces, until ctx ends or memory is refused.
// The library has no limit, and the sender chooses how long it keeps each packet, so it can only be watched.
func (p *srtPeer) count(ctx context.Context, pieces chan []byte, held *budget.Hold) error {
	const every, packetBytes = 50 * time.Millisecond, 2 << 10
	defer held.Release()
	var stats srt.Statistics
	for pace.Sleep(ctx, every) {
		p.conn.Stats(&stats)
		if err := held.Resize((int(stats.Instantaneous.PktRecvBuf) + len(pieces)) * packetBytes); err != nil {
			return err
		}
	}
	return nil
}

// pump keeps the library's short queue empty, since it drops what does not fit.
func (p *srtPeer) pump(pieces chan<- []byte) error {
	for buf := make([]byte, 2048); ; {
		n, err := p.conn.Read(buf)
		switch {
		case err != nil && p.left.Load():
			return errFinished
		case err != nil:
			return errSRTLost
		}
		select {
		case pieces <- bytes.Clone(buf[:n]):
		default:
			return errSRTOverrun
		}
	}
}

// goodbyes hears of a peer's shutdown packet, which gosrt shows only to its logger. Its Read ends
// in the same way for a peer that vanished, and it discards the frames that are still in the latency buffer.
type goodbyes struct {
	srt.Logger
	peers sync.Map // of *srtPeer, by socket
}

func (g *goodbyes) watch(conn srt.Conn) *srtPeer {
	peer := &srtPeer{conn: conn}
	g.peers.Store(conn.SocketId(), peer)
	return peer
}

// Print runs on the connection's own goroutine, just before that closes it. Waiting here lets the buffer play out.
func (g *goodbyes) Print(topic string, socket uint32, _ int, _ func() string) {
	if topic != "control:recv:shutdown:dump" {
		return
	}
	if found, ok := g.peers.Load(socket); ok && !found.(*srtPeer).left.Swap(true) {
		found.(*srtPeer).playOut()
	}
}

// playOut watches the buffer and not the latency, since packets are due by the sender's clock, which drifts.
func (p *srtPeer) playOut() {
	// gosrt closes a connection after 5 s of silence. The margin is for pump to take the last packets.
	const poll, limit, margin = 20 * time.Millisecond, 4 * time.Second, 300 * time.Millisecond
	var stats srt.Statistics
	for began := time.Now(); time.Since(began) < limit; time.Sleep(poll) {
		if p.conn.Stats(&stats); stats.Instantaneous.PktRecvBuf == 0 {
			break
		}
	}
	time.Sleep(margin)
}
