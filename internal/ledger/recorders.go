package ledger

import (
	"context"
	"log/slog"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

func (s *service) Follow(ctx context.Context, r *pb.FollowRequest) (*pb.FollowResponse, error) {
	if err := s.refuseOldBuild(ctx); err != nil {
		return nil, err
	}
	recorder := peerOf(ctx).Name
	if err := s.roster.Hear(recorder, r, s.machine.RecordingStore()); err != nil {
		return nil, err
	}
	reply := &pb.FollowResponse{Node: s.name}
	s.roster.TellPresent(recorder, reply)
	err := s.mayFeed()
	if err != nil && !r.WantsFeed {
		return reply, nil // Its view still counts toward leases. With no clock, it is not asked for the feed.
	} else if err != nil {
		return nil, err
	}
	s.noteStore(ctx, r.Recorder)
	reply.Leading, reply.Clock = s.node.Status(moneyGroup).Leading, uint64(s.playlists.MeanClock())
	reply.Silent, reply.Members = roster.Silent(s.roster.Recorders()), s.members().Members
	if r.WantsFeed {
		reply.Feed, err = s.roster.Feed(recorder, r.Takedowns, s.machine, s.playlists)
	}
	return reply, err
}

// mayFeed lets the feed go on while the money group is silent, since listings do.
func (s *service) mayFeed() error {
	if !s.node.Status(moneyGroup).Serving && s.cellVouches() {
		return s.keepsUp(cell.Group)
	}
	return s.keepsUp(moneyGroup)
}

// keepsUp says why a replica of this group or a later one may be behind. A leader whose archive waits is not, since it goes on listing.
func (s *service) keepsUp(first raft.GroupID) error {
	leads := s.node.Status(first).Leading
	for g := first; int(g) <= s.network.PlaylistGroups; g++ {
		if status := s.node.Status(g); !status.Serving || status.Stalled && !leads {
			return s.groupsServe()
		}
	}
	return nil
}

// noteStore has the money group keep a recorder's. If that fails, the recorder's next call leads here again.
func (s *service) noteStore(ctx context.Context, r *pb.Recorder) {
	if !s.node.Status(moneyGroup).Leading || !s.machine.WouldNoteStore(r.StoreId, r.Store) {
		return
	}
	if s.isOwnCell() {
		s.mirror.store.Store(r)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, roster.CallEvery)
	defer cancel()
	store := &moneyv1.RecordingStore{Id: r.StoreId, Locations: []string{r.Store}}
	if _, err := s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_NoteRecordingStore{NoteRecordingStore: store}}); err != nil {
		slog.Debug("the recorders' store was not noted", "error", err)
	}
}

// trimFeeds drops the forgotten entries that no recorder needs.
func (s *service) trimFeeds() {
	unfetched, ages := recording.Unfetched(s.roster.Recorders()), map[string]time.Duration{}
	mayBeBehind := s.keepsUp(moneyGroup) != nil
	for _, name := range s.playlists.Active() {
		if mayBeBehind || money.WasEverRecorded(s.machine.RecordedChannel(name).GetSettings()) {
			ages[name] = unfetched
		}
	}
	s.playlists.TrimForgotten(func(name string) time.Duration { return ages[name] })
}

func (s *service) ListRecorders(ctx context.Context, _ *pb.ListRecordersRequest) (*pb.ListRecordersResponse, error) {
	s.roster.Forget(func(name string) bool { return s.machine.Revoked(proof.RoleRecorder, name) })
	reply := &pb.ListRecordersResponse{Recorders: s.roster.Recorders()}
	for _, h := range s.machine.AllRevoked() {
		if h.Role == proof.RoleRecorder.String() {
			reply.Revoked = append(reply.Revoked, h.Name)
		}
	}
	if peerOf(ctx).Role == proof.RoleAdmin {
		for _, peer := range s.noted() {
			if peer.Role == proof.RoleRecorder && !s.machine.Revoked(peer.Role, peer.Name) {
				reply.EverSeen = append(reply.EverSeen, peer.Name)
			}
		}
		for _, name := range s.playlists.Active() {
			if money.IsRecorded(s.machine.RecordedChannel(name).GetSettings()) {
				reply.RecordedChannels++
			}
		}
	}
	return reply, nil
}
