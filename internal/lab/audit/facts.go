package audit

import (
	"fmt"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/ticket"
	"github.com/tombola-live/tombola/proof"
)

// An audit holds the few facts that concern the whole run.
type audit struct {
	findings
	run               *record.Run
	workers           map[proof.Key]uint32
	byChannel, byBook *bins

	// mu guards the rest while the files are sorted, and caught, unfiled and fed after that.
	mu       sync.Mutex
	faults   faults
	slow     map[moment]bool
	seeds    map[ticket.Round]*record.Draw
	fundings map[uint32][]*record.Funding
	bans     map[uint32]*record.Ban
	// cheated is when each worker first sent what no honest one would, and caught when a referee first saw that.
	cheated, caught map[uint32]record.Time
	// unfiled is like caught, for referees that died just then. fed is when the newest segment was sent that a convict got.
	unfiled, fed map[uint32]record.Time
	ledger       ledgerHistory
}

func newAudit(run *record.Run) *audit {
	a := &audit{
		run: run, workers: map[proof.Key]uint32{}, faults: faults{}, slow: map[moment]bool{},
		seeds:    map[ticket.Round]*record.Draw{},
		fundings: map[uint32][]*record.Funding{}, bans: map[uint32]*record.Ban{},
		cheated: map[uint32]record.Time{}, caught: map[uint32]record.Time{},
		unfiled: map[uint32]record.Time{}, fed: map[uint32]record.Time{},
	}
	for i, w := range run.Workers {
		a.workers[w.Key] = uint32(i)
	}
	for _, outage := range run.Outages {
		for _, node := range outage.Nodes {
			a.keep(&record.Fault{Node: node, Do: "kill", Began: outage.Began, Ended: outage.Ended})
		}
	}
	return a
}

// sortFile sends a file's events to their channels' bins, and keeps the others.
func (a *audit) sortFile(path string) error {
	channelOf := map[record.TaskKey]uint32{}
	var stranger record.Event
	ofChannel := func(channel uint32, known bool, e record.Event) {
		if !known || int(channel) >= len(a.run.Channels) {
			stranger = e
			return
		}
		a.byChannel.write(channel, e)
	}
	ofRequest := func(r *record.Request, e record.Event) { ofChannel(r.Channel, a.knows(r.Gateway, r.Rendition), e) }
	err := record.ReadFile(path, func(e record.Event) {
		switch e := e.(type) {
		case *record.Segment:
			ofChannel(e.Channel, true, e)
		case *record.Attempt:
			ofChannel(e.Channel, true, e)
		case *record.Playlist:
			a.noteSpeed(e)
			ofRequest(&e.Request, e)
		case *record.Fetch:
			ofRequest(&e.Request, e)
		case *record.Proof:
			ofRequest(&e.Request, e)
		case *record.Task:
			channelOf[e.TaskKey] = e.Channel
			ofChannel(e.Channel, a.knows(e.Gateway, e.Rendition) && int(e.Worker) < len(a.run.Workers), e)
		case *record.Reply:
			if e.Quality != record.Right && e.Quality != record.Declined {
				a.noteFirst(a.cheated, e.Worker, e.At)
			}
			if channel, ok := channelOf[e.TaskKey]; ok {
				ofChannel(channel, true, e)
			}
		case *record.Cancel:
			if channel, ok := channelOf[e.TaskKey]; ok {
				ofChannel(channel, true, e)
			}
		case *record.Redemption:
			a.byBook.write(bookKey(e.Book), e)
		default:
			a.keep(e)
		}
	})
	if err == nil && stranger != nil {
		return fmt.Errorf("%s names what run.json does not have: %+v", path, stranger)
	}
	return err
}

func (a *audit) knows(gateway uint16, rendition uint8) bool {
	return int(gateway) < len(a.run.Gateways) && int(rendition) < len(a.run.Ladder)
}

func (a *audit) keep(e record.Event) {
	if e, ok := e.(*record.Inspection); ok {
		a.inspect(e) // All are in one file, so this needs no lock.
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch e := e.(type) {
	case *record.Fault:
		a.faults[e.Node] = append(a.faults[e.Node], e)
	case *record.Funding:
		a.fundings[e.Account] = append(a.fundings[e.Account], e)
	case *record.Ban:
		a.bans[e.Worker] = e
	case *record.Draw:
		a.noteDraw(e)
	}
}

func (a *audit) noteDraw(e *record.Draw) {
	known := a.seeds[e.Round]
	if known == nil {
		a.seeds[e.Round] = e
	} else if a.breaks(seedStays, known.Seed != e.Seed) {
		a.report(seedStays, "round %d had seed %x at %s, and %x at %s", e.Round, known.Seed[:4], at(known.At), e.Seed[:4], at(e.At))
	}
}

func (a *audit) noteFirst(times map[uint32]record.Time, worker uint32, t record.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if first, ok := times[worker]; !ok || t < first {
		times[worker] = t
	}
}

// before reports whether one time is surely before another, though different hosts took them.
func (a *audit) before(t, u record.Time) bool { return t+a.run.ClockError < u }

// sampled says that the record has only some channels, and their accounts' books.
func (a *audit) sampled() bool { return a.run.Sample > 1 }

func at(t record.Time) time.Duration { return t.Round(time.Millisecond) }
