package sim

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/ingesttest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// This file has the senders. Each makes pieces of two seconds, in real time, and no two frames in a run are alike.

const (
	pieceLength    = 2 * time.Second
	framesPerPiece = 4
	frameTime      = pieceLength / framesPerPiece

	uploadersPatience = time.Second
)

type senderKind string

const (
	publisher senderKind = "a publisher"
	encoder   senderKind = "an encoder at an ingest process"
	// An uploader is like ffmpeg, and reads no answer. A retrying one tries each gateway.
	uploader         senderKind = "an uploader"
	retryingUploader senderKind = "an uploader that retries"
	// An impatient one does so after uploadersPatience too, and tries the channel's own cell second.
	impatientUploader senderKind = "an impatient uploader"
)

// A sender is one connection, or one run of an uploader.
type sender struct {
	*world
	number int
	kind   senderKind
	key    string
	// skew is how far its clock is ahead.
	skew time.Duration

	// The world's lock guards these. It came at began. Its first broadcast has what it made from onAir, and it learnt so at told.
	began, onAir, told time.Time
	stops, isNameless  bool
	frames             []*frame
}

func (s *sender) String() string { return fmt.Sprint("sender ", s.number) }

func (s *sender) uploads() bool { return s.kind != publisher && s.kind != encoder }

// startSender returns at once. done waits until it has stopped.
func (w *world) startSender(kind senderKind) (_ *sender, done func()) {
	return w.startSenderBy(kind, (*sender).drawRoute)
}

func (w *world) startSenderBy(kind senderKind, routeOf func(*sender) route) (_ *sender, done func()) {
	s := &sender{world: w, kind: kind, key: read(w, &w.key), began: time.Now(), skew: pick(w, 0, 0, 10*time.Minute, -10*time.Minute)}
	w.with(func() { s.number, w.oracle.senders = len(w.oracle.senders), append(w.oracle.senders, s) })
	w.tell("%s starts: %s, with its clock %s ahead", s, kind, s.skew)
	var running sync.WaitGroup
	if s.uploads() {
		running.Go(func() { s.upload(routeOf(s)) })
	} else {
		running.Go(s.stream)
	}
	return s, running.Wait
}

func (s *sender) stop() {
	s.tell("%s stops", s)
	set(s.world, &s.stops, true)
}

// piece returns one as MPEG-TS, and its frames.
func (s *sender) piece(index int) ([]byte, []mpegts.Frame) {
	times := make([]mpegts.Time, framesPerPiece)
	for k := range times {
		times[k] = mpegts.Time((index*framesPerPiece + k) * 90_000 * 2 / framesPerPiece)
	}
	data := filler.Fill(uint64(s.number+1)<<20+uint64(index), 640, 360, times, 0)
	info, err := mpegts.Scan(data)
	must(err)
	return data, info.Video.Frames()
}

// A route says where an uploader sends its files, and under what id.
type route struct {
	hosts  []*host
	roams  bool
	folder string
	// firstPiece sets its first number and timestamps.
	firstPiece int
}

func (s *sender) drawRoute() route {
	hosts := s.home().gateways
	if len(s.cells) > 1 && !read(s.world, &s.cells[1].isLost) && s.oneIn(2) {
		hosts = s.cells[1-s.home().number].gateways
	}
	first := s.below(len(hosts))
	r := route{hosts: slices.Concat(hosts[first:], hosts[:first]), roams: s.oneIn(4), folder: pick(s.world, "", fmt.Sprintf("@%d/", s.number))}
	if s.kind == impatientUploader && hosts[0].cell != s.home() {
		r.hosts = slices.Insert(r.hosts, 1, s.home().gateways[0])
	}
	return r
}

func (s *sender) upload(r route) {
	set(s.world, &s.isNameless, r.folder == "")
	s.tell("%s sends to %s under %q; to each in turn: %t", s, r.hosts[0].name, r.folder, r.roams)
	for index, first := r.firstPiece, 0; !read(s.world, &s.stops); index++ {
		data, frames := s.piece(index)
		time.Sleep(pieceLength)
		var made []*frame
		for _, f := range frames {
			made = append(made, s.noteFrame(f))
		}
		if r.roams {
			first++
		}
		at := first
		s.tasks.Go(func() {
			for try := 0; !s.try(r.hosts[(at+try)%len(r.hosts)].gateway(), fmt.Sprint(r.folder, index, ".ts"), data, made) && s.kind != uploader && try < 2; try++ {
				time.Sleep(300 * time.Millisecond)
			}
		})
	}
}

// try is put, which an impatient uploader does not wait for.
func (s *sender) try(g *gateway, name string, data []byte, frames []*frame) bool {
	if s.kind != impatientUploader {
		return s.put(g, name, data, frames)
	}
	isFinal := make(chan bool, 1)
	s.tasks.Go(func() { isFinal <- s.put(g, name, data, frames) })
	select {
	case final := <-isFinal:
		return final
	case <-time.After(uploadersPatience):
		return false
	}
}

// put reports whether the answer is final.
func (s *sender) put(g *gateway, name string, data []byte, frames []*frame) bool {
	if g.alive.Err() != nil {
		return false
	}
	s.noteTry(g, frames)
	w, wasCutOff, cutOff := httptest.NewRecorder(), g.isCutOff(), read(s.world, &g.cutOff)
	if !g.serve(g.uploads, w, httptest.NewRequest(http.MethodPut, "/live/"+s.key+"/"+name, bytes.NewReader(data))) {
		return false // A dead gateway's handler may still write.
	}
	s.trace("%s: %s at %s: %d %.90s", s, name, g.name, w.Code, strings.TrimSpace(w.Body.String()))
	isPlaced := w.Code == http.StatusOK || strings.Contains(w.Body.String(), "gap")
	switch isTurnedAway := w.Code == http.StatusConflict || w.Code == http.StatusGone && !strings.Contains(w.Body.String(), "failed before"); {
	case isPlaced:
		s.noteOnAir(frames[0].came)
	case w.Code == http.StatusPaymentRequired:
		s.excuse(frames, "no funds")
	case isTurnedAway && s.hasNamesake(0, s.number):
		s.excuse(frames, "it was taken for an earlier sender's")
	case strings.Contains(w.Body.String(), "was replaced"): // After an outage, its predecessor's files can come first.
		s.excuse(frames, "its predecessor replaced it")
	case w.Code == http.StatusServiceUnavailable && wasCutOff && s.isNewsTo(cutOff):
		s.excuse(frames, "its gateway was cut off, and had missed an order")
	}
	return isPlaced || w.Code != http.StatusServiceUnavailable
}

func (s *sender) stream() {
	connections := pushclient.NewHTTPTransport()
	connections.DialContext, connections.Proxy = pushclient.Watched(transport.DialContext), nil
	s.t.Cleanup(connections.CloseIdleConnections)
	link := &link{sender: s, client: &http.Client{Transport: connections}, routes: map[*cell]*pushclient.Sender{}}
	server, request := ingest.NewServer(link), ingest.Request{StreamKey: s.key, Protocol: ingest.ProtocolRTMP}
	if server.Keeper = link; s.kind == publisher {
		request.Protocol = ingest.ProtocolPipe
	}
	var b *ingest.Broadcast
	err := server.Admit(s.ctx, &request)
	if err == nil {
		b, err = server.Begin(s.ctx, request)
	}
	if err != nil {
		s.tell("%s is refused: %v", s, err)
		return
	}
	for index := 0; !read(s.world, &s.stops) && b.Context().Err() == nil; index++ {
		_, frames := s.piece(index)
		for _, f := range frames {
			if b.Context().Err() == nil {
				s.noteFrame(f)
				b.Feed(func() error { return cmp.Or(b.Add(mpegts.H264, f), b.Advance(false)) })
				time.Sleep(frameTime)
			}
		}
	}
	if cause := context.Cause(b.Context()); cause != nil {
		s.tell("%s is dropped: %v", s, cause)
		s.noteDropped()
	}
	b.Stop(pick(s.world, ingest.ErrFinished, errors.New("the connection broke")))
	s.tasks.Go(func() { _ = b.Finish() }) // It may never have got on air.
}

// A link is the pipeline and the keeper of a publisher or an ingest process.
type link struct {
	ingesttest.Lenient
	*sender
	client *http.Client
	// The world's lock guards it.
	routes map[*cell]*pushclient.Sender
}

// route returns the way to the channel's cell.
func (l *link) route() (route *pushclient.Sender) {
	home := l.home()
	l.with(func() {
		if route = l.routes[home]; route != nil {
			return
		}
		config, targets := pushclient.SenderConfig{Client: l.client, Network: network, Signer: signers.Broadcaster, StreamKey: l.key}, []pushclient.Target(nil)
		for _, h := range home.gateways {
			config.Gateways, targets = append(config.Gateways, h.signedURL), append(targets, pushclient.Target{Base: h.delegatedURL})
		}
		if route = pushclient.NewForwarder(l.client, channelName, targets, nil, nil); l.kind == publisher {
			var err error
			route, err = pushclient.NewSender(config)
			must(err)
		}
		l.routes[home] = route
	})
	return route
}

// ask calls the gateways of the channel's cell until one answers.
func ask[T any](l *link, call func(*gateway) (T, error)) (answer T, err error) {
	err = ingest.ErrUnavailable
	for _, h := range l.home().gateways {
		if g := h.gateway(); errors.Is(err, ingest.ErrUnavailable) && g.hearsSenders() && !g.isPaused() && g.alive.Err() == nil {
			if answer, err = call(g); err == nil {
				l.route().SetKeepTerms(g.KeepTerms(channelName))
			}
		}
	}
	return answer, err
}

func (*link) Authorize(context.Context, ingest.Request) (string, error) { return channelName, nil }

func (*link) FailsOver() {}

func (l *link) Admit(ctx context.Context, s ingest.Start) (uint64, error) {
	return ask(l, func(g *gateway) (uint64, error) { return g.Admit(ctx, s) })
}

func (l *link) Start(ctx context.Context, s ingest.Start) (playview.Broadcast, error) {
	started, err := ask(l, func(g *gateway) (playview.Broadcast, error) { return g.Start(ctx, s) })
	if err == nil {
		l.noteOnAir(time.Now())
	}
	return started, err
}

func (l *link) End(ctx context.Context, channel string, broadcast uint64, next proof.Position) error {
	if l.ctx.Err() != nil {
		return nil //nolint:nilerr // The run is over, and an error would have it try again.
	}
	_, err := ask(l, func(g *gateway) (any, error) { return nil, g.End(ctx, channel, broadcast, next) })
	return err
}

func (l *link) authorization(encoder ingest.Request) string {
	text, err := json.Marshal(encoder)
	must(err)
	return string(text)
}

func (l *link) Submit(ctx context.Context, s ingest.Segment) (ingest.Result, error) {
	if s.Header.Time += uint64(l.skew.Milliseconds()); l.kind == publisher {
		return l.route().Submit(ctx, s)
	}
	return l.route().Forward(ctx, s, l.authorization(s.Encoder))
}

func (l *link) KeepTerms(string) string { return l.route().KeepTerms() }

func (l *link) KeepSource(ctx context.Context, s ingest.KeptSource) error {
	if s.Source.Time += uint64(l.skew.Milliseconds()); l.kind == publisher {
		return l.route().Keep(ctx, s)
	}
	if err := l.route().AwaitKeepTurn(ctx); err != nil {
		return err
	}
	return l.route().ForwardKept(ctx, s, l.authorization(s.Encoder))
}
