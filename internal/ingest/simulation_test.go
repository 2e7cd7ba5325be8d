package ingest_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// This file sends films to the network of simnetwork_test.go while that fails, and checks the playlist and every answer.

var (
	uploadSeeds     = flag.Uint64("upload-seeds", 150, "how many seeds the simulation of uploads plays")
	firstUploadSeed = flag.Uint64("first-upload-seed", 0, "the seed that it begins with")
)

const simFPS = 5

// A simEncoder sends one film, with ways of its own.
type simEncoder struct {
	film  int
	files int
	// folder has its id, if any. Its numbers begin at from, and wrap if wrap is not 0.
	folder     string
	from, wrap int
	length     time.Duration
	streams    bool
	// resets says that each file's timestamps begin anew.
	resets bool
	// It waits so long for an answer, and tries so often. One that roams sends each try to any gateway. Another moves only after a failure.
	patience time.Duration
	tries    int
	roams    bool

	mu      sync.Mutex
	gateway int
}

// A simFile is one file of a film, and all that befell it.
type simFile struct {
	*simEncoder
	index int
	data  []byte
	// made is when its last byte was.
	made    time.Time
	answers []simAnswer
}

type simAnswer struct {
	status int
	text   string
	at     time.Time
	// shown is how many positions viewers could see by then.
	shown int
}

func (f *simFile) String() string { return fmt.Sprintf("film %d file %d", f.film, f.index) }

func (e *simEncoder) frames() int { return int(e.length.Seconds() * simFPS) }

func (e *simEncoder) path(index int) string {
	if e.wrap > 0 {
		index %= e.wrap
	}
	return fmt.Sprintf("/live/%s/%s%d.ts", key, e.folder, e.from+index)
}

type simulation struct {
	*simNetwork
	dice
	requests sync.WaitGroup
	files    []*simFile
	// faultKinds are drawn from, each as often as it is named.
	faultKinds []faultKind
	// unordered says that files are listed as they come, so that neither their order nor their gaps are promised.
	unordered bool
}

func (s *simulation) newEncoder(film int) *simEncoder {
	e := &simEncoder{
		film: film, files: 8 + s.IntN(14), length: among[time.Duration](s.dice, 1, 2, 2, 2, 3) * time.Second, streams: s.oneIn(4), gateway: s.IntN(simGateways),
		patience: among[time.Duration](s.dice, 1500, 2500, 15000, 15000) * time.Millisecond, tries: among(s.dice, 1, 2, 2, 3), roams: s.oneIn(4),
	}
	if s.oneIn(3) {
		e.folder = fmt.Sprintf("@%d/", film)
	}
	if s.oneIn(5) {
		e.wrap = 10
	} else if s.oneIn(4) && (film == 0 || e.folder != "") {
		e.from = 100
	}
	return e
}

func among[T any](d dice, all ...T) T { return all[d.IntN(len(all))] }

// send makes an encoder's files in real time, and waits for no answer.
func (s *simulation) send(e *simEncoder) {
	for index := range e.files {
		times := make([]mpegts.Time, e.frames())
		for k := range times {
			times[k] = mpegts.Time((e.film*1000*simFPS + index*len(times) + k) * 90_000 / simFPS)
			if e.resets {
				times[k] = mpegts.Time(k * 90_000 / simFPS)
			}
		}
		f := &simFile{simEncoder: e, index: index, made: time.Now().Add(e.length), data: filler.Fill(uint64(e.film<<20+index), 640, 360, times, 0)}
		if s.files = append(s.files, f); e.resets {
			s.resetFilm.add(s.t, f)
		}
		own := dice{rand.New(rand.NewPCG(s.Uint64(), 0))}
		s.requests.Go(func() { s.deliver(f, own) })
		time.Sleep(e.length)
	}
}

// deliver sends a file until it is answered for good. Now and then a connection breaks, or an answer is lost.
func (s *simulation) deliver(f *simFile, own dice) {
	if !f.streams {
		time.Sleep(f.length + time.Duration(own.IntN(40))*time.Millisecond)
	}
	for try := range f.tries {
		f.mu.Lock()
		gateway := f.gateway
		f.mu.Unlock()
		if f.roams {
			gateway = own.IntN(simGateways)
		}
		patience := f.patience
		if own.oneIn(12) {
			patience = time.Duration(own.IntN(400)) * time.Millisecond
		}
		body := io.Reader(bytes.NewReader(f.data))
		if try == 0 && f.streams {
			body, patience = &pacedReader{f.data, len(f.data)/10 + 1, f.length / 10, time.Now()}, patience+f.length
		}
		answered := make(chan int, 1)
		s.requests.Go(func() { answered <- s.put(f, gateway, body) })
		select {
		case status := <-answered:
			if status != 0 && status != http.StatusServiceUnavailable {
				return
			}
		case <-time.After(patience):
		}
		f.mu.Lock()
		if f.gateway == gateway && !own.oneIn(4) {
			f.gateway = (gateway + 1) % simGateways
		}
		f.mu.Unlock()
		time.Sleep(time.Duration(own.IntN(200)) * time.Millisecond)
	}
}

// put returns 0 if no answer came. Every answer is kept, even one that its sender no longer waits for.
func (s *simulation) put(f *simFile, gateway int, body io.Reader) int {
	g, w := s.gateway(gateway), httptest.NewRecorder()
	s.log("%s goes to g%d", f, gateway)
	s.expectFile(g, f)
	if !g.serve(g.uploads, w, httptest.NewRequest(http.MethodPut, f.path(f.index), body)) {
		return 0
	}
	s.log("%s gets %d from g%d: %.90s", f, w.Code, gateway, strings.TrimSpace(w.Body.String()))
	s.mu.Lock()
	defer s.mu.Unlock()
	f.answers = append(f.answers, simAnswer{w.Code, w.Body.String(), time.Now(), len(s.shown)})
	return w.Code
}

// A pacedReader has another piece of its data after each pause, whether or not it is read.
type pacedReader struct {
	data  []byte
	piece int
	pause time.Duration
	due   time.Time
}

func (r *pacedReader) Read(p []byte) (int, error) {
	if len(r.data) == 0 {
		return 0, io.EOF
	}
	whole := min(r.piece, len(r.data))
	n := copy(p, r.data[:whole])
	r.due = r.due.Add(r.pause * time.Duration(n) / time.Duration(whole))
	time.Sleep(time.Until(r.due))
	r.data = r.data[n:]
	return n, nil
}

// misbehave makes faults, which may overlap, until ctx ends.
func (s *simulation) misbehave(ctx context.Context, own dice) {
	for len(s.faultKinds) > 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(500+own.IntN(14_000)) * time.Millisecond):
		}
		lasting := among[time.Duration](own, 300, 900, 1500, 3000, 5000, 9000) * time.Millisecond
		kind, gateway := among(own, s.faultKinds...), own.IntN(simGateways)
		if own.oneIn(2) {
			gateway = s.owner(gateway)
		}
		s.requests.Go(func() { s.inflict(kind, gateway, lasting) })
	}
}

func (s *simulation) play(send func(*simulation)) {
	ctx, stop := context.WithCancel(context.Background())
	own := dice{rand.New(rand.NewPCG(s.Uint64(), 0))}
	s.requests.Go(func() { s.misbehave(ctx, own) })
	send(s)
	stop()
	s.requests.Wait()
	time.Sleep(2 * deadlines.Gap)
	s.close()
}

func (s *simulation) sendFilms() {
	s.send(s.newEncoder(0))
	if s.oneIn(2) { // The encoder is started again, once its last files are too old to be retried.
		time.Sleep(time.Duration(25+s.IntN(50)) * time.Second)
		s.send(s.newEncoder(1))
	}
}

// check returns each promise that was broken.
func (s *simulation) check() (broken []string) {
	fail := func(format string, a ...any) { broken = append(broken, fmt.Sprintf(format, a...)) }
	for _, f := range s.files {
		if s.checkAnswers(f, fail); !s.unordered {
			s.checkPositions(f, fail)
		}
	}
	if !s.unordered {
		s.checkOrder(fail)
		s.checkLosses(fail)
	}
	return append(broken, s.late...)
}

func (s *simulation) checkOrder(fail func(string, ...any)) {
	last := int64(-1)
	for position, shown := range s.shown {
		if len(shown.frames) > 0 && shown.frames[0] <= last {
			fail("position %d is out of order, or lists frames again", position)
		}
		if before := s.shown[max(position-1, 0)].frames; len(shown.frames) > 0 && len(before) > 0 && position > 0 {
			if lost := shown.frames[0] - last - 1; lost > 0 && shown.frames[0]/(1000*simFPS) == last/(1000*simFPS) {
				fail("%d frames before position %d are neither listed nor a gap", lost, position)
			}
		}
		if len(shown.frames) > 0 {
			last = shown.frames[len(shown.frames)-1]
		}
	}
}

// firstFrame numbers a file's among those of all films.
func (f *simFile) firstFrame() int64 { return int64(f.film*1000*simFPS + f.index*f.frames()) }

func (f *simFile) has(frame int64) bool {
	return frame >= f.firstFrame() && frame < f.firstFrame()+int64(f.frames())
}

// listedIn counts a file's frames in some positions.
func (f *simFile) listedIn(positions []simPosition) (frames int) {
	for _, p := range positions {
		for _, frame := range p.frames {
			if f.has(frame) {
				frames++
			}
		}
	}
	return frames
}

func (s *simulation) checkAnswers(f *simFile, fail func(string, ...any)) {
	whole := f.listedIn(s.shown) == f.frames()
	for _, a := range f.answers {
		lost := a.status == http.StatusGone || a.status == http.StatusConflict || strings.Contains(a.text, "became a gap")
		switch {
		case a.status == http.StatusOK && f.listedIn(s.shown[:a.shown]) != f.frames():
			fail("%s got 200 before viewers could see all of it", f)
		case lost && whole && !s.unordered:
			fail("%s is listed, but got %d: %s", f, a.status, a.text)
		case !lost && a.status != http.StatusOK && a.status != http.StatusServiceUnavailable:
			fail("%s got %d: %s", f, a.status, a.text)
		}
	}
	if s.wasCalm(f.made.Add(-f.length-deadlines.Gap), f.made.Add(deadlines.Gap)) && !whole {
		fail("%s met no fault, and is not listed whole", f)
	}
}

// checkPositions holds a file to the first position and deadline that it had.
func (s *simulation) checkPositions(f *simFile, fail func(string, ...any)) {
	first, had := s.firstPositions[f.firstFrame()]
	for position, shown := range s.shown {
		if !had || len(shown.frames) == 0 || shown.frames[0] != f.firstFrame() {
			continue
		}
		if position != int(first.position) {
			fail("%s had position %d, and is listed at %d", f, first.position, position)
		}
		if waited := shown.decided.Sub(first.ended); waited > deadlines.Gap+10*time.Millisecond {
			fail("%s was listed %s after it came", f, waited)
		}
	}
}

// checkLosses wants a gap for each file that is missing between two that are listed.
func (s *simulation) checkLosses(fail func(string, ...any)) {
	var missing []*simFile
	before := -1
	for _, f := range s.files {
		at := slices.IndexFunc(s.shown, func(p simPosition) bool { return slices.ContainsFunc(p.frames, f.has) })
		if f.index == 0 {
			before, missing = -1, nil // A broadcast has no positions until it has begun.
		}
		if at < 0 {
			missing = append(missing, f)
			continue
		}
		if before >= 0 && at > before {
			gaps := len(slices.DeleteFunc(slices.Clone(s.shown[before:at]), func(p simPosition) bool { return len(p.frames) > 0 }))
			if gaps < len(missing) {
				fail("%v are neither listed nor gaps: there are %d", missing, gaps)
			}
		}
		before, missing = at, nil
	}
}

func TestUploadsThroughFaultsAreListedOnceInOrderAndAnsweredTruly(t *testing.T) {
	playSeeds(t, (*simulation).sendFilms, outage, outage, pause, pause, kill, cutFromLedger, drain)
}

func TestUploadsAreListedOrGapsInTimeThoughGatewaysLoseEachOther(t *testing.T) {
	playSeeds(t, (*simulation).sendFilms, cutFromPeers, cutFromPeers, cutFromPeers, outage, pause, kill)
}

func TestLongUploadsThroughFaultsLoseNoFrameWithoutAGap(t *testing.T) {
	playSeeds(t, func(s *simulation) {
		e := s.newEncoder(0)
		e.files, e.length, e.streams = 6, among[time.Duration](s.dice, 5, 8)*time.Second, !s.oneIn(4)
		s.send(e)
	}, outage, pause, pause, kill, cutFromLedger, drain)
}

func playSeeds(t *testing.T, send func(*simulation), kinds ...faultKind) {
	for seed := *firstUploadSeed; seed < *firstUploadSeed+*uploadSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playSeed(t, seed, send, kinds...)
		})
	}
}

func playSeed(t *testing.T, seed uint64, send func(*simulation), kinds ...faultKind) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{simNetwork: newSimNetwork(t, seed), dice: dice{rand.New(rand.NewPCG(seed, 1))}, faultKinds: kinds}
		s.hasHeirs = true
		s.play(send)
		if broken := s.check(); !assert.Empty(t, broken) {
			for _, f := range s.files {
				if f.index == 0 {
					t.Logf("film %d: %+v", f.film, f.simEncoder)
				}
			}
			t.Log("\n" + strings.Join(s.events, "\n"))
		}
	})
}
