package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func (s *service) StartRun(ctx context.Context, r *pb.StartRunRequest) (*pb.StartRunResponse, error) {
	if err := s.refuseOldBuild(ctx); err != nil {
		return nil, err
	}
	if _, err := change[proto.Message](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_StartRun{StartRun: r}}); err != nil {
		return nil, err
	}
	return &pb.StartRunResponse{Certificate: s.certifyRun(peerOf(ctx).Name, r.Run), LifeUnixMs: s.machine.Stats().Life}, nil
}

func (s *service) RenewRun(ctx context.Context, r *pb.RenewRunRequest) (*pb.RenewRunResponse, error) {
	name := peerOf(ctx).Name
	return current(ctx, s, func() (*pb.RenewRunResponse, error) {
		if err := s.machine.CheckRun(name, r.Run); err != nil {
			return nil, err
		}
		return &pb.RenewRunResponse{Certificate: s.certifyRun(name, r.Run)}, nil
	})
}

func (s *service) certifyRun(name string, run []byte) []byte {
	expires := time.UnixMilli(s.playlists.Date()).Add(proof.CertificateLife)
	return s.sign(&proof.Certificate{Role: proof.RoleRun, Key: proof.Key(run), Name: name, Expires: expires.Unix()})
}

func (s *service) Sync(ctx context.Context, r *pb.SyncRequest) (*pb.SyncResponse, error) {
	peer := peerOf(ctx)
	reply, err := current(ctx, s, func() (*pb.SyncResponse, error) {
		if peer.Role == proof.RoleGateway {
			s.noteRead(peer.Name, r)
			s.playlists.HearDate(peer.Name, r.UnixMs)
		}
		return s.machine.Sync(r)
	})
	if err != nil || peer.Role != proof.RoleGateway {
		return reply, err
	}
	s.addSecrets(reply.Channels)
	for i, a := range reply.Accounts {
		reply.Accounts[i] = s.withSecrets(a)
	}
	if r.Version > 0 {
		reply.Convictions = s.heldConvictions(reply.Workers)
	}
	if r.Cell == 0 { // Any other cell has its own disputes.
		reply.Disputes = s.disputeNews(r.Disputes)
	}
	return reply, nil
}

// addSecrets replaces records with the copies that a gateway gets. It takes the network's secret key, which a cell's own nodes lack.
func (s *service) addSecrets(channels []*pb.Channel) {
	for i, c := range channels {
		channels[i] = s.withPassphrase(c)
		openRestreams(s.secret, channels[i])
	}
}

// disputeNews returns nil for a gateway that has not asked.
func (s *service) disputeNews(cursor *pb.DisputeCursor) *pb.DisputeNews {
	if cursor == nil {
		return nil
	}
	news := s.disputes.News(cursor)
	news.SilentNodes = s.node.SilentMembers()
	return news
}

func (s *service) BuyBooks(ctx context.Context, r *pb.BuyBooksRequest) (*pb.BuyBooksResponse, error) {
	reply, err := change[*pb.BuyBooksResponse](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_BuyBooks{BuyBooks: r}})
	if err != nil {
		return nil, err
	}
	return reply, s.signBooks(reply.Sales)
}

func (s *service) signBooks(sales []*pb.BuyBooksResponse_Sale) error {
	for _, sale := range sales {
		if len(sale.Book) == 0 {
			continue
		}
		var book ticket.Book
		if err := canon.Unmarshal(sale.Book, &book); err != nil {
			return err
		}
		sale.Book = s.sign(&book)
	}
	return nil
}

// Lodge commits even when no stub is left, or its speed would tell that none will win.
func (s *service) Lodge(ctx context.Context, r *pb.LodgeRequest) (*pb.LodgeResponse, error) {
	registration := &moneyv1.TicketRegistration{Request: r, Entropy: make([]byte, len(ticket.Seed{}))}
	rand.Read(registration.Entropy)
	cmd := &moneyv1.Command{Change: &moneyv1.Command_Lodge{Lodge: registration}}
	if err := s.permit(ctx, cmd); err != nil {
		return nil, err
	}
	s.machine.DropLosers(r)
	_, err := s.propose(ctx, cmd)
	return &pb.LodgeResponse{}, err
}

func (s *service) Report(ctx context.Context, r *pb.ReportRequest) (*pb.ReportResponse, error) {
	undecided := cmp.Or(r.Undecided, r.Unsettled)
	r.Undecided = 0 // The log does not have it.
	reply, err := change[*pb.ReportResponse](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_Report{Report: r}})
	if err == nil {
		s.voids.note(peerOf(ctx).Name, undecided)
		reply.StandbyHandedOver = s.machine.StandbyHandedOver(s.machine.CellOfRun(peerOf(ctx).Name, r.Run))
	}
	return reply, err
}
