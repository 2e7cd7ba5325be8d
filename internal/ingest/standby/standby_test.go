package standby_test

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

var seeds = flag.Uint64("seeds", 10, "how many stories to simulate")

const primary, backup = false, true

// A story has an encoder on air and a backup, and knows whose each broadcast should have been.
type story struct {
	*network
	random          *rand.Rand
	primary, backup *encoder
	want            []string
}

func (s *story) upTo(d time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(d))) }

// lasting turns a fault on for a while.
func lasting(d time.Duration, fault func(on bool)) {
	fault(true)
	time.Sleep(d)
	fault(false)
}

// expect lets time pass, in which the channel must go to this encoder and lose no video.
func (s *story) expect(encoder string, within time.Duration) {
	s.t.Helper()
	longest, missing := s.watch(within)
	s.want = append(s.want, encoder)
	s.requireStarts(s.want...)
	require.LessOrEqual(s.t, longest, 5*time.Second)
	require.LessOrEqual(s.t, missing, 500*time.Millisecond)
}

// failPrimary has the backup take over, and give the channel back.
func (s *story) failPrimary() {
	redial := func() { s.primary = s.connect("primary", primary) }
	failures := []struct {
		name       string
		fail, mend func()
	}{
		{"finishes", func() { s.primary.end(ingest.ErrFinished) }, redial},
		{"crashes", func() { s.primary.end(io.ErrUnexpectedEOF) }, redial},
		{"falls silent", func() { s.primary.silent.Store(true) }, func() { s.primary.silent.Store(false) }},
		{"loses its process", func() { s.primary.cutOff.Store(true) }, func() { s.primary.cutOff.Store(false) }},
	}
	failure := failures[s.random.IntN(len(failures))]
	s.t.Log("the primary", failure.name)
	failure.fail()
	s.expect("backup", 7*time.Second+s.upTo(8*time.Second))
	failure.mend()
	time.Sleep(3 * time.Second)
	s.requireStarts(s.want...)
	s.expect("primary", standby.SteadyAfter+6*time.Second)
}

// disturb does something that is no cause for a switch.
func (s *story) disturb() {
	disturbances := []struct {
		name string
		run  func()
	}{
		{"an election", s.elect},
		{"a pause of the primary", func() { lasting(s.upTo(2700*time.Millisecond), s.primary.silent.Store) }},
		{"a pause of the backup", func() { lasting(s.upTo(15*time.Second), s.backup.silent.Store) }},
		{"a move between gateways", func() { lasting(s.upTo(time.Second), s.primary.cutOff.Store) }},
		{"the loss of the backup's process", func() { lasting(s.upTo(30*time.Second), s.backup.cutOff.Store) }},
		{"a lack of funds", func() { lasting(s.upTo(30*time.Second), s.broke.Store) }},
		{"a pause of both", func() {
			lasting(s.upTo(15*time.Second), func(on bool) { s.primary.silent.Store(on); s.backup.silent.Store(on) })
		}},
		{"an outage, from which the primary's process comes back last", func() {
			lasting(time.Second+s.upTo(time.Minute), s.down.Store)
			s.elect()
			lasting(s.upTo(3*time.Second), s.primary.cutOff.Store)
		}},
	}
	disturbance := disturbances[s.random.IntN(len(disturbances))]
	s.t.Log(disturbance.name)
	disturbance.run()
	time.Sleep(8 * time.Second)
	s.requireStarts(s.want...)
}

func TestTheBackupIsOnAirExactlyWhenThePrimaryHasFailed(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				s := &story{network: n, random: rand.New(rand.NewPCG(seed, 0)), want: []string{"primary"}}
				s.primary = n.connect("primary", primary)
				time.Sleep(s.upTo(2 * time.Second))
				s.backup = n.connect("backup", backup)
				for range 8 {
					if time.Sleep(6*time.Second + s.upTo(2*time.Second)); s.random.IntN(2) == 0 {
						s.failPrimary()
					} else {
						s.disturb()
					}
					require.True(t, s.primary.connected() && s.backup.connected())
				}
			})
		})
	}
}

func TestTwoEncodersThatRedialDoNotFlap(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		first := n.connect("first", primary)
		time.Sleep(5 * time.Second)
		both := []*encoder{first, n.connect("second", primary)}
		for range 1800 {
			time.Sleep(100 * time.Millisecond)
			for i, e := range both {
				if !e.connected() {
					require.ErrorIs(t, e.cause, playview.ErrFenced)
					both[i] = n.connect(e.name, primary)
				}
			}
		}
		n.requireStarts("first", "second")

		both[1].silent.Store(true)
		longest, _ := n.watch(10 * time.Second)
		assert.LessOrEqual(t, longest, 5*time.Second)
		both[1].silent.Store(false)
		time.Sleep(time.Minute)
		n.requireStarts("first", "second", "first")
		assert.True(t, both[1].connected(), "one that was displaced for silence is the standby")

		n.connect("third", primary)
		time.Sleep(10 * time.Second)
		n.requireStarts("first", "second", "first", "third")
	})
}

func TestOfSeveralStandbysOneGoesOnAir(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		onAir := n.connect("primary", primary)
		for range 5 {
			time.Sleep(2 * time.Second)
			n.connect("backup", backup)
		}
		time.Sleep(5 * time.Second)
		onAir.end(io.ErrUnexpectedEOF)
		time.Sleep(30 * time.Second)
		n.requireStarts("primary", "backup")
		for i, e := range n.encoders[1:] {
			require.Equal(t, i < 4, e.connected())
		}
		assert.ErrorContains(t, n.encoders[5].cause, "already has 4 standby encoders")
	})
}

func TestOrdersDropEveryStandby(t *testing.T) {
	for name, order := range map[string]func(*network){
		"a new key":    func(n *network) { n.rotated.Store(true) },
		"an end":       func(n *network) { n.control(false) },
		"a suspension": func(n *network) { n.control(true) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				for _, name := range []string{"first", "second", "held", "backup"} {
					n.connect(name, name == "backup")
					time.Sleep(5 * time.Second)
				}
				order(n)
				time.Sleep(4 * time.Second)
				n.requireStarts("first", "second")
				for _, e := range n.encoders {
					assert.False(t, e.connected(), e.name)
				}
			})
		})
	}
}

func TestThePlaylistClosesWhenBothFinish(t *testing.T) {
	for _, apart := range []time.Duration{0, 300 * time.Millisecond, time.Second, 5 * time.Second} {
		simulate(t, func(t *testing.T, n *network) {
			first, second := n.connect("primary", primary), n.connect("backup", backup)
			time.Sleep(10500 * time.Millisecond)
			first.end(ingest.ErrFinished)
			time.Sleep(apart)
			second.end(ingest.ErrFinished)
			time.Sleep(2 * time.Second)
			<-first.done
			<-second.done
			require.NoError(t, first.cause)
			require.NoError(t, second.cause)
			summary, _ := n.machine.Describe(channel)
			assert.False(t, summary.Live, apart)
		})
	}
}
