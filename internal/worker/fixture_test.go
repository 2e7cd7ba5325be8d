package worker

import (
	"cmp"
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// testTimeout only ends a test that has failed.
	testTimeout = 2 * time.Minute
	// taskCost is that of each task in these tests, so three fit the worker, and a fourth overbooks it.
	taskCost = 550
)

// idle is the load of a worker with two cores that has measured nothing.
var idle = work.Load{Capacity: 1900, Credit: 1900}

func receive[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case v := <-from:
		return v
	case <-time.After(testTimeout):
		require.FailNow(t, "nothing came")
		panic("unreachable")
	}
}

// A world is a network with one worker or referee, a fake ledger, and fake gateways on real TLS.
type world struct {
	t       testing.TB
	root    *identity.Identity
	network *identity.Network
	id      *identity.Identity
	cfg     Config
	ledger  *fakeLedger
	honest  engine.Engine
	build   engine.Build
}

func newWorld(t testing.TB, role proof.Role, kind string) *world {
	tier.System(t)
	dir, root := t.TempDir(), identity.New()
	w := &world{t: t, root: root, network: &identity.Network{Key: root.Key(), Engine: kind}, id: identity.New()}
	if role != proof.RoleNone {
		w.id = identity.Issue(root.Signer, role, "referee-1")
	}
	w.ledger = &fakeLedger{standing: pb.Worker_STANDING_ACTIVE, round: 10, redeemed: make(chan ticket.Ticket, 100), convicted: make(chan *pb.ConvictRequest, 100)}
	w.cfg = Config{
		Network: filepath.Join(dir, "network.json"), Key: filepath.Join(dir, "key"), Dir: filepath.Join(dir, "data"),
		Slots: 2, DrainTimeout: testTimeout, WrapLedger: func(Ledger) Ledger { return w.ledger },
		WrapLink: func(_ string, conn *transport.Conn) Link { return wideLink{conn} },
		// A busy machine must not make a gateway seem silent.
		patience: patience{time.Hour, time.Hour, time.Hour, time.Hour},
	}
	require.NoError(t, w.network.Save(w.cfg.Network))
	require.NoError(t, w.id.Save(w.cfg.Key))
	var err error
	w.honest, w.build, err = engine.Open(t.Context(), w.network)
	require.NoError(t, err)
	w.ledger.engines = []*pb.Engine{{Id: w.build.ID}}
	return w
}

// A wideLink is always ready for output. A real one backs up when a busy machine keeps the test
// from reading, and the worker then rightly sends smaller pieces and offers less credit.
type wideLink struct{ *transport.Conn }

func (wideLink) Ready(func()) bool { return true }

// start runs the worker. It returns what stops it, and what waits for its end.
func (w *world) start() (stop func(), wait func() error) {
	ctx, stop := context.WithCancel(context.Background())
	ended, cfg := make(chan error, 1), w.cfg
	go func() { ended <- Run(ctx, cfg) }()
	wait = sync.OnceValue(func() error { return <-ended })
	w.t.Cleanup(func() { stop(); _ = wait() })
	return stop, wait
}

// holdRenditions makes the engine hand each rendition to the test.
func (w *world) holdRenditions() <-chan heldRendition {
	g := gatedEngine{w.honest, make(chan heldRendition, 100)}
	w.cfg.Engine = g
	return g.held
}

type gatedEngine struct {
	honest engine.Engine
	held   chan heldRendition
}

type heldRendition struct {
	engine.Rendition
	// release finishes it honestly, and returns once the worker has taken the output.
	release func()
}

func (g gatedEngine) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) { g.transcode(source, renditions) })
}

func (g gatedEngine) transcode(source *validate.Expectation, renditions []engine.Rendition) {
	for _, r := range renditions {
		g.held <- heldRendition{r, func() { r.Done(engine.Run(r.Ctx, g.honest, source, r.Profile)) }}
	}
}

type fakeLedger struct {
	// conviction, if set, answers every verdict.
	conviction *pb.Conviction
	// refusal, if set, answers every poll.
	refusal error

	redeemed  chan ticket.Ticket
	convicted chan *pb.ConvictRequest
	// withdrawn, if set, must take each withdrawal before that is answered.
	withdrawn chan *pb.WithdrawOutputRequest
	// deposited, if set, has each verdict make a conviction, and must take its evidence.
	deposited chan *pb.Evidence

	mu       sync.Mutex
	standing pb.Worker_Standing
	round    uint64
	life     int64
	gateways []*pb.Gateway
	engines  []*pb.Engine
	// answers are the errors that the next changes get.
	answers []error
}

var errDown = connect.NewError(connect.CodeUnavailable, errors.New("no leader"))

func (l *fakeLedger) set(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func (l *fakeLedger) answer() (err error) {
	l.set(func() {
		if len(l.answers) > 0 {
			err, l.answers = l.answers[0], l.answers[1:]
		}
	})
	return err
}

func (l *fakeLedger) Poll(_ context.Context, request *pb.PollRequest) (reply *pb.PollResponse, _ error) {
	if l.refusal != nil {
		return nil, l.refusal
	}
	l.set(func() {
		reply = &pb.PollResponse{
			Rules: &pb.Rules{RoundMs: 100}, Round: l.round, LifeUnixMs: l.life, Gateways: slices.Clone(l.gateways), Engines: l.engines,
			Worker: &pb.Worker{Standing: l.standing, Rate: uint32(ticket.DefaultRate)},
		}
	})
	for round := request.DrawsFrom; round > 0 && round <= reply.Round && len(reply.Draws) < 1000; round++ {
		reply.Draws = append(reply.Draws, &pb.Draw{Round: round, Seed: make([]byte, 32)})
	}
	return reply, nil
}

func (l *fakeLedger) Redeem(_ context.Context, request *pb.RedeemRequest) (*pb.Payment, error) {
	var t ticket.Ticket
	if err := errors.Join(canon.Unmarshal(request.Ticket, &t), l.answer()); err != nil {
		return nil, err
	}
	l.redeemed <- t
	return &pb.Payment{Worker: t.Worker[:], Amount: uint64(prize)}, nil
}

func (l *fakeLedger) Deposit(ctx context.Context, evidence *pb.Evidence) error {
	select {
	case l.deposited <- evidence:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *fakeLedger) Convict(_ context.Context, request *pb.ConvictRequest) (*pb.Conviction, error) {
	if err := l.answer(); err != nil {
		return nil, err
	}
	l.convicted <- request
	if l.deposited != nil {
		return &pb.Conviction{Verdict: request.Verdict}, nil
	}
	return cmp.Or(l.conviction, &pb.Conviction{}), nil
}

func (l *fakeLedger) WithdrawOutput(ctx context.Context, request *pb.WithdrawOutputRequest) (*pb.WithdrawOutputResponse, error) {
	if l.withdrawn != nil {
		select {
		case l.withdrawn <- request:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return &pb.WithdrawOutputResponse{}, nil
}

func (l *fakeLedger) ApproveEngine(_ context.Context, request *pb.ApproveEngineRequest) (*pb.Engine, error) {
	approved := &pb.Engine{Id: request.Id, Description: request.Description}
	l.set(func() { l.engines = append(l.engines, approved) })
	return approved, nil
}

type fakeGateway struct {
	*world
	incarnation *identity.Identity
	conns       chan *transport.Conn
}

// gateway starts one, and has the ledger assign it in place of any of that name.
// Each run of a worker needs its own, since the last may have dialled again as it stopped.
func (w *world) gateway(name string) *fakeGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(w.t, err)
	g := &fakeGateway{w, identity.Issue(w.root.Signer, proof.RoleRun, name), make(chan *transport.Conn, 100)}
	config := identity.Issue(w.root.Signer, proof.RoleGateway, name).ServerTLS(w.network.Key)
	go func() {
		_ = transport.Serve(w.t.Context(), listener, config, nil, transport.Protocol{Name: work.Protocol, Limits: work.Limits, Serve: func(_ context.Context, conn *transport.Conn) error {
			g.conns <- conn
			<-conn.Done()
			return nil
		}})
	}()
	incarnation := g.incarnation.Key()
	w.ledger.set(func() {
		w.ledger.gateways = slices.DeleteFunc(w.ledger.gateways, func(g *pb.Gateway) bool { return g.Name == name })
		w.ledger.gateways = append(w.ledger.gateways, &pb.Gateway{Name: name, LinkAddress: listener.Addr().String(), Run: incarnation[:]})
	})
	return g
}

// A session is the gateway's end of one link.
type session struct {
	*fakeGateway
	conn   *transport.Conn
	frames chan message
	last   work.TaskID
	book   ticket.Book
	offset ticket.Amount
}

// A message of kind 0 is the end of the link.
type message struct {
	transport.Frame
	payload []byte
}

const (
	prize ticket.Amount = 1 << 30
	draw  ticket.Round  = 900
)

// accept waits for the worker to dial, and for its Hello.
func (g *fakeGateway) accept() *session {
	s := &session{fakeGateway: g, conn: receive(g.t, g.conns), frames: make(chan message, 10_000)}
	go func() {
		defer close(s.frames)
		defer s.conn.Close() // A worker that has drained waits for this.
		for {
			frame, err := s.conn.Next()
			if err != nil {
				return
			}
			frame.Head = slices.Clone(frame.Head)
			payload, _ := s.conn.Payload()
			s.frames <- message{frame, payload}
		}
	}()
	var hello work.Hello
	s.expect(work.KindHello, &hello)
	require.Equal(g.t, g.build.ID, hello.Engine)
	require.Positive(g.t, hello.Cores)
	s.newBook(draw)
	return s
}

func (g *fakeGateway) welcome() *session {
	s := g.accept()
	s.send(work.KindWelcome, &work.Welcome{Incarnation: *g.incarnation.Certificate})
	require.Positive(g.t, s.heartbeat().Credit)
	return s
}

func (s *session) newBook(draw ticket.Round) {
	fresh := identity.New().Key()
	s.book, s.offset = ticket.Book{ID: ticket.BookID(fresh[:]), Gateway: s.incarnation.Key(), Prize: prize, Draw: draw}, 0
	s.root.Sign(s.network.Key, &s.book)
}

func (s *session) send(kind transport.Kind, head canon.Value, payload ...[]byte) {
	require.NoError(s.t, s.conn.Send(kind, head, payload...))
}

// expect reads the next frame, past any heartbeats if it is not waiting for one.
func (s *session) expect(kind transport.Kind, head canon.Value) []byte {
	s.t.Helper()
	m := receive(s.t, s.frames)
	for m.Kind == work.KindHeartbeat && kind != work.KindHeartbeat {
		m = receive(s.t, s.frames)
	}
	require.Equal(s.t, kind, m.Kind, "%q", m.Head)
	if head != nil {
		require.NoError(s.t, m.Decode(head))
	}
	return m.payload
}

func (s *session) heartbeat() (load work.Load) {
	s.t.Helper()
	s.expect(work.KindHeartbeat, &load)
	return load
}

// awaitLoad reads heartbeats up to the one with this load.
func (s *session) awaitLoad(want work.Load) {
	s.t.Helper()
	for deadline := time.Now().Add(testTimeout); s.heartbeat() != want; {
		require.True(s.t, time.Now().Before(deadline))
	}
}

func (s *session) result() (result work.Result, output []byte) {
	s.t.Helper()
	output = s.expect(work.KindResult, &result)
	return result, output
}

func (s *session) declined(cause work.Cause, detail string) (decline work.Decline) {
	s.t.Helper()
	s.expect(work.KindDecline, &decline)
	require.Equal(s.t, cause, decline.Cause, decline.Detail)
	require.Contains(s.t, decline.Detail, detail)
	return decline
}
