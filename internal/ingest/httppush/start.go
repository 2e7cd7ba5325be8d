package httppush

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file starts and ends a publisher's broadcast.

func (s *server) checkOrder(ctx context.Context, channel string, order proof.Statement, signed *proof.Signed, signature []byte) error {
	if copy(signed.Signature[:], signature) == 0 {
		order = nil
	}
	return s.gateway.CheckOrder(ctx, channel, order)
}

// readJSON returns what follows the value.
func readJSON(body io.Reader, into any) (rest io.Reader, err error) {
	decoder := json.NewDecoder(io.LimitReader(body, 1024))
	if err := decoder.Decode(into); err != nil {
		return nil, fmt.Errorf("%w request body: %w", ingest.ErrMalformed, err)
	}
	return io.MultiReader(decoder.Buffered(), body), nil
}

func (s *server) pushStart(w http.ResponseWriter, r *http.Request) {
	progress := s.startProgress(w, r)
	defer progress.stop()
	broadcast, err := s.startSigned(w, r, progress)
	progress.stop()
	if err != nil {
		ingest.Refuse(w, err)
		return
	}
	s.showClock(w)
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(broadcast)
}

func (s *server) startSigned(w http.ResponseWriter, r *http.Request, content *progress) (_ push.Broadcast, err error) {
	came := s.Arrival()
	from, err := s.authorizePush(w, r)
	if err != nil {
		return push.Broadcast{}, err
	}
	request, channel := from.Request, from.Channel
	defer func() { s.showSettings(w, content, from, err) }()
	var body push.Start
	media, err := readJSON(content, &body)
	if err != nil {
		return push.Broadcast{}, err
	}
	order := push.StartOrder{Channel: channel}
	if len(body.Nonce) != len(order.Nonce) {
		return push.Broadcast{}, fmt.Errorf("%w nonce: it must have 16 bytes", ingest.ErrMalformed)
	}
	order.Nonce = [16]byte(body.Nonce)
	defer func() {
		if err != nil && !errors.Is(err, ingest.ErrNeedsWhole) {
			s.Report(channel, err)
		}
	}()
	// The first chunk is read before any refusal, or its sender might never read that.
	first, release, err := s.readPreview(channel, body.Preview, media)
	defer release()
	if err != nil {
		return push.Broadcast{}, err
	}
	if err := s.checkOrder(r.Context(), channel, &order, &order.Signed, body.Signature); err != nil {
		return push.Broadcast{}, err
	}
	if err := s.Limits.AllowStart(channel, time.Now()); err != nil {
		return push.Broadcast{}, err
	}
	if body.NoKeyframe {
		request.Flaw = ingest.ErrNoKeyframe
	}
	if first != nil {
		if err := s.Preview(r.Context(), &request, *first); err != nil {
			return push.Broadcast{}, err
		}
	}
	request.Came, request.Follows, request.Gone = came, body.Follows, body.Gone
	request.Came.At = came.At.Add(-time.Duration(body.AgeMs) * time.Millisecond)
	request.Session = sessionOf(&body)
	why := playlist.Switch{Reason: playlist.Reason(body.Reason), Replaces: body.Replaces, Backup: body.Backup}
	if err := request.RefuseFailback(why.Reason); err != nil {
		return push.Broadcast{}, err
	}
	b, err := s.Pipeline.Start(r.Context(), ingest.Start{Request: request, Channel: channel, Nonce: order.Nonce, Unread: s.Unread(came), Switch: why, ControlEnds: body.Ends})
	if errors.Is(err, playview.ErrStale) {
		err = fmt.Errorf("%w: it has only just woken from a pause, and cannot tell how old the request is", ingest.ErrUnavailable)
	} else if errors.Is(err, playview.ErrReplayed) && len(body.Signature) == 0 {
		err = playview.ErrFenced
	}
	return push.Broadcast{Number: b.Number, Next: b.Next}, err
}

// sessionOf lets the playlist group refuse a start that is repeated after many others, be it by its sender or by whoever overheard it.
func sessionOf(start *push.Start) uint64 {
	if len(start.Signature) > 0 {
		return binary.BigEndian.Uint64(start.Nonce) // Groups have stored these.
	}
	sum := proof.Sum(start.Nonce)
	return binary.BigEndian.Uint64(sum[:])
}

// readPreview returns no chunk if there is no preview. Call release in any case.
func (s *server) readPreview(channel string, p *push.Preview, media io.Reader) (first *segmenter.Chunk, release func(), err error) {
	b := &body{server: s, records: push.Reader{Body: media}, memory: s.Memory.Hold(channel), stream: segment.New(0, 0)}
	if p == nil {
		return nil, b.memory.Release, nil
	}
	first = &segmenter.Chunk{Header: new(proof.Header), Frames: p.Frames, Ms: p.Ms, Last: p.Ms > 0}
	if err := canon.Unmarshal(p.Header, first.Header); err != nil {
		return nil, b.memory.Release, malformed("the header of its preview: %w", err)
	}
	err = b.readMedia(p.Bytes, 0, int(p.Bytes))
	first.Data = b.data
	return first, b.memory.Release, err
}

func (s *server) pushEnd(w http.ResponseWriter, r *http.Request) {
	progress := s.startProgress(w, r)
	defer progress.stop()
	err := s.endSigned(w, r, progress)
	if progress.stop(); err != nil {
		ingest.Refuse(w, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (s *server) endSigned(w http.ResponseWriter, r *http.Request, content *progress) error {
	from, err := s.authorizePush(w, r)
	if err != nil {
		return err
	}
	channel := from.Channel
	var body push.End
	if _, err := readJSON(content, &body); err != nil {
		return err
	}
	if err := s.Limits.Acquire(channel); err != nil {
		return err
	}
	defer s.Limits.Release(channel)
	order := push.EndOrder{Channel: channel, Broadcast: body.Broadcast}
	if err := s.checkOrder(r.Context(), channel, &order, &order.Signed, body.Signature); err != nil {
		return err
	}
	content.submitted(channel, 0)
	// A publisher may not outlast the wait for a standby.
	return s.End(context.WithoutCancel(r.Context()), channel, playview.Broadcast{Number: body.Number, Next: body.Next})
}
