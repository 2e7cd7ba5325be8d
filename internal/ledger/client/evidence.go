package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Evidence is too large for the money group's log, where it would hold up the tickets that listings wait for.
// Each node keeps a copy of its own, which the conviction's hashes vouch for.

const (
	// Evidence may take evidenceGrace, and then its time on a line of 1 Mbit/s.
	evidenceGrace, slowestBytesPerSecond = 30 * time.Second, 125_000
	// depositPause is the wait for a node that is down, or has not applied the conviction yet.
	// It doubles after each round that leaves most nodes without the evidence.
	depositPause, longestDepositPause = time.Second, 10 * time.Minute
)

// EvidenceTimeout is how long that many bytes of evidence may take to reach a node.
func EvidenceTimeout(bytes int) time.Duration {
	return evidenceGrace + time.Duration(bytes)*time.Second/slowestBytesPerSecond
}

// Deposit gives evidence to every node, on connections of their own so that no other call waits behind it.
// It goes on until most have kept it, or have refused it for good, as they do once its bond is no longer held.
// It fails only if ctx ends first, so the caller must keep its copy until then.
func (c *Client) Deposit(ctx context.Context, evidence *pb.Evidence) error {
	var answered []string
	for pause := depositPause; ; pause = min(2*pause, longestDepositPause) {
		nodes := c.network.Nodes()
		left := slices.DeleteFunc(slices.Clone(nodes), func(address string) bool { return slices.Contains(answered, address) })
		more := c.depositAt(ctx, left, evidence)
		if 2*(len(left)-len(more)) < len(nodes) {
			return nil
		}
		if answered = append(answered, more...); !pace.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// depositAt returns the nodes that have kept the evidence, or refused it for good.
func (c *Client) depositAt(ctx context.Context, addresses []string, evidence *pb.Evidence) (answered []string) {
	apart := c.transport.Clone()
	defer apart.CloseIdleConnections()
	var nodes sync.WaitGroup
	failures := make([]error, len(addresses))
	for i, address := range addresses {
		nodes.Go(func() { failures[i] = deposit(ctx, apart, address, evidence) })
	}
	nodes.Wait()
	for i, err := range failures {
		if err != nil {
			slog.Warn("a ledger node did not keep a conviction's evidence", "node", addresses[i], "conviction", fmt.Sprintf("%x", evidence.Conviction), "error", err)
		}
		if err == nil || Refused(err) {
			answered = append(answered, addresses[i])
		}
	}
	return answered
}

// deposit waits for its turn for as long as the node answers. It gives up a node that fails for EvidenceTimeout.
func deposit(ctx context.Context, via http.RoundTripper, address string, evidence *pb.Evidence) error {
	disputeStore, size := disputeStoreAt(via, address), proto.Size(evidence)
	offer := &pb.OfferEvidenceRequest{Offers: []*pb.Dispute{{EvidenceBytes: uint64(size)}}}
	for deadline := time.Now().Add(EvidenceTimeout(size)); ; {
		call, cancel := context.WithDeadline(ctx, deadline)
		turn, err := disputeStore.OfferEvidence(call, offer)
		waiting := err == nil && !slices.Contains(turn.Answers, pb.OfferEvidenceResponse_ANSWER_SEND)
		if err == nil && !waiting {
			_, err = nodeAt(via, address).KeepEvidence(call, evidence)
		}
		if cancel(); waiting {
			deadline = time.Now().Add(EvidenceTimeout(size))
		} else if connect.CodeOf(err) != connect.CodeUnavailable || !pace.Sleep(ctx, depositPause) {
			return err
		}
	}
}

// Evidence returns all that the nodes have for a conviction, as soon as that is whole. It fails only if none answers soundly.
func (c *Client) Evidence(ctx context.Context, network proof.Key, conviction *pb.Conviction) (*pb.Evidence, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		evidence *pb.Evidence
		err      error
	}
	nodes := c.network.Nodes()
	answers := make(chan answer, len(nodes))
	for _, address := range nodes {
		go func() {
			evidence, err := c.Node(address).GetEvidence(ctx, &pb.GetEvidenceRequest{Conviction: conviction.Id})
			if err == nil {
				err = CheckEvidence(network, conviction, evidence)
			}
			answers <- answer{evidence, err}
		}()
	}
	var (
		all     *pb.Evidence
		failure error
	)
	for range nodes {
		a := <-answers
		if a.err != nil {
			failure = a.err
			continue
		}
		all = cmp.Or(all, &pb.Evidence{})
		if proto.Merge(all, a.evidence); len(all.Source) > 0 && len(all.WorkerOutput) > 0 && len(all.RefereeOutput) > 0 {
			break
		}
	}
	if all == nil {
		return nil, failure
	}
	return all, nil
}

// CheckEvidence refuses any part that is not the one which a conviction's signed statements name.
func CheckEvidence(network proof.Key, c *pb.Conviction, e *pb.Evidence) error {
	var receipt, verdict proof.Receipt
	if err := errors.Join(canon.Unmarshal(c.Receipt, &receipt), canon.Unmarshal(c.Verdict, &verdict)); err != nil {
		return err
	}
	switch source, _, named := proof.ParseInput(network, &receipt.Job, e.SourceStatement); {
	case len(e.Source)+len(e.SourceStatement) > 0 && (!named || proof.Sum(e.Source) != source.Hash):
		return fmt.Errorf("the source is not that of conviction %x", c.Id)
	case len(e.WorkerOutput) > 0 && proof.Sum(e.WorkerOutput) != receipt.Output:
		return fmt.Errorf("the worker's output is not that of conviction %x", c.Id)
	case len(e.RefereeOutput) > 0 && proof.Sum(e.RefereeOutput) != verdict.Output:
		return fmt.Errorf("the referee's output is not that of conviction %x", c.Id)
	}
	return nil
}
