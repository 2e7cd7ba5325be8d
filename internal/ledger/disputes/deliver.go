package disputes

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// deliver gives a node the filings. A claim bars bytes at every gateway, so it does not wait for its evidence to be asked for.
func (d *Tracker) deliver(ctx context.Context, address string) {
	var loops sync.WaitGroup
	loops.Go(func() { d.deliverClaims(ctx, address) })
	d.deliverEvidence(ctx, address)
	loops.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.filings) > 0 {
		d.finish() // The node has been removed, and may be all that they waited for.
	}
}

// owesClaim is false for a doubt that has evidence, since its claim is of no use without that.
func (f *filing) owesClaim(address string) bool {
	_, answered := f.took[address]
	return !answered && !f.claimed[address] && (f.record.ruling != Doubted || f.evidenceBytes == 0)
}

func (f *filing) owesEvidence(address string) bool {
	_, answered := f.took[address]
	return !answered && !f.owesClaim(address) && !f.withReferee
}

func (d *Tracker) deliverClaims(ctx context.Context, address string) {
	var next *filing
	for d.await(ctx, func() bool {
		next = d.nextClaim(address)
		return next != nil
	}) {
		claim := next.record.claim()
		claim.EvidenceFollows = next.evidenceBytes > 0
		err := d.send(ctx, address, claim)
		if err != nil || !claim.EvidenceFollows {
			d.settle(ctx, address, next, err)
			continue
		}
		d.mu.Lock()
		next.claimed[address] = true
		d.stir()
		d.mu.Unlock()
	}
}

// nextClaim puts first those that the node has not seen, since one that refuses a claim may still hold it. It needs the lock.
func (d *Tracker) nextClaim(address string) *filing {
	return cmp.Or(d.unseenClaim(address), d.first(func(f *filing) bool { return f.owesClaim(address) }))
}

func (d *Tracker) unseenClaim(address string) *filing {
	return d.first(func(f *filing) bool { return f.owesClaim(address) && !f.failed[address] && f.record.ruling > Doubted })
}

func (d *Tracker) deliverEvidence(ctx context.Context, address string) {
	var offered []*filing
	for d.await(ctx, func() bool {
		offered = d.toOffer(address)
		return len(offered) > 0
	}) {
		answers, err := d.offer(ctx, address, offered)
		if err != nil {
			pace.Sleep(ctx, askEvery)
		}
		for i, answer := range answers {
			switch f := offered[i]; answer {
			case send:
				d.settle(ctx, address, f, d.send(ctx, address, d.withEvidence(ctx, f)))
			case notNeeded, noRoom:
				d.answered(address, f, answer == notNeeded)
			case wait:
			}
		}
	}
}

// toOffer returns the first filing of each pair whose evidence a node lacks, so that it can choose among cheats. It needs the lock.
func (d *Tracker) toOffer(address string) (offered []*filing) {
	seen := map[pair]bool{}
	for _, f := range d.filings {
		if len(offered) < maxOffers && f.owesEvidence(address) && !seen[f.record.pair()] {
			offered, seen[f.record.pair()] = append(offered, f), true
		}
	}
	return offered
}

func (d *Tracker) offer(ctx context.Context, address string, filings []*filing) ([]pb.OfferEvidenceResponse_Answer, error) {
	request := new(pb.OfferEvidenceRequest)
	for _, f := range filings {
		offer := f.record.claim()
		offer.EvidenceBytes = f.evidenceBytes
		request.Offers = append(request.Offers, offer)
	}
	ctx, cancel := context.WithTimeout(ctx, offerWait+listTimeout)
	defer cancel()
	response, err := d.config.Nodes.Client(address).OfferEvidence(ctx, request)
	if err == nil && len(response.Answers) != len(filings) {
		return nil, fmt.Errorf("%d answers came to %d offers", len(response.Answers), len(filings))
	}
	return response.GetAnswers(), err
}

// withEvidence returns a filing's whole dispute, or its claim if the disk has lost the evidence.
func (d *Tracker) withEvidence(ctx context.Context, f *filing) *pb.Dispute {
	d.mu.Lock()
	dispute, kept := f.dispute, f.kept
	d.mu.Unlock()
	if kept {
		if whole, err := d.config.Outbox.GetDispute(ctx, &pb.GetDisputeRequest{Receipt: dispute.Receipt}); err == nil && check(d.config.Network, whole) == nil {
			return whole
		}
	}
	return dispute
}

func (d *Tracker) send(ctx context.Context, address string, dispute *pb.Dispute) error {
	count := func(bytes int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.sendingBytes += bytes
		d.stir()
	}
	if dispute.Evidence != nil {
		bytes := 2 * proto.Size(dispute) // It is there encoded too.
		count(bytes)
		defer count(-bytes)
	}
	ctx, cancel := context.WithTimeout(ctx, client.EvidenceTimeout(proto.Size(dispute)))
	defer cancel()
	_, err := d.config.Nodes.Client(address).FileDispute(ctx, dispute)
	return err
}

// settle takes the outcome of sending a filing. One that may succeed later goes last, so that it holds up no other.
func (d *Tracker) settle(ctx context.Context, address string, f *filing, err error) {
	switch code := connect.CodeOf(err); {
	case err == nil:
		d.answered(address, f, true)
	case code == connect.CodeInvalidArgument, code == connect.CodeResourceExhausted, code == connect.CodeFailedPrecondition:
		slog.Warn("a ledger node did not keep a dispute", "error", err)
		d.answered(address, f, false)
	default:
		if moreUnseen := d.putLast(address, f); !moreUnseen {
			pace.Sleep(ctx, askEvery)
		}
	}
}

func (d *Tracker) answered(address string, f *filing, kept bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f.took[address] = kept
	d.finish()
}

// putLast moves a filing that has failed at a node behind the others, though not behind doubts unless it is one.
// It reports whether that was its first try there, and another claim awaits its own.
func (d *Tracker) putLast(address string, f *filing) (moreUnseen bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.Index(d.filings, f); i >= 0 {
		d.filings = slices.Delete(d.filings, i, i+1)
		d.insert(f)
	}
	firstTry := !f.failed[address]
	f.failed[address] = true
	return firstTry && d.unseenClaim(address) != nil
}
