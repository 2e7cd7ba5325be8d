package sim

import (
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// An oracle sees everything, and holds it against the promises. Its lock is the last that anybody takes.
type oracle struct {
	story
	// violations has the first of each promise.
	violations sync.Map
	// healed says that the faults have ended, and over that the broadcasts have.
	healed, over atomic.Bool
	restores     atomic.Int32

	facts sync.Mutex
	playlistFacts
	accessFacts
	moneyFacts
	// cellLost says that what only the cell had is gone.
	cellLost bool
	// loss is nil unless a cell on nodes of its own is lost.
	loss   *loss
	counts counts
}

// counts show that the runs reach what they are meant to test.
type counts struct {
	listed, tasksOnCellLease, standbyBooks, standbyWins, bansInCell, confirmed, restores int
	moves, rescued, importedBooks                                                        int
}

func (c *counts) all() []*int {
	return []*int{&c.listed, &c.tasksOnCellLease, &c.standbyBooks, &c.standbyWins, &c.bansInCell, &c.confirmed, &c.restores, &c.moves, &c.rescued, &c.importedBooks}
}

func (c *counts) add(other counts) {
	for i, n := range other.all() {
		*c.all()[i] += *n
	}
}

func (c counts) MarshalJSON() ([]byte, error) { return json.Marshal(c.all()) }

func (c *counts) UnmarshalJSON(encoded []byte) error { return json.Unmarshal(encoded, new(c.all())) }

func newOracle() *oracle {
	o := &oracle{story: story{began: time.Now()}}
	o.segments, o.shown, o.ends, o.lastListed = map[proof.Hash]*segmentFacts{}, map[place]shownEntry{}, map[string]proof.Position{}, map[string]time.Time{}
	o.bannedAt, o.pardoned = map[ban]time.Time{}, map[proof.Key]bool{}
	o.books, o.closed = map[ticket.BookID]*bookFacts{}, map[proof.Key]bool{}
	return o
}

func (o *oracle) broken(promise, format string, args ...any) {
	text := fmt.Sprintf("broken: %s: ", promise) + fmt.Sprintf(format, args...)
	if _, known := o.violations.LoadOrStore(promise, text); !known {
		o.tell("%s", text)
	}
}

func (o *oracle) outcome() outcome {
	tracing.Lock()
	defer tracing.Unlock()
	o.facts.Lock()
	defer o.facts.Unlock()
	violations := map[string]string{}
	for promise, text := range o.violations.Range {
		violations[promise.(string)] = text.(string)
	}
	return outcome{Violations: violations, Story: o.String(), Counts: o.counts, Trace: fmt.Sprintf("%x", trace.Sum(nil))}
}

func (o *oracle) isHealed() bool { return o.healed.Load() }
func (o *oracle) isOver() bool   { return o.over.Load() }

func (o *oracle) noteCellLost() {
	o.facts.Lock()
	defer o.facts.Unlock()
	o.cellLost = true
}

func (o *oracle) noteLoss(lost *loss) {
	o.facts.Lock()
	defer o.facts.Unlock()
	o.loss = lost
}

// isGone reports whether all that only a cell had is lost with it. It needs the lock, as does mayLackEnd.
func (o *oracle) isGone(g *cellGroup) bool {
	return o.cellLost || o.loss != nil && o.loss.group == g && o.loss.noArchive
}

// mayLackEnd reports whether a cell's last tickets and voids may be lost with it.
func (o *oracle) mayLackEnd(g *cellGroup) bool {
	return o.isGone(g) || o.loss != nil && o.loss.group == g && !o.loss.whole
}

// isOfLostMove reports whether a gateway that has not heard of a restore has a channel by a move which that has lost.
func (w *world) isOfLostMove(g *gateway, c channel) bool {
	return g.life == w.lostLife.Load() && w.money.leading.Load().machine.TermsOf(c.name).Channel.Cell != g.cell.number
}

func (o *oracle) count(add func(*counts)) {
	o.facts.Lock()
	defer o.facts.Unlock()
	add(&o.counts)
}

func (w *world) inspect() *pb.InspectResponse {
	all, _ := w.money.current().machine.Inspect(&pb.InspectRequest{Books: true, Channels: true}) // It has none to give just after a restore.
	return all
}
