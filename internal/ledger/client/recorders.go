package client

import (
	"context"
	"net/http"
	"slices"
	"sync"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
)

// Recorders returns a client of the recorders' service, which retries at one node after another. Keep it, since it remembers which answers.
func (c *Client) Recorders() tombolav1connect.RecorderServiceClient {
	return recorderSearch{tombolav1connect.NewRecorderServiceClient(newRouter(c.cellNodes.calls, c.Nodes), "https://ledger", options()...), c}
}

type recorderSearch struct {
	tombolav1connect.RecorderServiceClient
	client *Client
}

// ListRecorders asks the other nodes if one hears no recorder, since recorders may be cut off from that one alone.
func (s recorderSearch) ListRecorders(ctx context.Context, request *pb.ListRecordersRequest) (*pb.ListRecordersResponse, error) {
	best, err := s.RecorderServiceClient.ListRecorders(ctx, request)
	if err != nil || slices.ContainsFunc(best.Recorders, isPresent) {
		return best, err
	}
	ctx, cancel := context.WithTimeout(ctx, hedgeDelay)
	defer cancel()
	nodes := s.client.Nodes()
	answers := make([]*pb.ListRecordersResponse, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { answers[i], _ = s.client.RecordersAt(node).ListRecorders(ctx, request) })
	}
	asking.Wait()
	for _, answer := range answers {
		// A node that is behind may list one that is revoked.
		others := slices.DeleteFunc(answer.GetRecorders(), func(r *pb.Recorder) bool { return slices.Contains(best.Revoked, r.Name) })
		if len(best.Recorders) == 0 || slices.ContainsFunc(others, isPresent) {
			best.Recorders = others
		}
	}
	return best, nil
}

// RecordersOfAnyCell is Recorders for one who reads the store, which all cells share. If its own cell has none present, it lists another's.
func (c *Client) RecordersOfAnyCell() tombolav1connect.RecorderServiceClient {
	return cellSearch{c.Recorders(), c}
}

type cellSearch struct {
	tombolav1connect.RecorderServiceClient
	client *Client
}

func (s cellSearch) ListRecorders(ctx context.Context, request *pb.ListRecordersRequest) (*pb.ListRecordersResponse, error) {
	own, err := s.RecorderServiceClient.ListRecorders(ctx, request)
	if err != nil || slices.ContainsFunc(own.Recorders, isPresent) {
		return own, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*hedgeDelay)
	defer cancel()
	var asking sync.WaitGroup
	var first sync.Once
	for _, number := range s.client.network.CellNumbers() {
		if other := s.client.InCell(number); other.cellNodes != s.client.cellNodes {
			asking.Go(func() {
				if theirs, _ := other.Recorders().ListRecorders(ctx, request); slices.ContainsFunc(theirs.GetRecorders(), isPresent) {
					first.Do(func() { own.Recorders = append(own.Recorders, theirs.Recorders...); cancel() })
				}
			})
		}
	}
	asking.Wait()
	return own, nil
}

// HearsOfRecorders asks one node, once, whether it knows of any. Successive turns ask each node, since recorders may be cut off from one.
func (c *Client) HearsOfRecorders(ctx context.Context, turn int) bool {
	nodes := c.Nodes()
	listed, _ := c.RecordersAt(nodes[turn%len(nodes)]).ListRecorders(ctx, new(pb.ListRecordersRequest))
	return len(listed.GetRecorders()) > 0
}

func isPresent(r *pb.Recorder) bool { return !r.Absent }

// RecordersAt returns one that makes one attempt, at the node with this host:port.
func (c *Client) RecordersAt(address string) tombolav1connect.RecorderServiceClient {
	return tombolav1connect.NewRecorderServiceClient(&http.Client{Transport: c.cellNodes.calls}, "https://"+address, options()...)
}
