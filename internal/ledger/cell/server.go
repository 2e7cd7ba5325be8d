package cell

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/version"
)

const poll = 20 * time.Millisecond

// A Node replicates the machine, as raft.Node does.
type Node interface {
	Propose(g raft.GroupID, cmd []byte, done func(result any, err error))
	ReadIndex(g raft.GroupID, done func(err error))
	Status(g raft.GroupID) raft.Status
}

// Config is what a Server needs of its node.
type Config struct {
	Node    Node
	Machine *Machine
	// Date returns the Unix ms for a command.
	Date func() int64
	// Report calls the money group, and tries again until its context ends.
	Report func(context.Context, *pb.ReportCellRequest) (*pb.ReportCellResponse, error)
	// Control is playlink.Server.Control.
	Control func(channel string, control playlist.ChannelControl) (applied bool)
	// Enforced is playlink.Server.Enforced, and HeldOrders its CellOrders.
	Enforced   func(channel string) (control playlist.ChannelControl, isStale bool)
	HeldOrders func() map[string][]playlist.CellOrder
	// Catalog returns this node's replica of the money group, or its mirror, however far behind that is.
	Catalog func() *money.Machine
	// CatalogHas reports whether that has every change up to a version of a Sync, in that life.
	CatalogHas func(life int64, version uint64) bool
	// Live is playlink.Server.Live. HasLeft reports whether a channel that was the cell's is no more.
	Live    func() ([]string, error)
	HasLeft func(channel string) bool
}

// A Server is a cell on one node. Its calls fail with a *raft.NotLeaderError unless the node leads Group.
type Server struct {
	Config
	// silence is nil unless the money group has failed this leader's last report.
	silence atomic.Pointer[silence]
	// turn guards the rest. It is held while Leasing is committed, so that a lease never passes the command that ends them.
	turn   chan struct{}
	leases Leases
	// mayHaveStopped says that a command to stop leasing may yet be committed.
	mayHaveStopped bool
}

// NewServer returns one that the caller must Run.
func NewServer(cfg Config) *Server { return &Server{Config: cfg, turn: make(chan struct{}, 1)} }

// Leading reports whether this node leads the cell.
func (s *Server) Leading() bool { return s.Node.Status(Group).Leading }

// ReadIndex returns once the machine holds all that was committed before the call.
func (s *Server) ReadIndex(ctx context.Context) error {
	done := make(chan error, 1)
	s.Node.ReadIndex(Group, func(err error) { done <- err })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Server) propose(ctx context.Context, cmd *cellv1.Command) (proto.Message, error) {
	cmd.UnixMs = s.Date()
	done := make(chan Result, 1)
	s.Node.Propose(Group, Encode(cmd), func(result any, err error) {
		if err != nil {
			done <- Result{Err: err}
		} else {
			done <- result.(Result)
		}
	})
	select {
	case result := <-done:
		return result.Reply, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ProposeStandby commits a command of the standby money's, and returns what its Apply did.
func (s *Server) ProposeStandby(ctx context.Context, command []byte) (proto.Message, error) {
	return s.propose(ctx, &cellv1.Command{Change: &cellv1.Command_Standby{Standby: command}})
}

// withLeases runs f alone, on a leader.
func (s *Server) withLeases(ctx context.Context, f func() error) error {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	status := s.Node.Status(Group)
	if !status.Leading {
		return &raft.NotLeaderError{Leader: status.Leader}
	}
	s.leases.Lead(time.Now(), status.Term, s.Machine.Life(), s.Machine.Leasing())
	return f()
}

// Read answers a gateway, after ReadIndex. It leaves the request's verdicts and disputes to the caller.
func (s *Server) Read(ctx context.Context, r *pb.ReadCellRequest) (news *pb.ReadCellResponse, err error) {
	err = s.withLeases(ctx, func() error {
		if r.WantsLease && s.Machine.Life() != 0 && (s.mayHaveStopped || !s.Machine.Leasing()) {
			if _, err := s.propose(ctx, &cellv1.Command{Change: &cellv1.Command_Leasing{Leasing: true}}); err != nil {
				return err
			}
			s.mayHaveStopped = false
		}
		news = s.Machine.News(r.LifeUnixMs, r.Version)
		news.Leased = news.Leased && r.WantsLease && s.Machine.Leasing()
		s.leases.Note(time.Now(), r, news.Leased)
		return nil
	})
	if err == nil {
		s.addChannels(r, news)
	}
	return news, err
}

// addChannels answers what a gateway asks about single channels.
func (s *Server) addChannels(r *pb.ReadCellRequest, news *pb.ReadCellResponse) {
	if len(r.Channels)+len(r.ImportedKeyHashes) > 0 && s.CatalogHas(r.LifeUnixMs, r.LackedVersion) {
		news.Channels = s.Catalog().UnchangedChannels(r)
	}
	if r.WantsLive {
		news.Live, _ = s.Live() // The gateway still has those of the last answer, and soon asks again.
	}
	for _, name := range r.MayHaveLeft {
		if s.HasLeft(name) {
			news.Left = append(news.Left, name)
		}
	}
}

// stopLeasing spares the next leader the wait for leases that this one never gave.
func (s *Server) stopLeasing(ctx context.Context) error {
	return s.withLeases(ctx, func() (err error) {
		if s.Machine.Leasing() && !s.leases.AnyBelow(time.Now(), math.MaxUint64, noClosing) {
			s.mayHaveStopped = true
			_, err = s.propose(ctx, &cellv1.Command{Change: &cellv1.Command_Leasing{Leasing: false}})
		}
		return err
	})
}

// Ban takes a verdict whose signatures the caller has checked, with the conviction that it would make.
func (s *Server) Ban(ctx context.Context, c *pb.Conviction, verdict *pb.ConvictRequest) error {
	_, err := s.propose(ctx, &cellv1.Command{Change: &cellv1.Command_Ban{Ban: &cellv1.Ban{Conviction: essentials(c), Verdict: verdict}}})
	return err
}

// essentials returns what a gateway needs of a conviction.
func essentials(c *pb.Conviction) *pb.Conviction {
	return &pb.Conviction{Id: c.Id, Worker: c.Worker, Receipt: c.Receipt}
}

// RaiseFloor returns once no gateway has a lease on a copy below the request's version, or none that covers its channels. It must follow ReadIndex.
func (s *Server) RaiseFloor(ctx context.Context, r *pb.RaiseFloorRequest) error {
	if r.AwaitsOrders && r.LifeUnixMs == 0 {
		return money.Refuse(money.Invalid, "a wait for the cell's orders needs the money group's life, since the cell reports them again after a restore")
	}
	floor := &cellv1.Floor{LifeUnixMs: r.LifeUnixMs, Version: r.Version, Revoked: r.Revoked, OnlyChannels: r.OnlyChannels}
	if r.LifeUnixMs != s.Machine.Life() { // The money group may have confirmed changes before it knew of the cell.
		floor.Version, floor.OnlyChannels = max(floor.Version, r.ConvictionsVersion), nil
	}
	for _, c := range r.Convictions {
		floor.Bans = append(floor.Bans, &cellv1.Ban{Conviction: essentials(c), MoneyVersion: max(r.ConvictionsVersion, 1)})
	}
	if !s.Machine.hasFloor(floor) {
		cmd := &cellv1.Command{Version: s.Catalog().ActiveVersion(), Change: &cellv1.Command_Floor{Floor: floor}}
		if len(floor.OnlyChannels) > 0 {
			cmd.Version = max(cmd.Version, version.V9)
		}
		if _, err := s.propose(ctx, cmd); err != nil {
			return err
		}
	}
	closing := s.Machine.closingOf(floor)
	for {
		var leased bool
		err := s.withLeases(ctx, func() error { leased = s.leases.AnyBelow(time.Now(), r.Version, closing); return nil })
		if report, _ := s.Machine.Report(); err != nil || !leased && (!r.AwaitsOrders || len(report.GetOrders()) == 0) {
			return err
		}
		if !pace.Sleep(ctx, poll) {
			return ctx.Err()
		}
	}
}
