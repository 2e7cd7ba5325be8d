package disputes

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Config is what a Tracker needs. Only one that accuses needs more than Network and Nodes.
type Config struct {
	Network proof.Key
	Nodes   Nodes
	// Polls has it list every node's disputes, as a referee must. Otherwise it knows what Hear is told, and lists only the nodes that are silent.
	Polls bool
	// IsRevoked judges the gateways whose claims a silent node holds. Without it, those count for nothing.
	IsRevoked func(gateway string) bool
	// Outbox keeps what was filed here until the nodes have it, if it is set.
	Outbox *Store
	// Holds is told how many bytes of evidence are in memory. It must not wait. Past MaxBytes, a dispute is filed without.
	Holds    func(bytes int)
	MaxBytes int
}

// A Tracker is safe for concurrent use.
type Tracker struct {
	config Config
	view   atomic.Pointer[View]
	// changed asks for a new View.
	changed chan struct{}
	doubts  *rate.Limiter

	mu sync.Mutex
	// own holds what was filed here, and listed what each node last said.
	own    map[proof.Hash]record
	listed map[string]map[proof.Hash]record
	// unconfirmed holds what only a former leader has said.
	unconfirmed map[proof.Hash]record
	// silent has when the leader last said that it does not hear each node.
	silent map[string]time.Time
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
	// staleAt is when time alone may change it.
	staleAt time.Time
}

// A Claim is an output that awaits a ruling.
type Claim struct {
	proof.Receipt
	// Rival is a worker whose output differs, if there is one.
	Rival   proof.Key
	FiledAt time.Time
	// EvidenceFollows says that it cannot be heard yet, since only its gateway has the evidence.
	EvidenceFollows bool
}

func (c *Claim) pair() pair { return pair{c.Worker, c.Rival} }

type output struct {
	channel string
	hash    proof.Hash
}

// Failed reports whether these bytes have failed a check in the channel, at any position, and no referee has cleared them.
func (v *View) Failed(channel string, hash proof.Hash) bool { return v.failed[output{channel, hash}] }

// New returns a tracker that takes filings at once, and passes them on while Run runs.
func New(config Config) *Tracker {
	d := &Tracker{
		config: config, changed: make(chan struct{}, 1), stirred: make(chan struct{}), doubts: rate.NewLimiter(doubtBytesPerSecond, doubtBurst),
		own: map[proof.Hash]record{}, listed: map[string]map[proof.Hash]record{}, silent: map[string]time.Time{},
	}
	if config.Outbox != nil {
		d.resume()
	}
	d.view.Store(merge(d.records()))
	signal(d.changed)
	return d
}

// View never waits.
func (d *Tracker) View() *View { return d.view.Load() }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Run follows the nodes until ctx ends, and tells of each new View.
func (d *Tracker) Run(ctx context.Context, tell func(*View)) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { Nodes{d.polledNodes, d.config.Nodes.Client}.each(ctx, d.poll) })
	loops.Go(func() { d.config.Nodes.each(ctx, d.deliver) })
	if d.config.Outbox != nil {
		go d.keep(ctx) // A disk that hangs must not keep the process from ending.
	}
	for stale := time.NewTimer(keptFor); ; {
		select {
		case <-ctx.Done():
			return
		case <-d.changed:
		case <-stale.C:
		}
		view := merge(d.records())
		d.view.Store(view)
		tell(view)
		stale.Reset(time.Until(view.staleAt))
	}
}

func (d *Tracker) records() map[proof.Hash]record {
	d.mu.Lock()
	defer d.mu.Unlock()
	expired := func(_ proof.Hash, r record) bool { return time.Since(r.filedAt) > keptFor }
	maps.DeleteFunc(d.own, expired)
	all := map[proof.Hash]record{}
	for _, listed := range d.listed {
		maps.DeleteFunc(listed, expired)
		for id, r := range listed {
			if known, ok := all[id]; !ok || r.ruling > known.ruling || r.ruling == known.ruling && !r.promised {
				all[id] = r
			}
		}
	}
	for id, own := range d.own {
		switch listed, ok := all[id]; {
		case ok && listed.ruling > own.ruling:
			d.own[id] = listed
			continue
		case ok && listed.ruling == own.ruling:
			own.promised = listed.promised
		case !ok && own.ruling == Open && !own.lapsesAt.IsZero() && !time.Now().Before(own.lapsesAt):
			own.ruling = Rejected // No referee will hear of it, and its bytes stay barred.
		}
		all[id] = own
	}
	return all
}

// promisedFor is how long a dispute whose evidence does not come has its worker's jobs checked. Its gateway may be lost for good.
// Its bytes stay barred, and it is open again if the evidence comes.
const promisedFor = time.Minute

func merge(records map[proof.Hash]record) *View {
	v := &View{Accused: map[proof.Key]bool{}, failed: map[output]bool{}, staleAt: time.Now().Add(time.Hour)}
	for _, r := range records {
		var receipt proof.Receipt
		if r.ruling == Cleared || canon.Unmarshal(r.receipt, &receipt) != nil {
			continue
		}
		claim := Claim{receipt, r.rival, r.filedAt, r.evidenceFollows()}
		if r.ruling == Doubted {
			v.Doubted = append(v.Doubted, claim)
			continue
		}
		v.failed[output{receipt.Job.Channel, receipt.Output}] = true
		if r.ruling != Open || claim.EvidenceFollows && time.Since(r.filedAt) >= promisedFor {
			continue
		}
		v.Open, v.Accused[receipt.Worker] = append(v.Open, claim), true
		if lapse := r.filedAt.Add(promisedFor); claim.EvidenceFollows && lapse.Before(v.staleAt) {
			v.staleAt = lapse
		}
	}
	for _, claims := range [][]Claim{v.Open, v.Doubted} {
		slices.SortFunc(claims, func(a, b Claim) int { return a.FiledAt.Compare(b.FiledAt) })
	}
	return v
}

// poll keeps what a node last said while it is out of reach.
func (d *Tracker) poll(ctx context.Context, address string) {
	d.config.Nodes.follow(ctx, address, func(list *pb.ListDisputesResponse, all bool, err error) bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		if err == nil && all {
			delete(d.listed, address)
			signal(d.changed)
		}
		d.take(address, slices.Concat(list.GetDisputes(), d.vouchedFor(list.GetHeld())))
		return true
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.listed, address)
}

func (d *Tracker) listedBy(address string) map[proof.Hash]record {
	if d.listed[address] == nil {
		d.listed[address] = map[proof.Hash]record{}
	}
	return d.listed[address]
}

// take adds to what a node has said. It needs the lock.
func (d *Tracker) take(address string, disputes []*pb.Dispute) {
	said := d.listedBy(address)
	for _, listed := range disputes {
		id := proof.Sum(listed.Receipt)
		said[id] = recordOf(listed, filedAt(listed))
		// Full nodes drop a ruling first, perhaps before this one has copied it.
		if own, known := d.own[id]; known && own.ruling > listed.Ruling {
			d.fileAgain(id, own, address)
		}
		signal(d.changed)
	}
}
