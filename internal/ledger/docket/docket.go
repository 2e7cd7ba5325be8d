package docket

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// askEvery is the pace of lists, and of filings that a node did not take.
	askEvery = 250 * time.Millisecond
	// The first is for a list, and the second for a call with evidence.
	listTimeout, evidenceTimeout = 3 * time.Second, 30 * time.Second
	// maxUnfiledBytes bounds the evidence that waits for a node. Past it, a dispute is filed without.
	maxUnfiledBytes = 256 << 20
	// refusedFor leaves a gateway the time to bring a dispute to a referee itself.
	refusedFor = time.Minute
)

// A Docket is safe for concurrent use.
type Docket struct {
	network proof.Key
	nodes   []*node
	view    atomic.Pointer[View]
	// changed asks for a new View.
	changed chan struct{}

	// mu guards own, which holds what was filed here, and the nodes' state.
	mu  sync.Mutex
	own map[proof.Hash]record
}

type node struct {
	api.DocketServiceClient
	// listed is what it last said, and unfiled what it has yet to take, oldest first.
	listed  map[proof.Hash]record
	unfiled []*pb.Dispute
	wake    chan struct{}
}

// A View is what all nodes have said, with what was filed here. It is never changed.
type View struct {
	// Open holds the disputes that have no ruling, oldest first.
	Open []Claim
	// Accused holds their workers.
	Accused map[proof.Key]bool
	failed  map[output]bool
}

// A Claim is an output that awaits a ruling.
type Claim struct {
	proof.Receipt
	FiledAt time.Time
}

type output struct {
	channel string
	hash    proof.Hash
}

// Failed reports whether these bytes have failed a check in the channel, at any position, and no referee has cleared them.
func (v *View) Failed(channel string, hash proof.Hash) bool { return v.failed[output{channel, hash}] }

// New returns a docket that takes filings at once, and passes them on while Run runs.
func New(network proof.Key, nodes []api.DocketServiceClient) *Docket {
	d := &Docket{network: network, own: map[proof.Hash]record{}, changed: make(chan struct{}, 1)}
	for _, client := range nodes {
		d.nodes = append(d.nodes, &node{DocketServiceClient: client, listed: map[proof.Hash]record{}, wake: make(chan struct{}, 1)})
	}
	d.view.Store(new(View))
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
	for _, n := range d.nodes {
		loops.Go(func() { d.follow(ctx, n) })
		loops.Go(func() { d.pass(ctx, n) })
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
	maps.DeleteFunc(d.own, func(_ proof.Hash, r record) bool { return time.Since(r.filedAt) > keptFor })
	all := maps.Clone(d.own)
	for _, n := range d.nodes {
		for id, r := range n.listed {
			if known, ok := all[id]; !ok || r.ruling > known.ruling {
				all[id] = r
			}
			if own, ok := d.own[id]; ok && r.ruling > own.ruling {
				d.own[id] = r
			}
		}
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
		if v.failed[output{receipt.Job.Channel, receipt.Output}] = true; r.ruling == Open {
			v.Open, v.Accused[receipt.Worker] = append(v.Open, Claim{receipt, r.filedAt}), true
		}
	}
	slices.SortFunc(v.Open, func(a, b Claim) int { return a.FiledAt.Compare(b.FiledAt) })
	return v
}

// follow keeps what a node last said while it is out of reach.
func (d *Docket) follow(ctx context.Context, n *node) {
	request := new(pb.ListDisputesRequest)
	for again := true; again; again = pace.Sleep(ctx, pace.Until(askEvery)) {
		call, cancel := context.WithTimeout(ctx, listTimeout)
		list, err := n.ListDisputes(call, request)
		if cancel(); err != nil || list.Era == request.Era && len(list.Disputes) == 0 {
			continue
		}
		d.mu.Lock()
		if list.Era != request.Era {
			clear(n.listed)
		}
		for _, listed := range list.Disputes {
			filedAt := time.Now().Add(-time.Duration(listed.AgeMs) * time.Millisecond)
			n.listed[proof.Sum(listed.Receipt)] = record{receipt: listed.Receipt, ruling: listed.Ruling, filedAt: filedAt}
		}
		d.mu.Unlock()
		request = &pb.ListDisputesRequest{Era: list.Era, Serial: list.Serial}
		signal(d.changed)
	}
}

// Accuse files an output that has failed a check. It never waits, and keeps the evidence until every node has it.
func (d *Docket) Accuse(receipt *proof.Receipt, beside []proof.Profile, evidence *pb.Evidence) {
	dispute := &pb.Dispute{Receipt: canon.Marshal(receipt), Evidence: evidence}
	for i := range beside {
		dispute.Beside = append(dispute.Beside, canon.Marshal(&beside[i]))
	}
	d.file(dispute)
}

// Rule files a ruling. It never waits.
func (d *Docket) Rule(receipt *proof.Receipt, ruling pb.Dispute_Ruling) {
	d.file(&pb.Dispute{Receipt: canon.Marshal(receipt), Ruling: ruling})
}

func (d *Docket) file(dispute *pb.Dispute) {
	d.mu.Lock()
	defer d.mu.Unlock()
	id := proof.Sum(dispute.Receipt)
	if r, known := d.own[id]; known && r.ruling >= dispute.Ruling {
		return
	}
	if len(d.own) >= maxDisputes {
		least, _ := leastNeeded(d.own)
		delete(d.own, least)
	}
	if _, known := d.own[id]; known || len(d.own) < maxDisputes {
		d.own[id] = record{receipt: dispute.Receipt, ruling: dispute.Ruling, filedAt: time.Now()}
	}
	for _, n := range d.nodes {
		n.queue(dispute)
	}
	signal(d.changed)
}

func (n *node) queue(dispute *pb.Dispute) {
	n.unfiled = slices.DeleteFunc(n.unfiled, func(o *pb.Dispute) bool { return bytes.Equal(o.Receipt, dispute.Receipt) })
	held := 0
	for _, o := range n.unfiled {
		held += len(o.Evidence.GetSource()) + len(o.Evidence.GetWorkerOutput())
	}
	if held > maxUnfiledBytes && dispute.Evidence != nil {
		slog.Warn("a ledger node is too far behind to be sent a dispute's evidence")
		dispute = &pb.Dispute{Receipt: dispute.Receipt}
	}
	n.unfiled = append(slices.Delete(n.unfiled, 0, max(len(n.unfiled)+1-maxDisputes, 0)), dispute)
	signal(n.wake)
}

// pass gives a node what was filed here, one dispute at a time.
func (d *Docket) pass(ctx context.Context, n *node) {
	for ctx.Err() == nil {
		var next *pb.Dispute
		d.mu.Lock()
		if len(n.unfiled) > 0 {
			next = n.unfiled[0]
		}
		d.mu.Unlock()
		if next == nil {
			select {
			case <-n.wake:
			case <-ctx.Done():
			}
			continue
		}
		call, cancel := context.WithTimeout(ctx, evidenceTimeout)
		_, err := n.FileDispute(call, next)
		cancel()
		switch connect.CodeOf(err) {
		case connect.CodeInvalidArgument, connect.CodeResourceExhausted, connect.CodeFailedPrecondition:
			slog.Warn("a ledger node did not keep a dispute", "error", err)
			time.AfterFunc(refusedFor, func() { d.closeIfUnkept(proof.Sum(next.Receipt)) })
		default:
			if err != nil {
				pace.Sleep(ctx, askEvery)
				continue
			}
		}
		d.mu.Lock()
		n.unfiled = slices.DeleteFunc(n.unfiled, func(o *pb.Dispute) bool { return o == next })
		d.mu.Unlock()
	}
}

// closeIfUnkept ends a dispute that every node has refused. No referee would ever hear of it.
func (d *Docket) closeIfUnkept(id proof.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.own[id]
	if r.ruling == Open && !slices.ContainsFunc(d.nodes, func(n *node) bool {
		return n.listed[id].receipt != nil || slices.ContainsFunc(n.unfiled, func(o *pb.Dispute) bool { return bytes.Equal(o.Receipt, r.receipt) })
	}) {
		r.ruling = Rejected
		d.own[id] = r
		signal(d.changed)
	}
}

// Flush returns once a majority of the nodes have all that was filed here.
func (d *Docket) Flush(ctx context.Context) error {
	for {
		behind := 0
		d.mu.Lock()
		for _, n := range d.nodes {
			behind += min(len(n.unfiled), 1)
		}
		d.mu.Unlock()
		if behind == 0 || 2*behind < len(d.nodes) {
			return nil
		} else if !pace.Sleep(ctx, askEvery/5) {
			return errors.New("the ledger's nodes did not take its disputes")
		}
	}
}

// ErrNoEvidence says that no node that answered has a claim's evidence. They were all of them, or a majority that have the claim.
var ErrNoEvidence = errors.New("no ledger node has kept its evidence")

// Evidence returns a claim's source and output, and the other renditions that were made with it, from the first node that has them.
func (d *Docket) Evidence(ctx context.Context, receipt *proof.Receipt) (*pb.Evidence, []proof.Profile, error) {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	request, answers := &pb.GetDisputeRequest{Receipt: canon.Marshal(receipt)}, make(chan *pb.Dispute, len(d.nodes))
	var lacking, refused atomic.Int64
	for _, n := range d.nodes {
		go func() {
			dispute, err := n.GetDispute(ctx, request) // Any one will do.
			if connect.CodeOf(err) == connect.CodeNotFound {
				d.mu.Lock()
				if lacking.Add(1); n.listed[proof.Sum(request.Receipt)].receipt != nil {
					refused.Add(1)
				}
				d.mu.Unlock()
			}
			answers <- dispute
		}()
	}
	for range d.nodes {
		dispute := <-answers
		if len(dispute.GetEvidence().GetSource()) == 0 || !bytes.Equal(dispute.Receipt, request.Receipt) {
			continue
		}
		err := check(d.network, dispute)
		beside := make([]proof.Profile, len(dispute.Beside))
		for i := range beside {
			err = errors.Join(err, canon.Unmarshal(dispute.Beside[i], &beside[i]))
		}
		if err == nil {
			return dispute.Evidence, beside, nil
		}
	}
	if int(lacking.Load()) == len(d.nodes) || 2*int(refused.Load()) > len(d.nodes) {
		return nil, nil, ErrNoEvidence
	}
	return nil, nil, errors.New("no ledger node that answered has its evidence")
}
