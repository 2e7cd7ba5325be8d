package playlink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/cutoff"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/process/pause"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

const (
	// pollInterval bounds how long gateways stay unaware that this node has won an election.
	pollInterval = 20 * time.Millisecond
	// A node that leads no group sends at most followerBeatsPerSecond to all gateways together, and each one at least every longestFollowerBeat.
	followerBeatsPerSecond, longestFollowerBeat = 200, 500 * time.Millisecond
	// A gateway echoes every heartbeat, so one that is this much later than a follower's interval is out of touch.
	echoPatience = 4 * heartbeatInterval
	// gatewaySilence is how long a link may carry nothing before its watches are freed.
	gatewaySilence = 30 * time.Second
)

// A Node is what the server uses of a raft.Node.
type Node interface {
	Propose(g raft.GroupID, cmd []byte, done func(result any, err error))
	BeforeBatch(gather func() (packets int))
	SetReach(gateways int)
	Busy() (share float64)
	ReadIndex(g raft.GroupID, done func(err error))
	Status(g raft.GroupID) raft.Status
}

// A Server is a ledger node's side: it holds the playlist groups' machines, and drives those that the node leads.
type Server struct {
	// OnDelivered is given each start and end that the webhook has taken, and after a restart may be given it again. It must be quick.
	// Set it before any machine is used.
	OnDelivered func(outbox.DeliveredEvent)
	// Started is given each channel that begins a broadcast, on the same terms.
	Started func(channel string)
	// SessionShown is given each session that a channel takes, on the same terms.
	SessionShown func(playlist.Session)
	// UploaderEnded is given the news of those that `channel end` took off the air, on the same terms.
	UploaderEnded func(playlist.EndedUploaderNews)
	// Adopted is given each channel that comes from another cell, on the same terms.
	Adopted func(playlist.Adoption)
	// LastRestore returns nil while the node cannot tell. Only Run calls it. Set it before that.
	LastRestore func() *Restore
	// ActiveVersion returns the network's, as far as this node knows. Set it before any machine is used.
	ActiveVersion func() uint32
	// Wall is this machine's clock. It may be replaced before any machine is used.
	Wall func() time.Time

	born         time.Time
	node         Node
	clocks       clocks
	marks        markTable
	calendar     *calendar
	groups       []*hosted
	writeBatcher *writeBatcher
	// hasMoneyGroup is false on the nodes of any other cell than the first.
	hasMoneyGroup bool
	// slateless is what heartbeats say of that.
	slateless atomic.Pointer[[]byte]
	rounds    rounds
	shedder   shedder
	// restore is what LastRestore last returned.
	restore atomic.Pointer[Restore]

	mu    sync.Mutex
	links map[*transport.Conn]*gatewayLink
	// byClock has each gateway's links. It can have several: by two addresses, or an old one that has not been seen to close.
	byClock map[uint64][]*gatewayLink
	pauses  pause.Clock
	// reach is what the node was last told.
	reach int
}

// NewServer returns a server with empty machines. Attach it before it runs or serves.
func NewServer(network *identity.Network) *Server {
	s := &Server{
		OnDelivered: func(outbox.DeliveredEvent) {}, Started: func(string) {}, SessionShown: func(playlist.Session) {}, LastRestore: func() *Restore { return new(Restore) },
		UploaderEnded: func(playlist.EndedUploaderNews) {}, Adopted: func(playlist.Adoption) {},
		born: time.Now(), pauses: pause.NewClock(pollInterval + ownPause), clocks: clocks{known: map[uint64]timedEcho{}}, calendar: newCalendar(true), writeBatcher: newWriteBatcher(),
		links: map[*transport.Conn]*gatewayLink{}, byClock: map[uint64][]*gatewayLink{}, rounds: rounds{asking: map[*transport.Conn]struct{}{}},
	}
	s.marks.gateways = map[uint64]*gatewayMark{}
	s.hasMoneyGroup = network.Cell() == 0
	s.ActiveVersion = func() uint32 { return version.Oldest }
	s.Wall, s.calendar.wall = time.Now, func() time.Time { return s.Wall() }
	for i := range network.PlaylistGroups {
		s.groups = append(s.groups, newHosted(s, i))
	}
	return s
}

// Machines returns those of replica groups 1 to N, in order.
func (s *Server) Machines() []raft.Machine {
	machines := make([]raft.Machine, len(s.groups))
	for i, g := range s.groups {
		machines[i] = g
	}
	return machines
}

// Attach gives the server the node that replicates its machines.
func (s *Server) Attach(node Node) { s.node = node }

// Control reports whether this node's replica has applied the money group's word on a channel, or a later one.
// If not, and the node leads the channel's group, it proposes that. It does not block, so call it until it is true.
func (s *Server) Control(channel string, control playlist.ChannelControl) (applied bool) {
	g := s.groups[groupOf(channel, len(s.groups))]
	g.mu.Lock()
	applied = g.machine.HasControl(channel, control)
	g.mu.Unlock()
	if !applied && leadingTerm(s.node.Status(g.id)) != 0 {
		g.proposer.submit(caller{}, &pb.Command{Channel: channel, Op: &pb.Command_ChannelControl{ChannelControl: control.Proto()}})
	}
	return applied
}

// Enforced is that of this node's replica of a channel's group.
func (s *Server) Enforced(channel string) (control playlist.ChannelControl, isStale bool) {
	g := s.groups[groupOf(channel, len(s.groups))]
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.machine.Enforced(channel)
}

// Forget reports whether this node's copy of a channel's group has dropped it. If not, and the node leads that group, it proposes that.
func (s *Server) Forget(channel string, below uint64) (gone bool) {
	g := s.groups[groupOf(channel, len(s.groups))]
	g.mu.Lock()
	gone = !g.machine.Remembers(channel, below)
	g.mu.Unlock()
	if !gone && leadingTerm(s.node.Status(g.id)) != 0 {
		g.proposer.submit(caller{}, &pb.Command{Channel: channel, Op: &pb.Command_Forget{Forget: &pb.Forget{Ends: below}}})
	}
	return gone
}

// Protocol serves gateways' links.
func (s *Server) Protocol() transport.Protocol {
	return transport.Protocol{Family: protocol, Limits: serverLimits, Serve: s.serve}
}

// Run proposes for the groups that the node leads, and sends heartbeats, until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	defer crash.OnPanic()
	running.Go(func() { s.writeBatcher.run(ctx) })
	running.Go(func() { pace.Repeat(ctx, playlist.AskForSlatesEvery, s.findSlateless) })
	running.Go(func() { pace.Repeat(ctx, playlist.AskForSlatesEvery, s.holdWindows) })
	s.shedder.stepped = time.Now()
	running.Go(func() { pace.Repeat(ctx, cutoff.Interval, s.stepCutOff) })
	running.Go(func() { pace.Repeat(ctx, forgetPrioritiesEvery, s.forgetPriorities) })
	poll := time.NewTicker(pollInterval)
	defer poll.Stop()
	var last heartbeat
	for interval := heartbeatInterval; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-poll.C:
		}
		s.restore.Store(s.LastRestore())
		b := s.heartbeat()
		b.CutOff = s.shedder.poll(b.leads())
		s.mu.Lock()
		// A follower that seldom asks for echoes cannot tell how long a gateway has been silent.
		if s.pauses.Tick(time.Now()); interval > heartbeatInterval {
			s.pauses.Interrupt()
		}
		s.mu.Unlock()
		for _, g := range s.groups {
			g.proposer.poll(s.proposingTerm(g.id) != 0)
		}
		s.writeBatcher.deliver() // A group that cannot commit must not keep the others' answers waiting.
		sameTerms := slices.EqualFunc(b.Groups, last.Groups, func(a, b groupStatus) bool { return a.Term == b.Term })
		if !sameTerms || b.LeadsMoney != last.LeadsMoney || b.Sent-last.Sent > interval-pollInterval/2 {
			last, interval = b, s.broadcast(&b)
		}
	}
}

func (s *Server) now() time.Duration { return time.Since(s.born) }

func (s *Server) heartbeat() heartbeat {
	b := heartbeat{Sent: s.now(), UnixMs: s.calendar.own(), ActiveVersion: s.ActiveVersion(), Mark: mark{present: true}, Groups: make([]groupStatus, len(s.groups))}
	restore := s.restore.Load()
	if restore == nil {
		return b
	}
	b.RestoreEpoch, b.LeadsMoney = restoreEpoch{true, restore.Epoch}, s.leadsMoney()
	if slateless := s.slateless.Load(); slateless != nil {
		b.Slateless = *slateless
	}
	for i, g := range s.groups {
		if !g.mayBeShown() {
			continue
		}
		status := s.node.Status(g.id)
		b.Groups[i] = groupStatus{
			Term: leadingTerm(status), Clock: playview.Time(g.clock.Load()),
			Leader: status.Leader.Name, LeaderAddress: status.Leader.Address,
		}
	}
	return b
}

func leadingTerm(status raft.Status) uint64 {
	if status.Leading && status.Serving {
		return status.Term
	}
	return 0
}

// leads reports whether its node leads any group.
func (b *heartbeat) leads() bool {
	return slices.ContainsFunc(b.Groups, func(s groupStatus) bool { return s.Term != 0 })
}

// broadcast returns the time until the next heartbeat. A node that wins an election does not wait for that.
func (s *Server) broadcast(b *heartbeat) (interval time.Duration) {
	least, gateways := s.marks.least(b, s.unused)
	s.mu.Lock()
	defer s.mu.Unlock()
	b.Spacing = s.rounds.spacing()
	interval = min(max(time.Duration(len(s.links))*time.Second/followerBeatsPerSecond, heartbeatInterval), longestFollowerBeat)
	if s.shedder.late.Load() {
		interval = longestFollowerBeat // Its CPU is better spent on its leader's entries.
	}
	inTouch := 0
	for conn, l := range s.links {
		if silence := time.Since(conn.Heard()); silence > gatewaySilence {
			conn.Close()
		} else if silence < interval+echoPatience {
			inTouch++
		}
		b.Grace, b.Mark = l.grace(), s.markFor(l.clock, least, gateways)
		s.writeBatcher.hold(conn, kindHeartbeat, b)
	}
	if inTouch != s.reach { // The node's lock can be long in coming.
		s.reach = inTouch
		s.node.SetReach(inTouch)
	}
	if s.writeBatcher.deliver(); b.leads() {
		return heartbeatInterval
	}
	return interval
}

func (s *Server) serve(_ context.Context, conn *transport.Conn) error {
	if conn.Peer().Role != proof.RoleGateway {
		return errors.New("only a gateway may use the playlist link")
	}
	conn.Expedite()
	l := &gatewayLink{conn: conn}
	s.mu.Lock()
	s.links[conn] = l
	_ = conn.Send(kindHeartbeat, new(s.heartbeat()))
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		delete(s.links, conn)
		if s.byClock[l.clock] = slices.DeleteFunc(s.byClock[l.clock], func(o *gatewayLink) bool { return o == l }); len(s.byClock[l.clock]) == 0 {
			delete(s.byClock, l.clock)
		}
		s.mu.Unlock()
		for _, g := range s.groups {
			g.leave(conn)
		}
	}()
	defer crash.OnPanic()
	for {
		frame, err := conn.Next()
		if err != nil {
			return err
		}
		if err := s.handle(l, frame); err != nil {
			return err
		}
	}
}

func (s *Server) handle(l *gatewayLink, frame transport.Frame) error {
	switch conn := l.conn; frame.Kind {
	case kindKeepalive:
		var p keepalive
		if err := frame.Decode(&p); err != nil {
			return err
		}
		l.asked.Store(int64(p.Grace))
	case kindDemand:
		return s.takeDemand(frame)
	case kindRelease:
		var at place
		if err := frame.Decode(&at); err != nil {
			return err
		}
		s.groups[groupOf(at.channel, len(s.groups))].proposer.leases.release(l.clock, at)
	case kindEcho:
		var e echo
		if err := frame.Decode(&e); err != nil {
			return err
		}
		s.mu.Lock()
		if l.clock == 0 {
			l.clock, s.byClock[e.Received.Clock] = e.Received.Clock, append(s.byClock[e.Received.Clock], l)
		}
		l.late.observe(time.Now(), s.now()-e.Sent)
		s.mu.Unlock()
		if s.calendar.hear(conn.Peer().Name, l.transit.current(e.UnixMs, time.Duration(e.Received.Ms)*time.Millisecond)); !s.clocks.observe(s.now(), e) {
			return fmt.Errorf("more than %d gateways started within %s", playlist.MaxReadings, clockMemory)
		}
		s.hearMark(&e)
		s.shedder.heard.Store(&e.CutOff)
	case kindCommand, kindEncoders:
		var r ref
		g, err := s.route(frame.Decode(&r), &r)
		if err != nil {
			return err
		}
		if frame.Kind == kindEncoders {
			return g.takeReports(conn, r)
		}
		return s.command(l, g, r)
	case kindReadIndex, kindLeave:
		var r ref
		g, err := s.route(frame.Decode(&r), &r)
		if err != nil {
			return err
		}
		if frame.Kind == kindLeave {
			g.leave(conn)
		} else {
			g.proposer.readIndex(caller{writeBatcher: s.writeBatcher, conn: conn, ref: r})
		}
	case kindWatch, kindUnwatch:
		var r watchRequest
		g, err := s.route(frame.Decode(&r), &r.ref)
		if err != nil {
			return err
		}
		if frame.Kind == kindWatch {
			return g.watch(conn, &r)
		}
		g.unwatch(conn, r.Channel)
	}
	return nil
}

// command reads a command's payload, and proposes it if its sender may give it.
func (s *Server) command(l *gatewayLink, g *hosted, r ref) error {
	payload, err := l.conn.Payload()
	if err != nil {
		return err
	}
	cmd := new(pb.Command)
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(payload, cmd); err != nil {
		return fmt.Errorf("a playlist command: %w", err)
	}
	from := caller{writeBatcher: s.writeBatcher, conn: l.conn, ref: r}
	switch {
	case cmd.GetChannelControl() != nil || cmd.GetForget() != nil || cmd.GetRelease() != nil || cmd.GetAdopt() != nil || cmd.GetResetControl() != nil || cmd.GetHoldWindow() != nil:
		return errors.New("only a ledger node may control, move or forget a channel")
	case cmd.GetConfirmWithdrawal() != nil || cmd.GetWithdraw().GetEarlierBroadcast() != 0:
		return errors.New("only a ledger node may confirm a withdrawal, or make one from before a restore")
	case cmd.GetDeliveredEvent() != nil:
		return errors.New("only a restore may say what the webhook was told")
	case cmd.Channel != "" && groupOf(cmd.Channel, len(s.groups)) != int(r.Group):
		return fmt.Errorf("channel %q is not in playlist group %d; check the gateway's network file", cmd.Channel, g.id)
	case g.refusesAsFull(from, cmd):
	default:
		cmd.Displaces = g.lostHolder(cmd) // Only the leader says so.
		g.proposer.submit(from, cmd)
	}
	return nil
}

// route returns the group of a request that was just decoded.
func (s *Server) route(decodeErr error, r *ref) (*hosted, error) {
	if decodeErr != nil {
		return nil, decodeErr
	}
	if int(r.Group) >= len(s.groups) {
		return nil, fmt.Errorf("there are %d playlist groups; check the gateway's network file", len(s.groups))
	}
	return s.groups[r.Group], nil
}
