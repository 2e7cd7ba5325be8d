package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/internal/worker/wallet"
	"github.com/tombola-live/tombola/proof"
)

// stream sends every tenth frame as a chunk, and waits for the progress on each. It returns the pieces of each task.
func (s *session) stream(o *offer) map[work.TaskID][]byte {
	pieces := map[work.TaskID][]byte{}
	for i, p := range enginetest.Prefixes(s.expectation(o)) {
		if i%10 != 5 {
			continue
		}
		s.chunk(o, p)
		var progress work.Progress
		payload := s.expect(work.KindProgress, &progress)
		require.Equal(s.t, o.trailer.Attempt, progress.Attempt)
		require.Equal(s.t, p.Ms, progress.Ms)
		for _, piece := range progress.Pieces {
			pieces[piece.Task], payload = append(pieces[piece.Task], payload[:piece.Bytes]...), payload[piece.Bytes:]
		}
		require.Empty(s.t, payload)
	}
	return pieces
}

func TestStreamsOutputAndSignsAllOfIt(t *testing.T) {
	for _, role := range []proof.Role{proof.RoleNone, proof.RoleReferee} {
		w := newWorld(t, role, engine.Builtin)
		s := w.link()
		o := s.begin(s.offer(3))
		s.send(work.KindCancel, &work.Cancel{ID: 3})
		s.declined(work.Cancelled, "")
		pieces := s.stream(o)
		require.NotContains(t, pieces, work.TaskID(3))
		s.end(o)
		for i, task := range o.Tasks[:2] {
			result, rest := s.result()
			want, err := engine.Run(t.Context(), w.honest, s.expectation(o), task.Profile)
			require.NoError(t, err)
			require.Equal(t, want, append(pieces[task.ID], rest...))
			require.Less(t, len(rest), len(want)/4)
			require.Equal(t, proof.Sum(want), result.Receipt.Output)
			require.Equal(t, s.job(o, i), result.Receipt.Job)
		}
	}
}

func TestSignsNothingForAStatementThatIsNotOfWhatCame(t *testing.T) {
	s := newWorker(t).link()
	for want, spoil := range map[string]func(*offer){
		"not the ones that its statement names": func(o *offer) { o.data[len(o.data)-1]++ },
		"does not follow its header":            func(o *offer) { o.trailer.Source.Position++ },
		"its chunks had kept":                   func(o *offer) { o.trailer.Source.Frames = 1 },
		"too few to skip":                       func(o *offer) { o.trailer.Source.Frames++ },
		"over the limit of":                     func(o *offer) { o.data = append(o.data[:o.sent:o.sent], make([]byte, proof.MaxSourceBytes)...) },
		"takes back frames":                     func(o *offer) { s.chunk(o, segment.Prefix{Data: o.data[:o.sent]}) },
	} {
		o := s.begin(s.offer(2))
		s.stream(o)
		spoil(o)
		s.end(o)
		s.declined(work.BadSource, want)
		require.Equal(t, idle, s.declined(work.BadSource, want).Load)
	}
}

func TestPayEndsAtThePriceOfTheTrueDuration(t *testing.T) {
	w := newWorker(t)
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()
	o := s.offerOf(3, 1000, 2000)
	rest, short := s.pay(o, o.Tasks[0].Profile, 1020), s.pay(o, o.Tasks[1].Profile, 500)
	o.trailer.Repays = []work.Repay{{Task: 1, Pay: *rest}, {Task: 2, Pay: *short}}
	s.whole(o)
	both := *short
	both.Ticket.Size += o.Tasks[1].Pay.Ticket.Size
	s.declined(work.BadPay, underpaid(&both, o.price(o.Tasks[1].Profile, 2000)))
	s.declined(work.BadPay, underpaid(o.Tasks[2].Pay, o.price(o.Tasks[2].Profile, 2000)))
	result, _ := s.result()
	require.Equal(t, proof.Digest(w.network.Key, &o.Tasks[0].Pay.Ticket), result.Receipt.Ticket)
	require.Equal(t, 4, w.summary().Pending, "the second ticket is on the disk")
	stop()
	require.NoError(t, wait())
	require.Equal(t, wallet.Totals{Jobs: 1, Expected: o.price(o.Tasks[0].Profile, 2000)}, w.summary().Totals)
}

func TestPayEndsAtThePriceOfTheTruePicture(t *testing.T) {
	w := newWorker(t)
	g := w.gateway("gateway-1")
	w.start()
	s := g.welcome()
	o := s.offer(1)
	price := o.Tasks[0].Pay.Ticket.Size
	o.Width, o.Height = 1280, 720
	o.Tasks[0].Pay = s.pay(o, o.Tasks[0].Profile, 2000)
	s.whole(o)
	s.declined(work.BadPay, underpaid(o.Tasks[0].Pay, price))
}

// A scriptedEngine hands its callbacks to the test, and says that it has used so much.
type scriptedEngine struct {
	used    time.Duration
	started chan script
}

type script struct {
	enginetest.AtClose
	used     time.Duration
	closed   chan *validate.Expectation
	done     func([]byte, error)
	progress engine.Progress
}

func (e scriptedEngine) Start(_ *proof.Header, renditions []engine.Rendition, progress engine.Progress) engine.Transcoder {
	s := script{used: e.used, closed: make(chan *validate.Expectation, 1), done: renditions[0].Done, progress: progress}
	s.AtClose = func(source *validate.Expectation) { s.closed <- source }
	e.started <- s
	return s
}

func (s script) Used() time.Duration { return s.used }

func (w *world) script(used time.Duration) <-chan script {
	e := scriptedEngine{used, make(chan script, 100)}
	w.cfg.Engine = e
	return e.started
}

func TestSignsNothingThatAFaultyEngineCouldGetItConvictedFor(t *testing.T) {
	w := newWorker(t)
	started, s := w.script(0), w.link()
	s.begin(s.offer(1))
	receive(t, started).done([]byte("early"), nil)
	s.declined(work.Failed, "before its source")

	s.assign(1)
	script := receive(t, started)
	receive(t, script.closed)
	script.progress(100, [][]byte{[]byte("one")})
	s.expect(work.KindProgress, nil)
	script.done([]byte("another"), nil)
	s.declined(work.Failed, "does not begin with")
}

func TestGivesUpASourceThatStopsComing(t *testing.T) {
	w := newWorker(t)
	w.cfg.patience.source = 50 * time.Millisecond
	s := w.link()
	o := s.begin(s.offer(2))
	s.declined(work.Full, "stopped coming")
	s.declined(work.Full, "stopped coming")
	s.end(o)
	s.send(work.KindPing, nil)
	require.Equal(t, idle, s.heartbeat(), "the rest of it is skipped")
}

func TestHoldsOnlySoManyBytes(t *testing.T) {
	w := newWorker(t)
	started, s := w.script(0), w.link()
	largest := segment.Prefix{Data: make([]byte, proof.MaxSourceBytes)}
	for range w.cfg.Slots*bytesPerCore/proof.MaxSourceBytes + 1 {
		o := s.offer(1)
		o.Tasks[0].Cost = 0
		s.begin(o)
		receive(t, started) // The last chunk has been read, so the link's backlog is short.
		s.chunk(o, largest)
	}
	require.Equal(t, s.last, s.declined(work.Full, "memory").ID)

	s.send(work.KindCancel, &work.Cancel{ID: 1})
	s.declined(work.Cancelled, "")
	s.assign(1)
	receive(t, receive(t, started).closed)
}
