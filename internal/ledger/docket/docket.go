package docket

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Config is what a Docket needs. Only one that accuses needs more than Network and Nodes.
type Config struct {
	Network proof.Key
	Nodes   Nodes
	// Outbox keeps what was filed here until the nodes have it, if it is set.
	Outbox *Store
	// Holds is told how many bytes of evidence are in memory. It must not wait. Past MaxBytes, a dispute is filed without.
	Holds    func(bytes int)
	MaxBytes int
}

// A Docket is safe for concurrent use.
type Docket struct {
	config Config
	view   atomic.Pointer[View]
	// changed asks for a new View.
	changed chan struct{}
	doubts  *rate.Limiter

	mu sync.Mutex
	// own holds what was filed here, and listed what each node last said.
	own       map[proof.Hash]record
	listed    map[string]map[proof.Hash]record
	answering map[string]bool
	// filings is in the order of sending. stirred is closed at each change.
	filings      []*filing
	sendingBytes int
	stirred      chan struct{}
}

// A View is what all nodes have said, with what was filed here. It is never changed.
type View struct {
	// Open holds the disputes that have no ruling, oldest first.
	Open []Claim
	// Accused holds their workers.
	Accused map[proof.Key]bool
	// Doubted holds the outputs that nobody has checked, oldest first.
	Doubted []Claim
	failed  map[output]bool
}

// A Claim is an output that awaits a ruling.
type Claim struct {
	proof.Receipt
	// Rival is a worker whose output differs, if there is one.
	Rival   proof.Key
	FiledAt time.Time
}

type output struct {
	channel string
	hash    proof.Hash
}

// Failed reports whether these bytes have failed a check in the channel, at any position, and no referee has cleared them.
func (v *View) Failed(channel string, hash proof.Hash) bool { return v.failed[output{channel, hash}] }

// New returns a docket that takes filings at once, and passes them on while Run runs.
func New(config Config) *Docket {
	d := &Docket{
		config: config, changed: make(chan struct{}, 1), stirred: make(chan struct{}), doubts: rate.NewLimiter(doubtBytesPerSecond, doubtBurst),
		own: map[proof.Hash]record{}, listed: map[string]map[proof.Hash]record{}, answering: map[string]bool{},
	}
	if config.Outbox != nil {
		d.resume()
	}
	d.view.Store(merge(d.records()))
	signal(d.changed)
	return d
}

// View never waits.
func (d *Docket) View() *View { return d.view.Load() }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Run follows the nodes until ctx ends, and tells of each new View.
func (d *Docket) Run(ctx context.Context, tell func(*View)) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { d.config.Nodes.each(ctx, d.follow) })
	loops.Go(func() { d.config.Nodes.each(ctx, d.pass) })
	if d.config.Outbox != nil {
		go d.keep(ctx) // A disk that hangs must not keep the process from ending.
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.changed:
			d.view.Store(merge(d.records()))
			tell(d.View())
		}
	}
}

func (d *Docket) records() map[proof.Hash]record {
	d.mu.Lock()
	defer d.mu.Unlock()
	expired := func(_ proof.Hash, r record) bool { return time.Since(r.filedAt) > keptFor }
	maps.DeleteFunc(d.own, expired)
	all := map[proof.Hash]record{}
	for _, listed := range d.listed {
		maps.DeleteFunc(listed, expired)
		for id, r := range listed {
			if known, ok := all[id]; !ok || r.ruling > known.ruling {
				all[id] = r
			}
		}
	}
	for id, own := range d.own {
		switch listed, ok := all[id]; {
		case ok && listed.ruling > own.ruling:
			d.own[id] = listed
			continue
		case !ok && own.ruling == Open && !own.lapsesAt.IsZero() && !time.Now().Before(own.lapsesAt):
			own.ruling = Rejected // No referee will hear of it, and its bytes stay barred.
		}
		all[id] = own
	}
	return all
}

func merge(records map[proof.Hash]record) *View {
	v := &View{Accused: map[proof.Key]bool{}, failed: map[output]bool{}}
	for _, r := range records {
		var receipt proof.Receipt
		if r.ruling == Cleared || canon.Unmarshal(r.receipt, &receipt) != nil {
			continue
		}
		if r.ruling == Doubted {
			v.Doubted = append(v.Doubted, Claim{receipt, r.rival, r.filedAt})
		} else if v.failed[output{receipt.Job.Channel, receipt.Output}] = true; r.ruling == Open {
			v.Open, v.Accused[receipt.Worker] = append(v.Open, Claim{receipt, r.rival, r.filedAt}), true
		}
	}
	for _, claims := range [][]Claim{v.Open, v.Doubted} {
		slices.SortFunc(claims, func(a, b Claim) int { return a.FiledAt.Compare(b.FiledAt) })
	}
	return v
}

// follow keeps what a node last said while it is out of reach.
func (d *Docket) follow(ctx context.Context, address string) {
	d.config.Nodes.follow(ctx, address, func(disputes []*pb.Dispute, all bool, err error) bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.answering[address] != (err == nil) {
			d.answering[address] = err == nil
			d.stir()
		}
		if err != nil || !all && len(disputes) == 0 {
			return true
		}
		if all {
			d.listed[address] = map[proof.Hash]record{}
		}
		for _, listed := range disputes {
			id := proof.Sum(listed.Receipt)
			d.listed[address][id] = recordOf(listed, filedAt(listed))
			// Full nodes drop a ruling first, perhaps before this one has copied it.
			if own, known := d.own[id]; known && own.ruling > listed.Ruling && d.first(func(f *filing) bool { return f.id == id }) == nil {
				d.enqueue(id, own, own.claim())
			}
		}
		signal(d.changed)
		return true
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.listed, address)
	delete(d.answering, address)
	if len(d.filings) > 0 {
		d.finish() // It may be all that they waited for.
	}
}

// ErrNoEvidence says that no node that answered has a claim's evidence. They were all of them, or a majority that have the claim.
var ErrNoEvidence = errors.New("no ledger node has kept its evidence")

// Evidence returns a claim's source and output, and the other renditions that were made with it, from the first node that has them.
func (d *Docket) Evidence(ctx context.Context, receipt *proof.Receipt) (*pb.Evidence, []proof.Profile, error) {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	nodes := d.config.Nodes.Addresses()
	request, answers := &pb.GetDisputeRequest{Receipt: canon.Marshal(receipt)}, make(chan *pb.Dispute, len(nodes))
	var lacking, refused atomic.Int64
	for _, address := range nodes {
		go func() {
			dispute, err := d.config.Nodes.Client(address).GetDispute(ctx, request) // Any one will do.
			if connect.CodeOf(err) == connect.CodeNotFound {
				d.mu.Lock()
				if lacking.Add(1); d.listed[address][proof.Sum(request.Receipt)].receipt != nil {
					refused.Add(1)
				}
				d.mu.Unlock()
			}
			answers <- dispute
		}()
	}
	for range nodes {
		dispute := <-answers
		if len(dispute.GetEvidence().GetSource()) == 0 || !bytes.Equal(dispute.Receipt, request.Receipt) {
			continue
		}
		err := check(d.config.Network, dispute)
		beside := make([]proof.Profile, len(dispute.Beside))
		for i := range beside {
			err = errors.Join(err, canon.Unmarshal(dispute.Beside[i], &beside[i]))
		}
		if err == nil {
			return dispute.Evidence, beside, nil
		}
	}
	if int(lacking.Load()) == len(nodes) || 2*int(refused.Load()) > len(nodes) {
		return nil, nil, ErrNoEvidence
	}
	return nil, nil, errors.New("no ledger node that answered has its evidence")
}
