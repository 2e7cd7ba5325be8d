package disputes

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// refusedFor leaves a gateway the time to bring a dispute to a referee itself.
	refusedFor = time.Minute
	// hearingTime is how long evidence is left to a referee that has been sent it. Most rule in half a second.
	hearingTime = 2 * time.Second
)

// A filing is a dispute or a ruling on its way to a majority of the nodes. The others copy it from those.
type filing struct {
	id     proof.Hash
	record record
	// dispute is replaced by one without evidence once the outbox has it.
	dispute *pb.Dispute
	// written says that the outbox has been given it, and kept that it took it.
	written, kept bool
	// evidenceBytes is 0 if it has no evidence.
	evidenceBytes uint64
	// withReferee says that its evidence is not offered to the nodes yet.
	withReferee bool
	// claimed has the nodes that have taken the claim, and await the evidence.
	// took has those that have given their last answer, and whether each kept it.
	claimed, took map[string]bool
	// failed has the nodes at which a try has failed.
	failed map[string]bool
	// lacking has the nodes that were seen without it. A majority is not enough until each of them has answered.
	lacking map[string]bool
}

func newFiling(id proof.Hash, r record, dispute *pb.Dispute) *filing {
	f := &filing{id: id, record: r, dispute: dispute, claimed: map[string]bool{}, took: map[string]bool{}, failed: map[string]bool{}, lacking: map[string]bool{}}
	if len(dispute.Evidence.GetSource()) > 0 {
		f.evidenceBytes = uint64(proto.Size(dispute))
	}
	return f
}

// Accuse files an output that has failed a check. The rival made one that differs, or is zero. It never waits.
func (d *Tracker) Accuse(receipt *proof.Receipt, rival proof.Key, beside []proof.Profile, evidence *pb.Evidence) {
	d.file(disputeOf(receipt, Open, rival, beside, evidence))
}

// AccuseBeforeReferee is Accuse for a dispute that its gateway takes to a referee. The nodes get the claim at once, and the
// evidence only if there is no ruling in hearingTime, since five more copies would hold up the one that convicts.
func (d *Tracker) AccuseBeforeReferee(receipt *proof.Receipt, rival proof.Key, beside []proof.Profile, evidence *pb.Evidence) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.add(disputeOf(receipt, Open, rival, beside, evidence)); f != nil {
		f.withReferee = true
		time.AfterFunc(hearingTime, func() { d.sendEvidence(f.id) })
	}
}

// SendEvidence is for such a dispute that no referee has taken. It never waits.
func (d *Tracker) SendEvidence(receipt *proof.Receipt) {
	d.sendEvidence(proof.Sum(canon.Marshal(receipt)))
}

func (d *Tracker) sendEvidence(id proof.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if f := d.first(func(f *filing) bool { return f.id == id }); f != nil {
		f.withReferee = false
		d.stir()
	}
}

func disputeOf(receipt *proof.Receipt, ruling pb.Dispute_Ruling, rival proof.Key, beside []proof.Profile, evidence *pb.Evidence) *pb.Dispute {
	dispute := &pb.Dispute{Receipt: canon.Marshal(receipt), Ruling: ruling, Rival: rival[:], Evidence: evidence}
	for i := range beside {
		dispute.Beside = append(dispute.Beside, canon.Marshal(&beside[i]))
	}
	return dispute
}

// Rule files a ruling. It never waits.
func (d *Tracker) Rule(receipt *proof.Receipt, ruling pb.Dispute_Ruling) {
	d.file(&pb.Dispute{Receipt: canon.Marshal(receipt), Ruling: ruling})
}

func (d *Tracker) file(dispute *pb.Dispute) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.add(dispute)
}

// add returns the dispute's filing, or nil if it needs none. It needs the lock.
func (d *Tracker) add(dispute *pb.Dispute) *filing {
	id, r := proof.Sum(dispute.Receipt), recordOf(dispute, time.Now())
	before, known := d.own[id]
	if known && before.ruling >= r.ruling {
		return nil
	}
	if r.ruling == Doubted { // It changes nothing here, and leaves memory for accusations.
		if d.evidenceBytes() > d.config.MaxBytes/2 {
			return nil
		}
		return d.enqueue(id, r, dispute)
	}
	if !known && len(d.own) >= maxDisputes {
		// Another goes in any case, since this gateway may be about to list these bytes.
		for other, o := range d.own {
			delete(d.own, leastNeeded(d.own, other, o))
			break
		}
	}
	d.own[id] = r
	if dispute.Evidence != nil && d.evidenceBytes() > d.config.MaxBytes {
		slog.Warn("neither the ledger nor the disk takes disputes as fast as they come, so one is filed without its evidence")
		dispute = r.claim()
	}
	signal(d.changed)
	return d.enqueue(id, r, dispute)
}

// enqueue puts a filing in the place of any other for that receipt. It needs the lock.
func (d *Tracker) enqueue(id proof.Hash, r record, dispute *pb.Dispute) *filing {
	d.filings = slices.DeleteFunc(d.filings, func(f *filing) bool { return f.id == id })
	added := newFiling(id, r, dispute)
	d.insert(added)
	if len(d.filings) > maxDisputes {
		waiting := make(map[proof.Hash]record, len(d.filings))
		for _, f := range d.filings {
			waiting[f.id] = f.record
		}
		least := leastNeeded(waiting, id, r)
		d.dropFilings(func(f *filing) bool { return f.id == least })
	}
	d.stir()
	return added
}

// fileAgain is for a ruling that a node has been seen to lack. It needs the lock.
func (d *Tracker) fileAgain(id proof.Hash, ruling record, address string) {
	isIt := func(f *filing) bool { return f.id == id }
	if d.first(isIt) == nil {
		d.enqueue(id, ruling, ruling.claim())
	}
	if f := d.first(isIt); f != nil {
		f.lacking[address] = true
	}
}

// insert puts a filing last, but ahead of all doubts unless it is one. It needs the lock.
func (d *Tracker) insert(f *filing) {
	at := len(d.filings)
	for f.record.ruling > Doubted && at > 0 && d.filings[at-1].record.ruling == Doubted {
		at--
	}
	d.filings = slices.Insert(d.filings, at, f)
}

// dropFilings leaves their disputes open only as long as a node has them, or for refusedFor. It needs the lock.
func (d *Tracker) dropFilings(match func(*filing) bool) {
	d.filings = slices.DeleteFunc(d.filings, func(f *filing) bool {
		drop := match(f)
		if r, known := d.own[f.id]; drop && known && r.ruling == Open {
			r.lapsesAt = time.Now().Add(refusedFor)
			d.own[f.id] = r
			time.AfterFunc(refusedFor, func() { signal(d.changed) })
		}
		return drop
	})
}

// resume takes up what an earlier run left in the outbox, however old its files seem: no node may have had it.
func (d *Tracker) resume() {
	kept := d.config.Outbox.records
	for id, r := range kept {
		r.filedAt = time.Now()
		if r.ruling > Doubted {
			d.own[id] = r
		}
		f := newFiling(id, r, r.claim())
		f.written, f.kept, f.evidenceBytes = true, true, r.evidenceBytes
		d.filings = append(d.filings, f)
	}
	slices.SortFunc(d.filings, func(a, b *filing) int { return kept[a.id].filedAt.Compare(kept[b.id].filedAt) })
}

// evidenceBytes is what the filings have in memory. The disputes of a segment share its source.
func (d *Tracker) evidenceBytes() (total int) {
	counted := map[string]bool{}
	for _, f := range d.filings {
		if e := f.dispute.Evidence; e != nil {
			if total += len(e.WorkerOutput); !counted[string(e.SourceStatement)] {
				counted[string(e.SourceStatement)], total = true, total+len(e.Source)
			}
		}
	}
	return total
}

// stir follows each change to the filings. It needs the lock.
func (d *Tracker) stir() {
	close(d.stirred)
	d.stirred = make(chan struct{})
	if d.config.Holds != nil {
		d.config.Holds(d.evidenceBytes() + d.sendingBytes)
	}
}

// await returns once ready, which is called with the lock, reports true. It reports false if ctx has ended.
func (d *Tracker) await(ctx context.Context, ready func() bool) bool {
	for ctx.Err() == nil {
		d.mu.Lock()
		done, stirred := ready(), d.stirred
		d.mu.Unlock()
		if done {
			return true
		}
		select {
		case <-stirred:
		case <-ctx.Done():
		}
	}
	return false
}

func (d *Tracker) first(match func(*filing) bool) *filing {
	if i := slices.IndexFunc(d.filings, match); i >= 0 {
		return d.filings[i]
	}
	return nil
}

// keep makes the outbox hold what the filings do. No node waits for it, so a disk that hangs costs only memory.
func (d *Tracker) keep(ctx context.Context) {
	outbox := d.config.Outbox
	var next *filing
	var finished []proof.Hash
	for d.await(ctx, func() bool {
		next, finished = d.first(func(f *filing) bool { return !f.written }), outbox.others(d.filings)
		return next != nil || len(finished) > 0
	}) {
		if next == nil {
			outbox.forget(finished)
			continue
		}
		err := outbox.file(next.dispute, time.Now())
		if err != nil {
			slog.Error("could not write a dispute to gateway.dir, so only memory has it until the ledger does", "error", err)
		}
		d.mu.Lock()
		if next.written, next.kept = true, err == nil; next.kept {
			next.dispute = next.record.claim()
		}
		d.stir()
		d.mu.Unlock()
	}
}

// answers counts the nodes that have answered a filing, and those that kept it.
func (f *filing) answers(nodes []string) (answered, kept int) {
	for _, address := range nodes {
		if took, ok := f.took[address]; took {
			answered, kept = answered+1, kept+1
		} else if ok {
			answered++
		}
	}
	return answered, kept
}

// finish drops the filings that a majority has, or all have answered. It needs the lock.
func (d *Tracker) finish() {
	nodes := d.config.Nodes.Addresses()
	d.dropFilings(func(f *filing) bool {
		answered, kept := f.answers(nodes)
		awaited := slices.ContainsFunc(nodes, func(address string) bool { return f.lacking[address] && f.owesClaim(address) })
		return 2*kept > len(nodes) && !awaited || answered == len(nodes)
	})
	d.stir()
}

// Flush returns once a majority of the nodes have answered all that was filed here.
func (d *Tracker) Flush(ctx context.Context) error {
	if !d.await(ctx, func() bool {
		nodes := d.config.Nodes.Addresses()
		return d.first(func(f *filing) bool { answered, _ := f.answers(nodes); return 2*answered <= len(nodes) }) == nil
	}) {
		return errors.New("the ledger's nodes did not take its disputes")
	}
	return nil
}
