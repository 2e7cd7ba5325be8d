package transport

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// TCP takes each lost packet for congestion, so at 80 ms and 1% loss one connection carries 2 Mbit/s. A link on such a line
// moves to several connections, its lanes, which take turns at blocks of its encrypted stream. So the lanes need no
// framing, and the kernel does the reordering.
//
// The dialler opens them. Once the other end has them all, it ends its side of the first connection and writes to the lanes.
// The dialler does the same when it reads that end. An end that knows nothing of lanes closes them, and the link stays as it is.
const (
	laneCount  = 32
	blockBytes = 4 * 1400

	// A full line loses packets too, and lanes make that worse. But it loses them in bursts, mostly one way, and behind a queue.
	// So a line needs lanes only if it is far, has lost one in lossyShare of what the dialler sent, and has had a hole,
	// with no queue, in lossyLead more of the latest stretches of what came than not.
	lossyShare, stretchPackets, lossyLead = 400, 200, 3
	nearWithin, delayedAck                = 10 * time.Millisecond, 40 * time.Millisecond
	judgeEvery                            = 250 * time.Millisecond
)

// A laneKey is a secret of one link. It begins each lane, between a zero, which begins no TLS, and the lane's number.
type laneKey [16]byte

const preambleBytes = 1 + len(laneKey{}) + 1

// awaitingLanes holds the socket of each laneKey that may be joined.
var awaitingLanes sync.Map

func (c *Conn) laneKey() laneKey {
	state := c.tls.ConnectionState()
	key, _ := state.ExportKeyingMaterial("EXPORTER-tombola-lanes", nil, len(laneKey{})) // TLS 1.3 always can.
	return laneKey(key)
}

// AcceptLanes lets the peer of an accepted link move it to lanes, until stop is called.
func (c *Conn) AcceptLanes() (stop func()) {
	key := c.laneKey()
	awaitingLanes.Store(key, c.socket)
	return func() { awaitingLanes.Delete(key) }
}

// joinLink reads the rest of a lane's preamble, and reports whether its link took it.
func joinLink(lane wire) bool {
	var preamble [preambleBytes - 1]byte
	if _, err := io.ReadFull(lane, preamble[:]); err != nil {
		return false
	}
	s, awaited := awaitingLanes.Load(laneKey(preamble[:]))
	return awaited && s.(*socket).join(int(preamble[len(laneKey{})]), lane, true)
}

// WidenIfLossy watches a dialled link until it ends, and moves it to lanes once its line shows that it needs them.
func (c *Conn) WidenIfLossy(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-c.done:
			cancel()
		case <-ctx.Done():
		}
	}()
	for judge := new(lineJudge); pace.Sleep(ctx, judgeEvery); {
		if n := c.socket.count(); n.came >= stretchPackets && n.shortestTrip < nearWithin {
			return nil
		} else if judge.needsLanes(n) {
			return c.Widen(ctx)
		}
	}
	return nil
}

// A lineJudge has a line's counts at the end of its last stretch, and the lead of the lossy stretches.
type lineJudge struct {
	last lineCounts
	lead int
}

func (j *lineJudge) needsLanes(n lineCounts) bool {
	if n.came-j.last.came < stretchPackets {
		return false
	}
	if n.cameAfterHole != j.last.cameAfterHole && n.trip <= n.shortestTrip*5/4+delayedAck {
		j.lead = min(j.lead+1, lossyLead)
	} else {
		j.lead = max(j.lead-1, 0)
	}
	j.last = n
	return j.lead == lossyLead && lossyShare*n.resent >= n.sent
}

// Widen opens a dialled link's lanes. If that fails, the link stays as it is.
func (c *Conn) Widen(ctx context.Context) error {
	var dials sync.WaitGroup
	var lanes [laneCount]net.Conn
	var errs [laneCount]error
	for i := range lanes {
		dials.Go(func() { lanes[i], errs[i] = DialContext(ctx, "tcp", c.socket.RemoteAddr().String()) })
	}
	dials.Wait()
	err, key := cmp.Or(errs[:]...), c.laneKey()
	for i, lane := range lanes {
		if err == nil && c.socket.join(i, newWire(lane), false) {
			_, err = lane.Write(slices.Concat([]byte{0}, key[:], []byte{byte(i)}))
		} else if lane != nil {
			_ = lane.Close()
		}
	}
	return err
}

// join adds a lane, with the options that the link has. With the last, an end that leads moves its writing to them.
func (s *socket) join(i int, lane wire, leads bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || i >= laneCount || s.joined[i].Conn != nil {
		return false
	}
	for _, set := range s.options {
		if lane.setOption(set) != nil {
			return false
		}
	}
	if s.joined[i] = lane; !slices.ContainsFunc(s.joined[:], func(w wire) bool { return w.Conn == nil }) {
		s.dialled = !leads
		s.lanes.Store(&s.joined)
		s.widened.Store(leads)
		slog.Info("a line loses packets, so its link moves to more connections", "peer", s.RemoteAddr(), "connections", laneCount)
	}
	return true
}

// wires returns the first connection, and the lanes so far.
func (s *socket) wires() []wire {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(append([]wire{s.wire}, s.joined[:]...), func(w wire) bool { return w.Conn == nil })
}

// laneAt returns the lane that carries a byte of the lanes' stream, and how much of its block is left.
func (s *socket) laneAt(offset uint64) (wire, int) {
	return s.lanes.Load()[offset/blockBytes%laneCount], int(blockBytes - offset%blockBytes)
}

// read follows the stream from the first connection to the lanes. The end of the first counts as a byte, as it does for the kernel.
func (s *socket) read(p []byte) (int, error) {
	if s.lanesFrom.Load() == 0 {
		if n, err := s.wire.Read(p); err != io.EOF || s.lanes.Load() == nil { //nolint:errorlint // A reader returns it bare.
			return n, err
		}
		s.lanesFrom.Store(s.mark.taken.Add(1))
		s.mark.asksForMore()
		s.widened.Store(true)
	}
	lane, left := s.laneAt(s.mark.taken.Load() - s.lanesFrom.Load())
	return lane.Read(p[:min(len(p), left)])
}

// write waits for room only if asked to.
func (s *socket) write(p []byte, wait bool) (written int, err error) {
	if !s.widened.Load() {
		return s.wire.write(p, wait, s.expiry)
	} else if s.spread.Load() == 0 {
		_ = s.tcp.CloseWrite() // If that fails, so does the reader.
	}
	for full := false; written < len(p) && err == nil && !full; {
		lane, left := s.laneAt(s.spread.Load())
		block := p[written:min(written+left, len(p))]
		var n int
		n, err = lane.write(block, wait, s.expiry)
		written, full = written+n, n < len(block)
		s.spread.Add(uint64(n))
	}
	return written, err
}

// next returns the connection that is being written.
func (s *socket) next() wire {
	if offset := s.spread.Load(); offset > 0 {
		lane, _ := s.laneAt(offset)
		return lane
	}
	return s.wire
}

// arrived returns how much of a link's stream has come with no hole, read or not.
func (s *socket) arrived() uint64 {
	from := s.lanesFrom.Load()
	if from == 0 {
		return s.wire.arrived(s.mark.taken.Load())
	}
	hole, taken := ^uint64(0), s.mark.taken.Load()-from
	var preamble uint64
	if !s.dialled {
		preamble = uint64(preambleBytes)
	}
	for i, lane := range s.lanes.Load() {
		round, start := uint64(laneCount*blockBytes), uint64(i*blockBytes)
		read := taken/round*blockBytes + min(taken%round-min(start, taken%round), blockBytes)
		came := max(lane.arrived(read+preamble), preamble) - preamble
		hole = min(hole, came/blockBytes*round+start+came%blockBytes)
	}
	return from + hole
}
