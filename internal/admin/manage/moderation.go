package manage

import (
	"context"
	"slices"
	"strings"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// A Moderation is a suspension or a resumption. Only staff see it.
type Moderation struct {
	Time   time.Time `json:"time"`
	Action string    `json:"action" enum:"suspend,resume"`
	By     string    `json:"by" doc:"The name of the token that gave the reason. Without a reason, or from a command, it is that of the admin's key."`
	Reason string    `json:"reason"`
}

// Moderations are a channel's last ten, newest first.
type Moderations struct {
	Moderations []Moderation `json:"moderations"`
	// Suspended says that the channel itself is, whatever its account is.
	Suspended bool `json:"-"`
}

// Moderate suspends or resumes a channel. The ledger keeps the moderator's name only with a reason, since that needs version 8.
func (c Client) Moderate(ctx context.Context, channel string, suspended bool, moderator, reason string) (Channel, error) {
	request := &pb.UpdateChannelRequest{Name: channel, Suspended: &suspended}
	if reason = strings.TrimSpace(reason); reason != "" {
		request.Moderation = &pb.Moderation{By: moderator, Reason: reason}
	}
	if err := money.CheckModeration(request.Moderation); err != nil { // The cell does not.
		return Channel{}, err
	}
	return c.ChangeChannel(ctx, request)
}

// Moderations needs the admin's key.
func (c Client) Moderations(ctx context.Context, channel string) (Moderations, error) {
	result := Moderations{Moderations: []Moderation{}}
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Name: channel})
	if err != nil {
		return result, err
	}
	result.Suspended = listed.Channels[0].Suspended
	for _, m := range slices.Backward(listed.Channels[0].Moderations) {
		action := "resume"
		if m.Suspended {
			action = "suspend"
		}
		result.Moderations = append(result.Moderations, Moderation{time.UnixMilli(m.UnixMs).UTC(), action, m.By, m.Reason})
	}
	return result, nil
}
