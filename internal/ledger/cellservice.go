package ledger

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file answers CellService. None of it waits for the money group.

// maxVerdictsPerRead bounds the signatures that one read makes the leader verify.
const maxVerdictsPerRead = 32

func (s *service) newCellServer(machine *cell.Machine) *cell.Server {
	return cell.NewServer(cell.Config{
		Node: s.node, Machine: machine, Date: s.playlists.Date, Control: s.playlists.Control, Enforced: s.playlists.Enforced,
		HeldOrders: s.playlists.CellOrders, Catalog: func() *money.Machine { return s.machine }, CatalogHas: s.catalogHas,
		Live: s.playlists.Live, HasLeft: s.isElsewhere,
		Report: func(ctx context.Context, r *pb.ReportCellRequest) (*pb.ReportCellResponse, error) {
			r.CatalogLifeUnixMs = s.catalogLife()
			return s.moneyGroup.Reports.ReportCell(ctx, r)
		},
	})
}

func (s *service) catalogHas(life int64, version uint64) bool {
	if s.isOwnCell() {
		return s.machine.MirrorHas(life, version)
	}
	return s.machine.Stats().Life == life && s.machine.SyncVersion() >= version
}

// cellReadIndex is readIndex for the cell.
func (s *service) cellReadIndex(ctx context.Context) error {
	err := cmp.Or(s.cell.ReadIndex(ctx), s.checkNotLost())
	if peer := peerOf(ctx); err == nil && s.cell.Machine.IsRevoked(peer.Role, peer.Name) {
		return money.ErrRevoked(holderOf(peer))
	}
	return err
}

// errCellIsNew refuses what needs the revoked keys.
var errCellIsNew = money.Refuse(money.Unmet, "the cell has yet to hear from the money group")

func (s *service) ReadCell(ctx context.Context, r *pb.ReadCellRequest) (*pb.ReadCellResponse, error) {
	for _, verdict := range r.Verdicts[:min(len(r.Verdicts), maxVerdictsPerRead)] {
		if _, err := s.FileVerdict(ctx, verdict); err != nil && !client.Refused(coded(err)) {
			return nil, err
		}
	}
	news, err := s.cell.Read(ctx, r)
	if err != nil {
		return nil, err
	}
	if news.Disputes = s.disputeNews(r.Disputes); !s.isOwnCell() {
		s.addSecrets(news.Channels)
	}
	return news, nil
}

func (s *service) FileVerdict(ctx context.Context, r *pb.ConvictRequest) (*pb.FileVerdictResponse, error) {
	var receipt proof.Receipt
	if canon.Unmarshal(r.Receipt, &receipt) == nil && s.cell.Machine.Covers(&pb.Conviction{Id: money.ConvictionID(&receipt), Worker: receipt.Worker[:]}) {
		return &pb.FileVerdictResponse{}, nil
	}
	if len(r.RefereeCertificate) == 0 {
		return nil, money.Refuse(money.Invalid, "the cell passes a verdict on, so it needs the certificate of the referee that signed it")
	}
	conviction, err := s.convictionBy(ctx, r)
	switch {
	case err != nil:
		return nil, err
	case s.cell.Machine.IsRevoked(proof.RoleReferee, conviction.Referee):
		return nil, money.Refuse(money.Denied, "the verdict is by referee %q, which is revoked", conviction.Referee)
	}
	if err := s.cell.Ban(ctx, conviction, r); err != nil {
		return nil, err
	}
	s.giveCellArchivesTime(ctx) // The cell may be lost before it reaches the money group.
	return &pb.FileVerdictResponse{}, nil
}

// StopChannel knows the channel from this node's replica of the money group, or its mirror, however far behind that is.
func (s *service) StopChannel(ctx context.Context, r *pb.UpdateChannelRequest) (*pb.ListChannelsResponse, error) {
	if !client.OnlyStops(r) || r.RequestId == "" {
		return nil, money.Refuse(money.Invalid, "the cell takes only staff's orders to end or suspend a channel, with a request_id")
	}
	if s.cell.Machine.Life() == 0 {
		return nil, errCellIsNew
	}
	caller := callerOf(ctx)
	reply, err := s.machine.Channels(caller, &pb.ListChannelsRequest{Name: r.Name})
	if err != nil {
		return nil, err
	}
	channel := proto.CloneOf(reply.Channels[0])
	if !s.hasChannel(channel) {
		return nil, money.Refuse(money.Unknown, "channel %q is not in cell %d", r.Name, s.network.Cell())
	}
	_, err = s.cell.Stop(ctx, caller.Key, r)
	if err == nil {
		err = s.cellArchives.Await(ctx, &moneyv1.Mark{Count: s.cell.Machine.Mark().Count})
	}
	if err != nil {
		return nil, err
	}
	channel.Suspended, reply.Channels[0] = s.cell.ControlOf(r.Name).IsSuspended(), channel
	if summary, _, err := s.playlists.Describe(r.Name); err == nil {
		reply.Activities[0].Broadcast, reply.Activities[0].OnAir = summary.Broadcast, summary.OnAir
	}
	return reply, nil
}

func (s *service) RaiseFloor(ctx context.Context, r *pb.RaiseFloorRequest) (*pb.RaiseFloorResponse, error) {
	if slices.ContainsFunc(r.Convictions, func(c *pb.Conviction) bool { return len(c.Worker) != len(proof.Key{}) }) {
		return nil, money.Refuse(money.Invalid, "a conviction names no worker")
	}
	if r.LifeUnixMs == 0 {
		return &pb.RaiseFloorResponse{}, s.cell.RaiseFloor(ctx, r)
	}
	err := s.awaitMirror(ctx, r.LifeUnixMs, 0)
	if err == nil {
		err = s.cell.RaiseFloor(ctx, r)
	}
	if err == nil { // A cell's own nodes judge keys by their mirror too.
		err = s.awaitMirror(ctx, r.LifeUnixMs, r.ConvictionsVersion)
	}
	return &pb.RaiseFloorResponse{}, err
}

func (s *service) ListRevokedInCell(context.Context, *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
	if s.cell.Machine.Life() == 0 {
		return nil, errCellIsNew
	}
	return &pb.ListRevokedResponse{Revoked: s.cell.Machine.Revoked()}, nil
}

func (s *service) AwaitCellArchive(ctx context.Context, r *pb.AwaitCellArchiveRequest) (*pb.AwaitArchiveResponse, error) {
	return &pb.AwaitArchiveResponse{}, s.archive.AwaitCell(ctx, r.Count)
}
