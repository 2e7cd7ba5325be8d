package audit

import (
	"fmt"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// An audit holds the few facts that concern the whole run.
type audit struct {
	tallies
	run     *record.Run
	workers map[proof.Key]uint32
	// isWorker has the names of the workers, referees apart.
	isWorker          map[string]bool
	byChannel, byBook *bins

	// mu guards the rest while the files are sorted, and doubts after that.
	mu       sync.Mutex
	faults   faults
	slow     map[moment]bool
	seeds    map[ticket.Round]*record.Draw
	fundings map[uint32][]*record.Funding
	bans     map[uint32]*record.Ban
	// cheated is when each worker first sent what no honest one would. findings are by cheat.
	cheated  map[uint32]record.Time
	findings map[uint32][]*record.Finding
	// disconnects has, in no order, when each link ended.
	disconnects map[link][]record.Time
	// linkStalls has when each link's worker may have left its messages unread or unwritten.
	linkStalls map[link][]span
	hostStalls []*record.HostStall
	// gatewayStalls are by name.
	gatewayStalls map[string][]span
	// covered has the results that must be paid even if they were late.
	covered map[record.TaskKey]bool
	// doubts has the right results that may not have been earned, and why.
	doubts map[record.TaskKey]allowance
	// uses has the tasks whose tickets were not surely for a listed job.
	uses map[record.TaskKey]use
	// takeovers has the tasks of each listed position that more than one gateway worked on.
	takeovers map[record.TaskKey]*takeover
	// quickest is, by rendition, the least time that any right result of an honest worker took.
	quickest map[uint8]time.Duration
	ledger   ledgerHistory
	debts    debts
	// unreported adds up the prizes of the books that an inspection lacked, though their tickets were out.
	unreported map[accountView]uint64
	mishaps    map[segmentKey][]*record.Mishap
	// vanished is by channel. These mishaps have no Segment.
	vanished map[uint32][]*record.Mishap
}

// A segmentKey is a channel, and the Index of one of its segments.
type segmentKey struct {
	channel uint32
	index   uint64
}

func newAudit(run *record.Run) *audit {
	a := &audit{
		run: run, workers: map[proof.Key]uint32{}, isWorker: map[string]bool{}, faults: faults{}, slow: map[moment]bool{},
		mishaps:  map[segmentKey][]*record.Mishap{},
		vanished: map[uint32][]*record.Mishap{},
		seeds:    map[ticket.Round]*record.Draw{},
		fundings: map[uint32][]*record.Funding{}, bans: map[uint32]*record.Ban{},
		cheated: map[uint32]record.Time{}, findings: map[uint32][]*record.Finding{},
		disconnects: map[link][]record.Time{}, linkStalls: map[link][]span{}, gatewayStalls: map[string][]span{}, covered: map[record.TaskKey]bool{},
		doubts: map[record.TaskKey]allowance{}, uses: map[record.TaskKey]use{}, quickest: map[uint8]time.Duration{},
		takeovers: map[record.TaskKey]*takeover{}, unreported: map[accountView]uint64{},
		debts: debts{paid: map[debtKey]bool{}, byTicket: map[record.TaskKey]*debt{}},
	}
	for i, w := range run.Workers {
		a.workers[w.Key], a.isWorker[w.Name] = uint32(i), !w.Referee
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
	log := newWorkLog()
	var unknown record.Event
	ofChannel := func(channel uint32, known bool, e record.Event) {
		if !known || int(channel) >= len(a.run.Channels) {
			unknown = e
			return
		}
		a.byChannel.write(channel, e)
	}
	ofRequest := func(r *record.Request, e record.Event) { ofChannel(r.Channel, a.knows(r.Gateway, r.Rendition), e) }
	ofTask := func(key record.TaskKey, e record.Event) {
		if t := log.tasks[key]; t != nil {
			ofChannel(t.channel, true, e)
		}
	}
	err := record.ReadFile(path, func(e record.Event) {
		log.note(e)
		switch e := e.(type) {
		case *record.Segment:
			ofChannel(e.Channel, true, e)
		case *record.Capture:
			ofChannel(e.Channel, true, e)
		case *record.Suspension:
			ofChannel(e.Channel, true, e)
		case *record.Intrusion:
			ofRequest(&e.Request, e)
		case *record.Examination:
			ofChannel(e.Channel, len(e.Outputs) == len(a.rungs()), e)
		case *record.Recorded:
			ofChannel(e.Channel, len(e.Hashes) == len(a.run.Ladder), e)
		case *record.Offer:
			ofChannel(e.Channel, true, e)
		case *record.KeptSource:
			ofChannel(e.Channel, true, e)
		case *record.PushAttempt:
			ofChannel(e.Channel, true, e)
		case *record.Playlist:
			a.noteSpeed(e)
			ofRequest(&e.Request, e)
		case *record.Fetch:
			ofRequest(&e.Request, e)
		case *record.Proof:
			ofRequest(&e.Request, e)
		case *record.PartList:
			ofRequest(&e.Request, e)
		case *record.PartFetch:
			ofRequest(&e.Request, e)
		case *record.PartReceipt:
			if e.Spoiled {
				a.noteCheating(e.Worker, e.At)
			}
			ofTask(e.TaskKey, e)
		case *record.Task:
			ofChannel(e.Channel, a.knows(e.Gateway, e.Rendition) && int(e.Worker) < len(a.run.Workers), e)
		case *record.Reply:
			if e.Quality != record.Right && e.Quality != record.Declined {
				a.noteCheating(e.Worker, e.At)
			}
			ofTask(e.TaskKey, e)
		case *record.Cancel:
			ofTask(e.TaskKey, e)
		case *record.Acknowledgement:
			ofTask(e.TaskKey, e)
		case *record.Trailer:
			for _, key := range log.assignment(e.TaskKey) {
				own := *e
				own.TaskKey = key
				ofTask(key, &own)
			}
		case *record.Repay:
			ofTask(e.TaskKey, e)
		case *record.Finding:
			if int(e.Referee) >= len(a.run.Workers) {
				unknown = e
			}
			a.keep(e)
		case *record.Redemption:
			a.byBook.write(bookKey(e.Book), e)
		default:
			a.keep(e)
		}
	})
	if err == nil && unknown != nil {
		return fmt.Errorf("%s names what run.json does not have: %+v", path, unknown)
	}
	if err == nil {
		a.readLog(log)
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
	case *record.Mishap:
		key := segmentKey{e.Channel, e.Index}
		a.mishaps[key] = append(a.mishaps[key], e)
		if e.Kind == record.Vanished {
			a.vanished[e.Channel] = append(a.vanished[e.Channel], e)
		}
	case *record.Ban:
		a.bans[e.Worker] = e
	case *record.Finding:
		if cheat, ok := a.workers[e.Cheat]; ok {
			a.findings[cheat] = append(a.findings[cheat], e)
		}
	case *record.HostStall:
		a.hostStalls = append(a.hostStalls, e)
	case *record.GatewayStall:
		a.gatewayStalls[e.Gateway] = append(a.gatewayStalls[e.Gateway], span{e.Began, e.Ended})
	case *record.LinkStall:
		l := link{e.Worker, e.Gateway}
		a.linkStalls[l] = append(a.linkStalls[l], span{e.Began, e.Ended})
	case *record.Disconnect:
		l := link{e.Worker, e.Gateway}
		a.disconnects[l] = append(a.disconnects[l], e.At)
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

func (a *audit) noteCheating(worker uint32, when record.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if first, ok := a.cheated[worker]; !ok || when < first {
		a.cheated[worker] = when
	}
}

// honest reports whether a worker sent nothing wrong in the whole run.
func (a *audit) honest(worker uint32) bool {
	_, cheated := a.cheated[worker]
	return !cheated && (!a.sampled() || a.run.Workers[worker].Honest())
}

// before reports whether one time is surely before another, though different hosts took them.
func (a *audit) before(t, u record.Time) bool { return t+a.run.ClockError < u }

// sampled says that the record has only some channels, and their accounts' books.
func (a *audit) sampled() bool { return a.run.Sample > 1 }

func at(t record.Time) time.Duration { return t.Round(time.Millisecond) }
