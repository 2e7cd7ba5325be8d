package disputes

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// nextNodeAfter is how long a node has to send evidence, before the next is asked too.
const nextNodeAfter = time.Second

// ErrNoEvidence says that no node that answered has a claim's evidence. They were all of them, or a majority that have the claim.
var ErrNoEvidence = errors.New("no ledger node has kept its evidence")

type fetched struct {
	address string
	dispute *pb.Dispute
	err     error
}

// Evidence returns a claim's source and output, and the other renditions that were made with it. It asks one node after another.
func (d *Tracker) Evidence(ctx context.Context, receipt *proof.Receipt) (*pb.Evidence, []proof.Profile, error) {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	nodes := d.config.Nodes.Addresses()
	request, answers := &pb.GetDisputeRequest{Receipt: canon.Marshal(receipt)}, make(chan fetched, len(nodes))
	unasked, lacking, refused := rand.Perm(len(nodes)), 0, 0
	for answered := 0; answered < len(nodes); {
		if len(unasked) > 0 {
			go func(address string) {
				dispute, err := d.config.Nodes.Client(address).GetDispute(ctx, request)
				answers <- fetched{address, dispute, err}
			}(nodes[unasked[0]])
			unasked = unasked[1:]
		}
		select {
		case <-time.After(nextNodeAfter):
		case a := <-answers:
			if beside, ok := d.isSound(a.dispute, request.Receipt); ok {
				return a.dispute.Evidence, beside, nil
			}
			if answered++; connect.CodeOf(a.err) != connect.CodeNotFound {
				continue
			}
			if lacking++; d.hasListed(a.address, request.Receipt) {
				refused++
			}
		}
	}
	if lacking == len(nodes) || 2*refused > len(nodes) {
		return nil, nil, ErrNoEvidence
	}
	return nil, nil, errors.New("no ledger node that answered has its evidence")
}

// isSound reports whether a dispute has the evidence for a receipt.
func (d *Tracker) isSound(dispute *pb.Dispute, receipt []byte) (beside []proof.Profile, ok bool) {
	if len(dispute.GetEvidence().GetSource()) == 0 || !bytes.Equal(dispute.Receipt, receipt) {
		return nil, false
	}
	err := check(d.config.Network, dispute)
	beside = make([]proof.Profile, len(dispute.Beside))
	for i := range beside {
		err = errors.Join(err, canon.Unmarshal(dispute.Beside[i], &beside[i]))
	}
	return beside, err == nil
}

func (d *Tracker) hasListed(address string, receipt []byte) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.listed[address][proof.Sum(receipt)].receipt != nil
}
