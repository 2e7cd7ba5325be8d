package ingest_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

var uploaderSeeds = flag.Int("uploader-seeds", 30, "how many stories of uploaders to play")

// A run is an encoder from its start to its end. The test knows whose each file is, and so what must become of it.
type run struct {
	dice
	film       uint64
	host       string
	dated      bool
	streams    bool
	variants   bool
	uneven     bool
	origin     time.Duration
	length     time.Duration
	fps        int
	from, step int
	began      time.Time
	made       int

	gateway int
	// out says that it must stay off the air, and paused that it drops its files.
	out, paused, stopped bool
	// calm counts the files that it still sends with no fault, which a new encoder needs to make itself known.
	calm int
}

// A sending is one file of an encoder, or with no data its closing playlist.
type sending struct {
	name string
	data []byte
	// listed is what must become of it, and status its last answer.
	listed bool
	status int
	// run is its encoder, and low the same file of a second variant.
	run       *run
	low       *sending
	overruled bool
}

type story struct {
	dice
	t        *testing.T
	group    *group
	gateways []*uploads
	began    time.Time
	requests sync.WaitGroup

	mu     sync.Mutex
	films  uint64
	sent   []*sending
	events []string
}

func (s *story) note(format string, a ...any) {
	s.events = append(s.events, fmt.Sprintf("%7.3f ", time.Since(s.began).Seconds())+fmt.Sprintf(format, a...))
}

func (s *story) do(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// The story and each run have their own dice, so that a seed gives one story whichever goroutine runs first.
type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func pick[T any](s *story, among ...T) T { return among[s.IntN(len(among))] }

// start starts an encoder, mostly with the settings of the last, so that its numbers and timestamps meet that one's.
func (s *story) start(like *run, gateway int) *run {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.films += 2
	e := &run{
		host: pick(s, "192.0.2.1", "192.0.2.1", "192.0.2.2"), dated: s.oneIn(4), streams: s.oneIn(5), variants: s.oneIn(5), uneven: s.oneIn(4), from: pick(s, 0, 0, 1), step: 1,
		origin: pick(s, 0, 0, 1000*time.Second), length: pick[time.Duration](s, 1, 2, 2, 2, 4) * time.Second, fps: pick(s, 30, 30, 1),
	}
	if like != nil && !s.oneIn(3) {
		*e = run{host: like.host, dated: like.dated, streams: like.streams, variants: like.variants, uneven: like.uneven, from: like.from, step: like.step, origin: like.origin, length: like.length, fps: like.fps}
	} else if s.oneIn(8) && !e.uneven {
		e.step = int(e.length.Seconds())
	}
	if e.step > 1 { // Its numbers are the time of day.
		e.from = 1_800_000_000 + int(time.Since(s.began).Seconds())
	}
	e.film, e.gateway, e.calm, e.began = s.films, gateway, 2+int(8*time.Second/e.length), time.Now()
	e.dice = dice{rand.New(rand.NewPCG(s.Uint64(), 0))}
	s.note("start %+v", *e)
	s.requests.Go(func() {
		for more := true; more; {
			if e.streams {
				time.Sleep(time.Until(e.began.Add(e.at(e.made))))
			} else {
				time.Sleep(time.Until(e.began.Add(e.at(e.made + 1))))
			}
			s.do(func() {
				if more = !e.stopped; more {
					s.make(e)
				}
			})
		}
	})
	return e
}

// at returns how long after its start a file begins. If its keyframes are uneven, every fourth is 3 s longer.
func (e *run) at(i int) time.Duration {
	if e.uneven {
		return time.Duration(i)*e.length + time.Duration(i/4)*3*time.Second
	}
	return time.Duration(i) * e.length
}

func (e *run) name(variant string, i int) string {
	if e.dated {
		variant += fmt.Sprint(e.began.Add(e.at(i)).Unix(), "-")
	}
	return fmt.Sprint(variant, e.from+i*e.step, ".ts")
}

func (e *run) file(film uint64, i int) []byte {
	times := make([]mpegts.Time, int((e.at(i+1)-e.at(i)).Seconds())*e.fps)
	for k := range times {
		times[k] = mpegts.Time((e.origin+e.at(i)).Milliseconds()*mpegts.TicksPerMs) + mpegts.Time(k*90_000/e.fps)
	}
	return filler.Fill(film<<20+uint64(i), 640, 360, times, 2*len(times)*mpegts.PacketBytes)
}

// make sends an encoder's next file, or meets a fault.
func (s *story) make(e *run) {
	i := e.made
	e.made++
	faulty := e.calm <= 0
	if e.calm--; e.paused || faulty && e.oneIn(12) {
		e.calm = 2
		s.note("film %d loses %s", e.film, e.name("", i))
		return
	}
	if faulty && e.oneIn(8) {
		e.gateway = e.IntN(len(s.gateways))
	}
	f := &sending{name: fmt.Sprintf("film %d %s", e.film, e.name("", i)), data: e.file(e.film, i), listed: !e.out, run: e}
	s.sent = append(s.sent, f)
	gateway, retry, again := e.gateway, faulty && e.oneIn(8), e.IntN(len(s.gateways))
	takes := time.Duration(0)
	if e.streams {
		takes = e.at(i+1) - e.at(i)
	}
	delay := time.Duration(e.IntN(20)) * time.Millisecond
	s.requests.Go(func() {
		time.Sleep(delay)
		if s.put(f, e, gateway, e.name("high", i), takes); retry {
			time.Sleep(100 * time.Millisecond)
			s.put(f, e, again, e.name("high", i), 0)
		}
	})
	if e.variants {
		low := &sending{name: f.name + " low", data: e.file(e.film+1, i)}
		s.sent, f.low = append(s.sent, low), low
		wait := time.Duration(e.IntN(20)) * time.Millisecond
		if i == 0 {
			wait += 25 * time.Millisecond
		}
		s.requests.Go(func() { time.Sleep(wait); s.put(low, e, gateway, e.name("low", i), takes) })
	}
}

func (s *story) put(f *sending, e *run, gateway int, name string, takes time.Duration) {
	sent, body := time.Since(s.began), io.Reader(bytes.NewReader(f.data))
	if takes > 0 {
		rest, feed := io.Pipe()
		defer rest.Close()
		body = rest
		go func() {
			defer feed.Close()
			for part := range slices.Chunk(f.data, len(f.data)/10+1) {
				time.Sleep(takes / 10)
				_, _ = feed.Write(part)
			}
		}()
	}
	w := s.gateways[gateway].request(http.MethodPut, "/live/"+key+"/"+name, body, "X-Forwarded-For", e.host)
	s.do(func() {
		f.status = w.Code
		s.note("%s, sent at %.3f to %d: %d %.60s", f.name, sent.Seconds(), gateway, w.Code, strings.TrimSpace(w.Body.String()))
	})
}

// between waits until an encoder has sent so many more files, and is between two.
func (s *story) between(e *run, files int) {
	made := 0
	for e.at(made+1) <= time.Since(e.began) {
		made++
	}
	time.Sleep(time.Until(e.began.Add(e.at(made+files) + 400*time.Millisecond)))
}

// stop lets an encoder finish the file that it is streaming.
func (s *story) stop(e *run) {
	s.do(func() { e.stopped = true; s.note("film %d stops", e.film) })
	if e.streams {
		s.between(e, 1)
	}
}

// steady waits until an encoder is on air and has lost none of its last files. It then meets no fault for a while.
func (s *story) steady(e *run) {
	s.do(func() { e.calm = 6 })
	s.between(e, 3)
}

// overrule is for the files that are unanswered when their broadcast is ended or replaced. Any part of them may be listed.
func (s *story) overrule() {
	s.do(func() {
		for _, f := range s.sent {
			if f.listed && (f.status == 0 || f.low != nil && f.low.status == 0) {
				f.overruled, cmp.Or(f.low, f).overruled = true, true
			}
		}
	})
}

func (s *story) play() {
	e := s.start(nil, 0)
	var out []*run
	dismiss := func() {
		for _, old := range out {
			s.stop(old)
		}
		out = nil
		time.Sleep(10 * time.Second)
	}
	for range 5 {
		time.Sleep(16 * time.Second)
		s.between(e, 1+s.IntN(12))
		s.steady(e)
		switch event := s.IntN(5); {
		case event == 0: // It crashes, and is started again.
			dismiss()
			s.steady(e)
			s.stop(e)
			time.Sleep(time.Duration(s.IntN(4000)) * time.Millisecond)
			e = s.start(e, s.IntN(len(s.gateways)))
		case event == 1: // It finishes, and another follows.
			dismiss()
			s.steady(e)
			s.stop(e)
			time.Sleep(100 * time.Millisecond)
			variant := "high"
			s.do(func() {
				if first := s.sent[slices.IndexFunc(s.sent, func(f *sending) bool { return f.run == e })]; first.status != http.StatusOK {
					variant = "low"
				}
			})
			w := s.gateways[s.IntN(len(s.gateways))].request(http.MethodPut, "/live/"+key+"/index.m3u8", strings.NewReader(e.name(variant, e.made-1)+"\n#EXT-X-ENDLIST\n"), "X-Forwarded-For", e.host)
			s.do(func() {
				s.sent = append(s.sent, &sending{name: fmt.Sprintf("film %d closes", e.film), listed: true, status: w.Code})
				s.note("film %d closes, %d", e.film, w.Code)
			})
			e = s.start(e, s.IntN(len(s.gateways)))
		case event == 2: // Staff end it. It goes on, and so do those that it had replaced.
			s.do(func() { e.out, out = true, append(out, e); s.note("staff end film %d", e.film) })
			s.overrule()
			s.group.order()
			time.Sleep(time.Duration(s.IntN(15_000)) * time.Millisecond)
			e = s.start(e, s.IntN(len(s.gateways)))
		case event == 3 && len(out) < 2: // It stalls, is replaced, and then goes on.
			old := e
			s.do(func() { old.paused, old.out, out = true, true, append(out, old); s.note("film %d stalls", old.film) })
			if old.streams {
				s.between(old, 1)
			}
			s.overrule()
			e = s.start(e, s.IntN(len(s.gateways)))
			time.Sleep(3 * (old.length + 3*time.Second))
			s.between(e, 3)
			s.do(func() { old.paused = false })
		case e.length <= 2*time.Second && !e.variants && !e.uneven: // It pauses, and nobody takes its place.
			s.do(func() { e.paused = true; s.note("film %d pauses", e.film) })
			time.Sleep(time.Duration(2000+s.IntN(4000)) * time.Millisecond)
			s.do(func() { e.paused = false })
		}
		if len(out) > 2 {
			s.stop(out[0])
			out = out[1:]
		}
	}
	time.Sleep(10 * time.Second)
	dismiss()
	s.stop(e)
	s.requests.Wait()
}

// payloads returns the time and the bytes of each picture, which say whose it is.
func payloads(t *testing.T, data []byte) (all []string) {
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	for _, frame := range info.Video.Frames() {
		all = append(all, fmt.Sprint(frame.PTS, string(frame.Data)))
	}
	return all
}

func (s *story) check() {
	var want, got, wrong []string
	owner, frames := map[string]*sending{}, 0
	lowWon := map[*run]bool{}
	for _, f := range s.sent {
		// Either variant may get the channel with its first file, and must then keep it.
		if _, decided := lowWon[f.run]; !decided && f.low != nil {
			lowWon[f.run] = f.low.status == http.StatusOK
		}
		if lowWon[f.run] {
			f.listed, f.low.listed = false, f.listed
		}
		if f.data != nil {
			owner[payloads(s.t, f.data)[0]] = f
		}
		if f.overruled {
			continue
		}
		if f.listed && f.data != nil {
			want, frames = append(want, f.name), frames+len(payloads(s.t, f.data))
		}
		if f.listed && f.status != http.StatusOK || !f.listed && f.status != http.StatusConflict {
			wrong = append(wrong, fmt.Sprint(f.name, ": ", f.status))
		}
	}
	for _, segment := range s.group.listed() {
		// A segment begins with its keyframe, though it may show only later pictures.
		if f := owner[payloads(s.t, segment.Data)[0]]; f == nil {
			wrong = append(wrong, fmt.Sprint("position ", segment.Source.Position, " begins with no file's first picture"))
		} else if !f.overruled {
			got, frames = append(got, f.name), frames-int(segment.Source.Frames)
		}
	}
	got = slices.Compact(got)
	if !assert.Empty(s.t, wrong, "wrong answers") || !assert.Equal(s.t, want, got) || !assert.Zero(s.t, frames, "frames that are not listed once") {
		s.t.Log("\n" + strings.Join(s.events, "\n"))
	}
}

func TestOnlyTheUploaderOnAirIsListedAndLosesNothing(t *testing.T) {
	for seed := range uint64(*uploaderSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playStory(t, seed)
		})
	}
}

func TestOnlyTheUploaderOnAirIsListedAndLosesNothingThoughItMovesWhileAFileWaits(t *testing.T) {
	playStory(t, 352)
}

func TestOnlyTheUploaderOnAirIsListedAndLosesNothingThoughItsNumbersLeapPastAReplacedOnes(t *testing.T) {
	playStory(t, 861)
}

func TestOnlyTheUploaderOnAirIsListedAndLosesNothingThoughItReachesTheTimesOfOneThatWasEndedLongAgo(t *testing.T) {
	playStory(t, 1680)
}

func TestOnlyTheUploaderOnAirIsListedAndLosesNothingThoughAReplacedOneIsJustBehindAnEndedOne(t *testing.T) {
	playStory(t, 4352)
}

func TestOnlyTheUploaderOnAirIsListedAndLosesNothingThoughAReplacedOneHasTheSameDates(t *testing.T) {
	playStory(t, 7529)
}

func TestOnlyTheUploaderOnAirIsListedAndLosesNothingThoughItsRefusedVariantRetriesWhileAFileIsLost(t *testing.T) {
	playStory(t, 9336)
}

func playStory(t *testing.T, seed uint64) {
	synctest.Test(t, func(t *testing.T) {
		s := &story{t: t, group: newGroup(new(pipeline)), began: time.Now(), dice: dice{rand.New(rand.NewPCG(seed, 0))}}
		for clock := range 1 + seed%3 {
			s.gateways = append(s.gateways, &uploads{t: t, server: serve(member{s.group, clock + 1})})
		}
		s.play()
		for _, g := range s.gateways {
			require.NoError(t, g.server.Drain(t.Context()))
		}
		s.check()
	})
}
