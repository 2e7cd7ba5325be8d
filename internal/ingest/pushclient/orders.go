package pushclient

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/reportlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file has a publisher's requests other than segments.

// reportHedge allows for a gateway on another continent.
const reportHedge = 400 * time.Millisecond

// Start begins a broadcast, which fences the channel's last one. It has no preview, so its first segment may yet be refused.
func (s *Sender) Start(ctx context.Context) (playview.Broadcast, error) {
	var start ingest.Start
	rand.Read(start.Nonce[:])
	return s.StartWith(ctx, start)
}

// StartWith is Start for a sender that says who it is, and what it begins with.
func (s *Sender) StartWith(ctx context.Context, start ingest.Start) (playview.Broadcast, error) {
	order := push.StartOrder{Channel: s.channel, Nonce: start.Nonce}
	s.cfg.Signer.Sign(s.cfg.Network, &order)
	asked := push.Start{Nonce: order.Nonce[:], Signature: order.Signature[:], Follows: start.Follows, NoKeyframe: errors.Is(start.Flaw, ingest.ErrNoKeyframe), Gone: start.Gone}
	asked.Reason, asked.Replaces, asked.Backup, asked.Ends = uint8(start.Switch.Reason), start.Switch.Replaces, start.Switch.Backup, start.ControlEnds
	if !start.Came.At.IsZero() {
		asked.AgeMs = uint32(min(time.Since(start.Came.At).Milliseconds(), math.MaxUint32))
	}
	var media []byte
	// A failover spares nobody by a preview, and its segment has no time to cross the uplink twice.
	if c := start.First; c != nil && start.Switch.Reason != playlist.Failover {
		media, asked.Preview = c.Data, previewOf(c.Header, c.Data, c.End())
	}
	body, _ := json.Marshal(asked)
	got, err := s.call(ctx, &request{path: push.PathStart, body: append(body, media...), authorization: s.bearer})
	if err != nil {
		return playview.Broadcast{}, err
	}
	return playview.Broadcast{Number: got.broadcast.Number, Next: got.broadcast.Next}, nil
}

// End closes the playlist after the positions before next.
func (s *Sender) End(ctx context.Context, broadcast uint64, next proof.Position) error {
	order := push.EndOrder{Channel: s.channel, Broadcast: push.Broadcast{Number: broadcast, Next: next}}
	s.cfg.Signer.Sign(s.cfg.Network, &order)
	body, _ := json.Marshal(push.End{Broadcast: order.Broadcast, Signature: order.Signature[:]})
	_, err := s.call(ctx, &request{path: push.PathEnd, body: body, authorization: s.bearer})
	return err
}

// Preview asks for the refusal that a segment with this header and first chunk would get. end is nil unless the chunk is all of it.
func (s *Sender) Preview(ctx context.Context, header *proof.Header, first []byte, end *proof.Source) error {
	body, _ := json.Marshal(previewOf(header, first, end))
	_, err := s.call(ctx, &request{path: push.PathPreview, body: append(body, first...), question: true, authorization: s.bearer})
	return err
}

func previewOf(header *proof.Header, first []byte, end *proof.Source) *push.Preview {
	preview := &push.Preview{Header: canon.Marshal(header), Bytes: uint32(len(first))}
	if end != nil {
		preview.Frames, preview.Ms = end.Frames, end.DurationMs
	}
	return preview
}

// TracksOnAir says which tracks the channel's viewers are playing. It finds none if no gateway answers in time.
func (s *Sender) TracksOnAir(ctx context.Context) (video, audio bool) {
	got, err := s.call(ctx, &request{path: push.PathTracks, question: true, authorization: s.bearer})
	var tracks push.Tracks
	if err != nil || json.Unmarshal(got.answer, &tracks) != nil {
		return false, false
	}
	return tracks.Video, tracks.Audio
}

// ReportClient returns the way for the publisher's signed reports of its encoders.
func (s *Sender) ReportClient() *reportlink.Client {
	var urls []string
	for _, base := range s.cfg.Gateways {
		urls = append(urls, strings.TrimSuffix(base, "/")+push.PathEncoders)
	}
	authorize := func(header http.Header, body []byte) {
		order := push.ReportOrder{Channel: s.channel, Body: proof.Sum(body)}
		s.cfg.Signer.Sign(s.cfg.Network, &order)
		header["Authorization"] = s.bearer
		header.Set(push.HeaderSignature, base64.StdEncoding.EncodeToString(order.Signature[:]))
	}
	return &reportlink.Client{HTTP: s.cfg.Client, URLs: func() []string { return urls }, Hedge: reportHedge, Authorize: authorize}
}
