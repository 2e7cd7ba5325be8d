package peers

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

// These tests play the model of busyledger_test.go through shortages that last. See journal/decisions/ledger/cut-off.md.

var shortageSeeds = flag.Uint64("shortage-seeds", 1, "how many shortages of a ledger to play, of each kind")

const (
	shortageChannels = 200
	shortageLasts    = 30 * time.Second
	// A segment is whole if a viewer has it this soon after its end.
	wholeWithin = 2 * time.Second
)

// A shortage is what a model ledger goes through. Its channels are numbered from the oldest.
type shortage struct {
	// busy is the share of its CPU that the load needs before and after it, and short that during it.
	busy, short float64
	// during, if set, is run as it begins.
	during      func(*modelLedger)
	commitTakes time.Duration
}

// A shortageOutcome counts channels. Those that are kept were whole from 5 s in until the shortage ended.
type shortageOutcome struct {
	fits, kept, refused, refusedOfOlderHalf int
	// lastLoss is when the last segment that was not whole ended, from the shortage's end.
	lastLoss time.Duration
	// commands is for each listed segment, in the shortage's second half.
	commands float64
}

// shortageLog has what became of each channel.
type shortageLog struct {
	sync.Mutex
	began          time.Time
	refused, broke map[string]bool
	next           map[string]proof.Position
	listed         int
	lastLoss       time.Duration
}

func (s *shortageLog) note(channel string, end time.Time, listed bool) {
	s.Lock()
	defer s.Unlock()
	if listed {
		s.listed++
	}
	if listed && time.Since(end) <= wholeWithin {
		return
	}
	in := end.Sub(s.began)
	if s.lastLoss = max(s.lastLoss, in-shortageLasts); in > 5*time.Second && in < shortageLasts {
		s.broke[channel] = true
	}
}

func (s *shortageLog) takeBack(src *proof.Source) bool {
	s.Lock()
	defer s.Unlock()
	s.refused[src.Channel] = true
	if src.Position+1 < s.next[src.Channel] {
		return false
	}
	s.next[src.Channel]--
	return true
}

// broadcast sends a channel until a time, and has a viewer at another gateway follow it.
func (s *shortageLog) broadcast(t *testing.T, sending *sync.WaitGroup, from, viewer *modelGateway, channel string, started, began, until time.Time) {
	time.Sleep(time.Until(started))
	b, err := from.Start(t.Context(), channel, playlink.Start{Nonce: [16]byte{1}, Ladder: proof.DefaultLadder()})
	if !assert.NoError(t, err) {
		return
	}
	var ends sync.Map
	unseen := proof.Position(0)
	go viewer.view(t.Context(), channel, func(v *playview.View) {
		for ; unseen < v.Next(); unseen++ {
			end, _ := ends.Load(unseen)
			e := v.EntryAt(unseen)
			s.note(channel, end.(time.Time), e != nil && !e.Gap())
		}
	})
	for ; began.Before(until); began = began.Add(deadlines.SegmentLength) {
		time.Sleep(time.Until(began))
		s.Lock()
		p := s.next[channel]
		s.next[channel]++
		s.Unlock()
		ends.Store(p, began.Add(deadlines.SegmentLength))
		sending.Go(func() {
			if end, listed := from.publish(t.Context(), proof.Source{Channel: channel, Broadcast: b.Number, Position: p, DurationMs: 2000}); !listed {
				s.note(channel, end, false)
			}
		})
	}
}

func (l *modelLedger) measureWork(over time.Duration) (work float64) {
	l.locked(func() { l.work = 0 })
	time.Sleep(over)
	l.locked(func() { work = float64(l.work) / float64(over) })
	return work
}

func playShortage(t *testing.T, seed uint64, sh shortage) (o shortageOutcome) {
	const calibration, after = 6 * time.Second, 16 * time.Second
	dice, l := rand.New(rand.NewPCG(seed, 0)), newModelLedger(t)
	l.locked(func() { l.commitTakes = sh.commitTakes })
	log := &shortageLog{refused: map[string]bool{}, broke: map[string]bool{}, next: map[string]proof.Position{}}
	gateways := make([]*modelGateway, 2+dice.IntN(11))
	for i := range gateways {
		gateways[i] = newModelGateway(t, l, fmt.Sprint("gateway-", i))
		gateways[i].takeBack = log.takeBack
	}
	time.Sleep(time.Second)
	idle := l.measureWork(calibration)

	var sending sync.WaitGroup
	log.began = time.Now().Add(4 * calibration)
	for i := range shortageChannels {
		started := time.Now().Add(time.Duration(i) * 10 * time.Millisecond)
		began := started.Add(time.Second + time.Duration(dice.Int64N(int64(deadlines.SegmentLength))))
		from, viewer := gateways[i%len(gateways)], gateways[dice.IntN(len(gateways))]
		sending.Go(func() {
			log.broadcast(t, &sending, from, viewer, fmt.Sprint("c", i), started, began, log.began.Add(shortageLasts+after))
		})
	}
	time.Sleep(calibration + 2*time.Second)
	loaded := l.measureWork(calibration)
	l.locked(func() { l.workTime = sh.busy / loaded })
	time.Sleep(time.Until(log.began))

	if l.locked(func() { l.workTime = sh.short / loaded }); sh.during != nil {
		go sh.during(l)
	}
	time.Sleep(shortageLasts / 2)
	log.Lock()
	l.locked(func() { l.commands, log.listed = 0, 0 })
	log.Unlock()
	time.Sleep(shortageLasts / 2)
	log.Lock()
	l.locked(func() { o.commands, l.workTime = float64(l.commands)/float64(log.listed), sh.busy/loaded })
	log.Unlock()
	sending.Wait()

	log.Lock()
	defer log.Unlock()
	o.fits = min(int(shortageChannels*(loaded/sh.short-idle)/(loaded-idle)), shortageChannels)
	o.kept, o.refused, o.lastLoss = shortageChannels-len(log.broke), len(log.refused), log.lastLoss
	for i := range shortageChannels / 2 {
		if log.refused[fmt.Sprint("c", i)] {
			o.refusedOfOlderHalf++
		}
	}
	t.Logf("%d gateways: %+v", len(gateways), o)
	return o
}

func eachShortage(t *testing.T, name string, sh shortage, check func(*testing.T, shortageOutcome)) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for i := range *shortageSeeds {
		seed := *firstOutageSeed + i
		simnet.Run(t, fmt.Sprint(name, "/", seed), func(t *testing.T) { check(t, playShortage(t, seed, sh)) })
	}
}

func TestALedgerThatIsShortOfCPUKeepsItsOlderChannelsWhole(t *testing.T) {
	for _, short := range []float64{1.1, 0.85 * 1.5} {
		eachShortage(t, fmt.Sprint(short), shortage{busy: 0.85, short: short}, func(t *testing.T, o shortageOutcome) {
			require.Greater(t, o.kept, o.fits*2/3)
			require.Less(t, o.commands, 3.3, "a segment takes three in calm")
			require.Zero(t, o.refusedOfOlderHalf)
			require.Less(t, o.lastLoss, 10*time.Second)
		})
	}
}

func TestALedgerThatSuddenlyLosesOverHalfOfItsCPUKeepsWhatFits(t *testing.T) {
	const symptom = "the older channels were late"
	if knownbug.Fails(t, symptom) {
		return
	}
	eachShortage(t, "2", shortage{busy: 0.85, short: 2}, func(t *testing.T, o shortageOutcome) {
		require.GreaterOrEqual(t, o.kept, o.fits*85/100, symptom)
	})
}

func TestALedgerThatKeepsUpRefusesNobody(t *testing.T) {
	stall := func(l *modelLedger) {
		for range 3 {
			l.locked(func() { l.busyUntil = time.Now().Add(time.Second) })
			time.Sleep(8 * time.Second)
		}
	}
	slowDisks := func(l *modelLedger) { l.locked(func() { l.commitTakes = 700 * time.Millisecond }) }
	for name, sh := range map[string]shortage{
		"nearly full":     {busy: 0.93, short: 0.93},
		"distant":         {busy: 0.93, short: 0.93, commitTakes: 500 * time.Millisecond},
		"with slow disks": {busy: 0.6, short: 0.6, during: slowDisks},
		"briefly stalled": {busy: 0.6, short: 0.6, during: stall},
	} {
		eachShortage(t, name, sh, func(t *testing.T, o shortageOutcome) { require.Zero(t, o.refused) })
	}
}
