package manage

import (
	"context"
	"errors"
	"math"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/thumbnail"
)

// The calls in this file go to the recorders, which take only an admin's key.

// A Recording is one, or a clip, as users see it.
type Recording struct {
	library.Summary
	Playlist  string `json:"playlist_url,omitempty"`
	Watch     string `json:"watch_url,omitempty"`
	Thumbnail string `json:"thumbnail_url,omitempty"`
	MP4       string `json:"mp4_url,omitempty" doc:"Only a clip has it."`

	gateways addresses
}

func describeRecording(s library.Summary, gateways addresses) Recording {
	r, folder := Recording{Summary: s, gateways: gateways}, gateways.viewers+"/vod/"+s.ID+"/"
	if gateways.viewers == "" {
		return r
	}
	r.Playlist, r.Thumbnail, r.Watch = folder+library.IndexFile, folder+thumbnail.File, gateways.viewers+"/watch/"+s.ID
	if recording.IsClip(s.ID) && !s.MP4Withdrawn {
		r.MP4 = folder + library.MP4File
	}
	return r
}

// Recordings is one page of them.
type Recordings struct {
	Recordings []Recording `json:"recordings"`
	PageEnd
}

// A PageEnd follows a page of recordings or clips.
type PageEnd struct {
	Unreadable int    `json:"unreadable,omitempty" doc:"How many this page leaves out, because the store has archived them or they are damaged."`
	Next       string `json:"next,omitempty" doc:"The after of the next page, if there is one."`
}

func inStore(c *pb.Channel) recording.Channel {
	return recording.Channel{Account: c.Account, Name: c.Name, CreationID: c.CreationId}
}

// Recordings lists a channel's, newest first. If an account is named, another's channel is not found.
func (c Client) Recordings(ctx context.Context, account, channel string, page Page) (Recordings, error) {
	return c.listRecordings(ctx, account, channel, page, false)
}

func (c Client) listRecordings(ctx context.Context, account, channel string, page Page, clips bool) (Recordings, error) {
	result := Recordings{Recordings: []Recording{}}
	if of, _, _ := recording.ParseID(page.After); page.After != "" && (of != channel || recording.IsClip(page.After) != clips) {
		return result, refuse(connect.CodeInvalidArgument, "after must be an ID from this list, such as the next of the page before")
	}
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: account, Name: channel})
	if err != nil || !money.WasEverRecorded(listed.Channels[0].Settings) {
		return result, err
	}
	request := library.ListRequest{Channel: inStore(listed.Channels[0]), Adopted: listed.Channels[0].AdoptedCreations, After: page.After, Limit: math.MaxInt32, Clips: clips, WithUnreadable: true}
	if page.Limit > 0 {
		request.Limit = int(page.Limit) + 1 // One more shows whether there is another page.
	}
	summaries, err := c.Recorded.List(ctx, request)
	gateways := c.addressesOf(ctx, listed)
	for _, s := range summaries {
		switch shown := len(result.Recordings); {
		case shown > 0 && shown == int(page.Limit):
			result.Next = result.Recordings[shown-1].ID
		case s.Unreadable():
			result.Unreadable++
		default:
			result.Recordings = append(result.Recordings, describeRecording(s, gateways))
		}
	}
	return result, err
}

// Recording describes one, and says how to ask the recorders for it. If an account is named, another's is not found.
func (c Client) Recording(ctx context.Context, account, id string) (Recording, library.Recording, error) {
	name := library.Recording{ID: id}
	described, err := c.findRecording(ctx, account, &name)
	if errors.Is(err, recording.ErrNotFound) || connect.CodeOf(err) == connect.CodeNotFound {
		err = errNoRecording(id)
	}
	return described, name, err
}

// findRecording fills in the name's channel.
func (c Client) findRecording(ctx context.Context, account string, name *library.Recording) (Recording, error) {
	channel, _, ok := recording.ParseID(name.ID)
	if !ok {
		return Recording{}, recording.ErrNotFound
	}
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: account, Name: channel})
	if err != nil {
		return Recording{}, err
	}
	if !money.WasEverRecorded(listed.Channels[0].Settings) {
		return Recording{}, recording.ErrNotFound
	}
	name.Channel, name.Adopted = inStore(listed.Channels[0]), listed.Channels[0].AdoptedCreations
	summary, err := c.Recorded.Describe(ctx, *name)
	return describeRecording(summary, c.addressesOf(ctx, listed)), err
}

// DeleteRecording deletes one for good. If it is live, the broadcast goes on in a new one.
// A repeat finds no such recording only once the store has erased it.
func (c Client) DeleteRecording(ctx context.Context, account, id string) (library.Deletion, error) {
	_, name, unseen := c.Recording(ctx, account, id)
	if name.Channel.Name == "" || errors.Is(unseen, library.ErrUnavailable) {
		return library.Deletion{}, unseen
	}
	deletion, err := c.Recorded.Delete(ctx, name)
	wasGone := connect.CodeOf(unseen) == connect.CodeNotFound && err == nil && !deletion.Erasing
	if wasGone || errors.Is(err, recording.ErrNotFound) {
		err = errNoRecording(id)
	}
	return deletion, err
}

func errNoRecording(id string) error {
	return refuse(connect.CodeNotFound, "there is no recording %.100q", id)
}

// Storage sums up an account's recordings.
func (c Client) Storage(ctx context.Context, account string) (library.Storage, error) {
	if _, err := c.GetAccount(ctx, &pb.GetAccountRequest{Account: account}); err != nil {
		return library.Storage{}, err
	}
	return c.Recorded.Storage(ctx, account)
}
