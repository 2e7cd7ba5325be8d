package sim

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/testutil/replay"
	"github.com/tombola-live/tombola/proof"
)

var (
	firstSeed    = flag.Uint64("first", 0, "the first seed")
	seeds        = flag.Uint64("seeds", usualSeeds, "how many to play")
	traces       = flag.Bool("details", false, "tell of every segment too")
	playedPlan   = flag.String("play", "", "the plan of which this process plays the first seed. The other tests set it")
	countCatches = flag.Bool("count-catches", false, "play -seeds seeds with each planted fault, and say how many catch it")
)

const usualSeeds = 16

// An outcome is what one run leaves.
type outcome struct {
	Seed uint64
	// Violations is by rule.
	Violations map[string]string
	Story      string
	Counts     counts
	// Places is a hash of where each frame ended up.
	Places string
}

// TestPlay is the player's side.
func TestPlay(t *testing.T) {
	if *playedPlan == "" {
		t.Skip("the other tests run it")
	}
	replay.Print(t, *firstSeed, func(t *testing.T) outcome { return playSeed(t, *firstSeed, planNamed(*playedPlan)) })
}

func playSeed(t *testing.T, seed uint64, p plan) outcome {
	ctx, end := context.WithCancel(context.Background())
	w := &world{
		t: t, ctx: ctx, born: time.Now(), random: rand.New(rand.NewPCG(seed, 1)), store: &bucket{objects: map[string][]byte{}},
		broadcasts: map[uint64]*onAir{}, blobs: map[[32]byte][]byte{},
		oracle: oracle{byTail: map[string]*frame{}, deaths: map[*gateway]time.Time{}, violations: map[string]string{}},
	}
	t.Cleanup(func() { time.Sleep(time.Hour) }) // The clock stops with the test, and would strand whatever has yet to wind down.
	defer end()
	w.tasks.Go(func() { replay.CollectGarbage(ctx, 2*time.Minute) })
	store := w.openStore(ctx)
	var err error
	w.store.label.ID, err = store.Claim(ctx, network)
	must(err)
	w.found(cmp.Or(p.cells, pick(w, 1, 1, 2)))
	for _, c := range w.cells {
		for range 2 {
			c.addGateway()
		}
		for range 3 - len(w.cells)/2 {
			c.addRecorder()
		}
	}
	time.Sleep(6 * time.Second)
	w.play(p)

	// A sender offers its last sources for a while, and a source that has no recording waits ten minutes for one.
	time.Sleep(time.Minute)
	isBusy := func(h *recorderHost) bool { return read(w, &h.process) == nil || len(h.video()) > 0 }
	if !w.await(15*time.Minute, func() bool { return !slices.ContainsFunc(w.allRecorders(), isBusy) && w.export(store, nil) == 0 }) {
		w.violate(stuck, "%d recordings are open, and disks have %q", w.export(store, nil), w.videoOnDisks())
	}
	total, places := w.judge(store)
	for _, h := range w.allRecorders() {
		h.kill()
	}
	if *traces {
		w.tell("the frames:\n%s", places)
	}
	return outcome{seed, read(w, &w.oracle.violations), w.story.String(), total, fmt.Sprintf("%x", proof.Sum([]byte(places)))}
}

type player struct{ replay.Player }

func newPlayer(t *testing.T, faults ...mutant.Edit) player {
	return player{replay.NewPlayer(t, "./internal/recording/sim", faults...)}
}

// playSeeds takes a crash, or a data race, for a violation.
func (p player) playSeeds(t *testing.T, plan string, count uint64) iter.Seq[outcome] {
	return replay.Seeds(*firstSeed, count, func(seed uint64) (o outcome) {
		output, err := p.Play(t, &o, "-play", plan, "-first", strconv.FormatUint(seed, 10), fmt.Sprint("-details=", *traces))
		if o.Seed = seed; err != nil {
			o.Violations, o.Story = map[string]string{"the player runs": err.Error()}, output
		}
		return o
	})
}

func (p player) keepsEveryFrame(t *testing.T, plan string, count uint64) (total counts) {
	for o := range p.playSeeds(t, plan, count) {
		if total.add(o.Counts); len(o.Violations) > 0 {
			t.Errorf("seed %d of the plan %q: %v\n%s", o.Seed, plan, o.Violations, o.Story)
		}
	}
	t.Logf("%+v", total)
	return total
}

func TestEachFrameIsStoredOnceUnlessAnOrderForbidsIt(t *testing.T) {
	if total := newPlayer(t).keepsEveryFrame(t, anything, *seeds); *seeds >= usualSeeds {
		require.NotZero(t, min(total.Listed, total.Kept, total.Forbidden))
		require.Less(t, total.Free, total.Listed+total.Kept, "too many frames may be stored or not")
	}
}

func TestTheSameHoldsInThePlansOfThePlantedFaults(t *testing.T) {
	p := newPlayer(t)
	for _, name := range slices.Sorted(maps.Keys(plans)) {
		if name != anything {
			t.Run(name, func(t *testing.T) { p.keepsEveryFrame(t, name, max(*seeds/8, 1)) })
		}
	}
}

func TestTheSameHoldsInTheStoriesOfRareSeeds(t *testing.T) {
	p := newPlayer(t)
	for _, name := range slices.Sorted(maps.Keys(stories)) {
		t.Run(name, func(t *testing.T) {
			total := p.keepsEveryFrame(t, name, max(*seeds/8, 1))
			require.NotZero(t, total.Listed+total.Kept+total.Forbidden)
			require.Zero(t, total.Doubled)
		})
	}
}

func TestNoUploadIsLostWithAGatewayThatDiesInAnOutage(t *testing.T) {
	const symptom = "files that were only in its memory are lost"
	if knownbug.Fails(t, symptom) {
		return
	}
	p := newPlayer(t)
	for name := range deathsInAnOutage {
		assert.Zero(t, p.keepsEveryFrame(t, name, 1).Excused[gatewayDied], symptom)
	}
}

func TestAnEndCostsNoUploadsOfALaterSenderWhoseTimestampsBeginHigh(t *testing.T) {
	if knownbug.Fails(t, lost) {
		return
	}
	p := newPlayer(t)
	for name := range lateTimestamps {
		p.keepsEveryFrame(t, name, 1)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	p := newPlayer(t)
	first := slices.Collect(p.playSeeds(t, anything, max(*seeds/6, 2)))
	for again := range p.playSeeds(t, anything, uint64(len(first))) {
		assert.Equal(t, first[again.Seed-*firstSeed], again, "seed %d has run differently", again.Seed)
	}
	assert.NotEqual(t, first[0].Places, first[1].Places)
}

// Any change to the code gives every seed another run, so no fault names one. Each names a plan in which a catch is common.
const searchedSeeds = 200

var plantedFaults = []struct{ name, breaks, plan, file, old, new string }{
	{"a segment that has only its sound listed is not kept", lost, "refusals", "ingest/keep.go", "(!f.Result.NoPicture || whole.Trailer.Source.Frames == 0)", "true"},
	{"an upload that is refused before it is cut is not kept", lost, "refusals", "ingest/upload/keep.go", "if !r.hasGoodKey ||", "if r.body == nil || !r.hasGoodKey ||"},
	{"an order holds for what came before it", lost, "ends", "recording/keptsources/orders.go", "allowed < date && date < latest", "allowed < date"},
	{"an order holds for nobody", forbidden, "ends", "recording/keptsources/orders.go", "allowed < date && date < latest", "allowed < date && false"},
	{"a source is kept though recording was off", forbidden, "recording off", "recording/keptsources/orders.go", "covers(recorded, earliest) && covers(recorded, latest)", "true"},
	{"a recorder deletes what its recordings have passed", lost, "lost cell", "recorder/passed.go", "|| seg.written || provesStored(c.tip.Head, seg) {", "|| true {"},
	{"a single copy of a source is not repaired", lost, "lone copies", "recording/keptsources/copies.go", "for len(peers) > 0 && len(single) > 0 {", "for false {"},
	{"an upload loses its age on the way", late, "other cell", "ingest/upload/body.go", "age, unread := r.readForwardingTrailers()", "var age, unread time.Duration"},
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	for _, c := range plantedFaults {
		t.Run(c.name, func(t *testing.T) {
			tried, caught := uint64(searchedSeeds), 0
			if *countCatches {
				tried = *seeds
			}
			for o := range newPlayer(t, mutant.Edit{File: "internal/" + c.file, Old: c.old, New: c.new}).playSeeds(t, c.plan, tried) {
				if o.Violations[c.breaks] == "" {
					continue
				}
				if caught++; !*countCatches {
					return
				}
			}
			if t.Logf("%d of %d seeds of the plan %q find that %s", caught, tried, c.plan, c.breaks); caught == 0 {
				t.Fail()
			}
		})
	}
}
