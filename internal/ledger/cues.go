package ledger

import (
	"context"
	"errors"
	"strings"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	playlistv1 "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxMetadataBytes = 1024
	// The segment after a break's first has begun before that is listed, so no break can be shorter than two.
	minBreakMs, maxBreakMs = 4000, 3_600_000
)

func (s *service) PostCue(ctx context.Context, r *pb.PostCueRequest) (*pb.PostCueResponse, error) {
	if s.isOwnCell() {
		return s.postCueFromMoneyGroup(ctx, r)
	}
	listed, err := optimistic(ctx, s, func() (*pb.ListChannelsResponse, error) {
		if err := money.CheckName("channel", r.Channel); err != nil {
			return nil, err
		}
		return s.machine.Channels(callerOf(ctx), &pb.ListChannelsRequest{Name: r.Channel})
	})
	if err != nil {
		return nil, err
	}
	channel := listed.Channels[0]
	cue, err := cueOf(r)
	switch {
	case err != nil:
		return nil, err
	case len(channel.Delegation) == 0:
		return nil, money.Refuse(money.Unmet, "channel %q takes only what its publisher has signed; have its encoder send ID3 or SCTE-35", r.Channel)
	case channel.Cell != 0:
		reply, err := s.leader.InCell(channel.Cell).CellNodes().PostCue(ctx, r)
		return reply, relayed(err)
	}
	return s.post(ctx, channel, r.Id, cue)
}

// postCueFromMoneyGroup takes a post whose caller and channel that group has checked.
func (s *service) postCueFromMoneyGroup(ctx context.Context, r *pb.PostCueRequest) (*pb.PostCueResponse, error) {
	listed, err := s.machine.Channels(&moneyv1.Caller{Admin: true}, &pb.ListChannelsRequest{Name: r.Channel})
	if err != nil {
		return nil, money.Refuse(money.Unmet, "%v", playview.ErrOffAir) // It is only moments old.
	}
	cue, err := cueOf(r)
	if err != nil {
		return nil, err
	}
	return s.post(ctx, listed.Channels[0], r.Id, cue)
}

func (s *service) post(ctx context.Context, channel *pb.Channel, id uint64, cue proof.Cue) (*pb.PostCueResponse, error) {
	err := s.playlists.Post(ctx, channel.Name, &playlistv1.Post{Id: id, Cue: playview.CueProto(cue), CreationId: channel.CreationId})
	if refusal, refused := errors.AsType[playview.Refusal](err); refusal == playview.ErrTooManyPosts {
		return nil, money.Refuse(money.Full, "%v", refusal)
	} else if refused {
		return nil, money.Refuse(money.Unmet, "%v", refusal)
	}
	return &pb.PostCueResponse{}, err
}

func cueOf(r *pb.PostCueRequest) (none proof.Cue, _ error) {
	_, isBreak := r.Cue.(*pb.PostCueRequest_AdBreakMs)
	switch text, ms := r.GetMetadata(), r.GetAdBreakMs(); {
	case r.Id == 0:
		return none, money.Refuse(money.Invalid, "a post needs an id")
	case isBreak && (ms < minBreakMs || ms > maxBreakMs):
		return none, money.Refuse(money.Invalid, "an ad break must last from %d to %d seconds", minBreakMs/1000, maxBreakMs/1000)
	case isBreak:
		return cues.BreakStart(uint32(r.Id), ms), nil
	case text == "" || len(text) > maxMetadataBytes:
		return none, money.Refuse(money.Invalid, "the metadata has %d bytes; it must have from 1 to %d", len(text), maxMetadataBytes)
	case strings.ContainsRune(text, 0):
		return none, money.Refuse(money.Invalid, "the metadata has a NUL character, which would end the text of its ID3 tag")
	default:
		return proof.Cue{Kind: proof.Metadata, Data: cues.TextTag("", text)}, nil
	}
}
