package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

const (
	// lanes is how many threads share the packets out, by their ports. It is a power of two.
	// A packet's mark has its lane above the bits of its opener.
	lanes, laneShift = 8, 16
	// A lane looks for packets once a tick, so it finds and releases each up to a tick late. It makes up
	// for that by releasing them a tick early. Waking it for every packet would cost more than all else.
	tick = 500 * time.Microsecond
	// batch bounds the packets that a lane reads or decides in one go.
	batch = 256
	// lateAfter is the lateness from which a packet is counted as late.
	lateAfter = 5 * time.Millisecond
)

// The chain copies the opener's mark to each packet that a shaped node sends or is sent.
// The lab's own calls have no mark, and so are left alone.
const shapeRules = `
table ip shape {
	set marks { type mark; }
	set ports { type inet_service; }
	chain in {
		type filter hook input priority -10;
		ct mark @marks meta mark set ct mark
		meta l4proto { tcp, udp } ct original proto-dst @ports meta mark set ct mark
	}
}`

const laneRule = "add rule ip shape in meta mark != 0 jhash th sport . th dport mod %d seed 1 == %d meta mark set meta mark or %d"

// queueRules are for iptables, which unlike nft can queue packets on kernels without nft_queue.
func queueRules() string {
	rules := []string{"*filter", "-A INPUT -m mark --mark 0 -j ACCEPT"}
	for lane := range lanes {
		rules = append(rules, fmt.Sprintf("-A INPUT -m mark --mark %d/%d -j NFQUEUE --queue-num %d", lane<<laneShift, (lanes-1)<<laneShift, lane))
	}
	return strings.Join(append(rules, "COMMIT"), "\n")
}

// CanShape returns why links cannot be shaped here, or nil. It tries in a namespace that it then discards.
func CanShape(ctx context.Context) error {
	return command(ctx, queueRules(), "unshare", "--net", "--", "sh", "-c", "iptables-restore && ip link set lo up && nft add table ip shape")
}

// A held packet waits in the kernel for its verdict.
type held struct {
	id, mark            uint32
	bytes               int
	source, destination uint16
}

// A Shaper has the kernel hold each packet of a shaped node until a model of the links says that it arrives.
// TCP meets real delays and real losses, so a full link fills the sender's socket.
type Shaper struct {
	start time.Time
	// byMark and byPort find a connection's opener and its other end.
	byMark map[uint32]*station
	byPort map[uint16]*station
	closed atomic.Bool
	ended  sync.WaitGroup

	// mu also guards the stations' lines.
	mu      sync.Mutex
	packets record.Packets
	err     error
	// flows counts from flowsFrom, which is the end of the warm-up.
	flows     flows
	flowsFrom time.Duration
}

// Shape gives the nodes their Shapes, until the Shaper is closed. Their packets are lost after that.
func (n *Network) Shape(ctx context.Context, mtu int) (*Shaper, error) {
	s := &Shaper{start: time.Now(), byMark: map[uint32]*station{}, byPort: map[uint16]*station{}, flows: flows{}, flowsFrom: math.MaxInt64}
	rules := []string{shapeRules}
	for lane := 1; lane < lanes; lane++ {
		rules = append(rules, fmt.Sprintf(laneRule, lanes, lane, lane<<laneShift))
	}
	for _, node := range append(slices.Clone(n.nodes), Audience) {
		station, shaped := newStation(node.Shape), node.Shape != scenario.Link{}
		station.role, station.everywhere = node.Role, n.LocalAudience && node.Ops == Audience.Ops
		shaped = shaped || n.LocalAudience // So that every byte is counted.
		if s.byMark[uint32(node.Ops)] = station; shaped {
			rules = append(rules, fmt.Sprintf("add element ip shape marks { %d }", node.Ops))
		}
		for _, port := range node.ports() {
			if s.byPort[uint16(port)] = station; shaped {
				rules = append(rules, fmt.Sprintf("add element ip shape ports { %d }", port))
			}
		}
	}
	// With the loopback's own 64 kB packets, TCP would start with a window of 640 kB. It still hands over
	// many packets as one, but now only as many as it sends in a millisecond.
	_ = sysctl("ipv4/tcp_tso_rtt_log", "0") // Before Linux 5.18 there is no such setting, and no need for it.
	link := []string{"link", "set", "lo", "mtu", strconv.Itoa(mtu)}
	if slices.ContainsFunc(n.nodes, func(node Node) bool { return node.Shape.Loss > 0 }) {
		link = append(link, "gso_max_segs", "1") // A line loses packets one by one, and not by the bundle.
	}
	err := errors.Join(
		command(ctx, "", "ip", link...),
		nft(ctx, strings.Join(rules, "\n")),
		command(ctx, queueRules(), "iptables-restore"))
	if err != nil {
		return nil, err
	}
	for lane := range uint16(lanes) {
		q, err := openQueue(lane)
		if err != nil {
			_, _ = s.Close() // It has seen no packet.
			return nil, fmt.Errorf("queue packets (the kernel needs nfnetlink_queue): %w", err)
		}
		s.ended.Go(func() { s.serve(q) })
	}
	return s, nil
}

// serve runs one lane.
func (s *Shaper) serve(q *queue) {
	takeThread()
	var inFlight model
	var fresh []held
	var due []packet
	// drained is when the lane last found no more packets. None that it reads later can have come before.
	drained := time.Since(s.start)
	for !s.closed.Load() {
		for fresh = fresh[:0]; len(fresh) < batch; {
			h, ok, err := q.next()
			if s.note(err); !ok {
				break
			}
			fresh = append(fresh, h)
		}
		now := time.Since(s.start)
		s.mu.Lock()
		for _, h := range fresh {
			from, to := s.ends(h)
			if now >= s.flowsFrom {
				s.flows.add(from, to, s.byPort[h.destination] != nil, h.bytes)
			}
			inFlight.send(packet{id: h.id, bytes: h.bytes, at: now, unread: now - drained}, from, to)
		}
		due = inFlight.due(now+tick, due[:0])
		s.count(due, now)
		s.mu.Unlock()
		for part := range slices.Chunk(due, batch) {
			for _, p := range part {
				q.decide(p.id, p.dropped)
			}
			s.note(q.flush())
		}
		if len(fresh) < batch {
			drained = now
			nap(max(0, now+tick-time.Since(s.start)))
		}
	}
	s.note(q.close())
}

func (s *Shaper) count(due []packet, now time.Duration) {
	for _, p := range due {
		if s.packets.Shaped++; p.dropped {
			s.packets.Dropped++
		} else if p.unread+now-p.at > lateAfter {
			s.packets.Late++
		}
	}
}

func (s *Shaper) ends(h held) (from, to *station) {
	if from, to = s.byMark[h.mark%(1<<laneShift)], s.byPort[h.destination]; to == nil {
		from, to = s.byPort[h.source], from
	}
	// A shaped node may also call a server that is no node.
	outside := s.byMark[uint32(Audience.Ops)]
	return cmp.Or(from, outside), cmp.Or(to, outside)
}

// SetZero says when the warm-up ends, from which each link's RatesFrom counts.
func (s *Shaper) SetZero(zero time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flowsFrom = zero.Sub(s.start)
	for _, station := range s.byMark {
		if station.RatesFrom > 0 {
			station.limitFrom(zero.Sub(s.start) + station.RatesFrom)
		}
	}
}

func (s *Shaper) note(err error) {
	if err == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = fmt.Errorf("the lab lost packets that it was to shape: %w; give it more cores, or shape less traffic", err)
	}
}

// Close fails if the Shaper ever lost a packet that the model did not drop.
func (s *Shaper) Close() (record.Packets, error) {
	s.closed.Store(true)
	s.ended.Wait()
	return s.packets, s.err
}

// Full returns when a node's link was over 80% busy, in either direction, as times since zero. The Shaper must be closed.
func (s *Shaper) Full(n Node, zero time.Time) (spans [][2]time.Duration) {
	for _, span := range s.byMark[uint32(n.Ops)].fullSpans() {
		spans = append(spans, [2]time.Duration{s.start.Add(span[0]).Sub(zero), s.start.Add(span[1]).Sub(zero)})
	}
	return spans
}
