package disputes

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Bytes that have failed a check are barred on their channel, in whichever cell that goes on. The dispute is heard where its
// evidence is, so another cell gets the claim, and later the ruling. Only the heir of a lost cell gets the evidence too.

// A Cell is one cell's dispute stores, with what each node last listed. It is safe for concurrent use.
type Cell struct {
	nodes Nodes

	mu    sync.Mutex
	lists map[string]nodeList
}

// A nodeList is never changed.
type nodeList struct {
	era, serial uint64
	claims      map[proof.Hash]listedClaim
}

type listedClaim struct {
	record
	channel string
}

// NewCell calls no node yet.
func NewCell(nodes Nodes) *Cell { return &Cell{nodes: nodes, lists: map[string]nodeList{}} }

// CarryBars files this cell's disputes and rulings in the other cells that lack them. cellsOf names those for a channel.
// A cell that does not answer holds up no other.
func (c *Cell) CarryBars(ctx context.Context, cellsOf func(channel string) []*Cell) error {
	claims, err := c.list(ctx)
	if err != nil {
		return err
	}
	owed := map[*Cell][]record{}
	for _, claim := range claims {
		if claim.ruling == Doubted || time.Since(claim.filedAt) >= keptFor {
			continue
		}
		for _, to := range cellsOf(claim.channel) {
			owed[to] = append(owed[to], claim.record)
		}
	}
	failures := make(chan error)
	for to, records := range owed {
		go func() { failures <- to.takeBars(ctx, records) }()
	}
	for range owed {
		err = errors.Join(err, <-failures)
	}
	return err
}

func (c *Cell) takeBars(ctx context.Context, records []record) error {
	claims, err := c.list(ctx)
	if err != nil {
		return err
	}
	var lacking []*pb.Dispute
	for _, r := range records {
		if has, known := claims[proof.Sum(r.receipt)]; known && has.ruling < r.ruling || !known && r.ruling != Cleared {
			d := r.listed()
			d.EvidenceFollows = r.ruling == Open // So no referee here takes the evidence for lost.
			lacking = append(lacking, d)
		}
	}
	return c.File(ctx, lacking)
}

// File gives disputes to the cell's nodes.
func (c *Cell) File(ctx context.Context, disputes []*pb.Dispute) error {
	for _, d := range disputes {
		_, err := askMost(ctx, c.nodes, evidenceTimeout, func(ctx context.Context, _ string, node api.DocketServiceClient) (struct{}, error) {
			if _, err := node.FileDispute(ctx, d); err != nil && !isRefusedAsSuch(err) {
				return struct{}{}, err
			}
			return struct{}{}, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isRefusedAsSuch is true if a node has no room for a dispute, or finds it malformed. Filing it again would change nothing.
func isRefusedAsSuch(err error) bool {
	code := connect.CodeOf(err)
	return code == money.Full.Code() || code == money.Invalid.Code()
}

// list returns each dispute with its highest ruling.
func (c *Cell) list(ctx context.Context) (map[proof.Hash]listedClaim, error) {
	lists, err := askMost(ctx, c.nodes, listTimeout, c.listNode)
	all := map[proof.Hash]listedClaim{}
	for _, list := range lists {
		for id, claim := range list.claims {
			if other, known := all[id]; !known || claim.ruling > other.ruling {
				all[id] = claim
			}
		}
	}
	return all, err
}

func (c *Cell) listNode(ctx context.Context, address string, node api.DocketServiceClient) (nodeList, error) {
	c.mu.Lock()
	last := c.lists[address]
	c.mu.Unlock()
	news, err := node.ListDisputes(ctx, &pb.ListDisputesRequest{Era: last.era, Serial: last.serial})
	if err != nil || news.Era == last.era && len(news.Disputes) == 0 {
		return last, err
	}
	list := nodeList{news.Era, news.Serial, map[proof.Hash]listedClaim{}}
	if news.Era == last.era {
		maps.Copy(list.claims, last.claims)
	}
	for _, d := range news.Disputes {
		var receipt proof.Receipt
		_ = canon.Unmarshal(d.Receipt, &receipt) // No node keeps one that is malformed.
		list.claims[proof.Sum(d.Receipt)] = listedClaim{recordOf(d, filedAt(d)), receipt.Job.Channel}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lists[address] = list
	return list, nil
}

// askMost calls all nodes, and returns once most have answered. Nodes copy from each other, so one answer will do if the rest fail.
// Calls that are still open run on until their timeout.
func askMost[Answer any](ctx context.Context, nodes Nodes, timeout time.Duration, ask func(context.Context, string, api.DocketServiceClient) (Answer, error)) (answers []Answer, _ error) {
	type result struct {
		answer Answer
		err    error
	}
	addresses := nodes.Addresses()
	results, failure := make(chan result, len(addresses)), errors.New("no node of the cell has answered about disputes")
	for _, address := range addresses {
		go func() {
			call, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
			defer cancel()
			answer, err := ask(call, address, nodes.Client(address))
			results <- result{answer, err}
		}()
	}
	for left := len(addresses); left > 0 && 2*len(answers) <= len(addresses); left-- {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case r := <-results:
			if failure = errors.Join(failure, r.err); r.err == nil {
				answers = append(answers, r.answer)
			}
		}
	}
	if len(answers) == 0 {
		return nil, failure
	}
	return answers, nil
}
