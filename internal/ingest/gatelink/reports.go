package gatelink

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/rendezvous"
)

// This file carries a process's reports of its encoders, as protobuf. A standby elsewhere takes a lack of them for the death
// of this process, so they leave a silent gateway much sooner than other calls do.

const (
	pathReports = "/reports"
	// A report goes to one more gateway after each reportHedge without a whole answer, up to reportTries.
	reportHedge, reportTries = 150 * time.Millisecond, 3
)

// A reply is one gateway's. It has an error unless it is whole.
type reply struct {
	gateway  string
	statuses *pb.AirStatuses
	err      error
}

// ReportEncoders is for the field of that name in an ingest.Server. With an error, it still returns any part of an answer.
func (c *Client) ReportEncoders(ctx context.Context, reports *pb.EncoderReports) (*pb.AirStatuses, error) {
	body, err := proto.Marshal(reports)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unasked, replies := c.reportTargets(), make(chan reply, reportTries)
	best, hedge := reply{err: errNoGateways}, time.NewTimer(0)
	for awaited := len(unasked); awaited > 0; {
		select {
		case <-hedge.C:
			if len(unasked) == 0 {
				continue
			}
			target := unasked[0]
			unasked = unasked[1:]
			c.reportsTo.Store(target.Name)
			go func() { replies <- c.report(ctx, target, body) }()
			hedge.Reset(reportHedge)
		case r := <-replies:
			if r.err == nil {
				c.reportsTo.Store(r.gateway)
				return r.statuses, nil
			}
			best = reply{statuses: cmp.Or(best.statuses, r.statuses), err: r.err}
			awaited--
			hedge.Reset(0)
		}
	}
	return best.statuses, best.err
}

// reportTargets returns the gateways to try. The first is the last that answered, or that was tried.
func (c *Client) reportTargets() []Target {
	c.mu.Lock()
	all := slices.Clone(c.targets)
	c.mu.Unlock()
	rendezvous.Sort(all, c.ownRoute, func(t Target) rendezvous.Node { return rendezvous.NodeOf(t.Name) })
	last := c.reportsTo.Load()
	first := max(slices.IndexFunc(all, func(t Target) bool { return t.Name == last }), 0)
	return slices.Concat(all[first:], all[:first])[:min(len(all), reportTries)]
}

func (c *Client) report(ctx context.Context, to Target, body []byte) reply {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.forSender().Base+pathReports, bytes.NewReader(body))
	if err != nil {
		return reply{err: err}
	}
	response, err := c.http.Do(request)
	if err != nil {
		return reply{err: err}
	}
	defer response.Body.Close()
	r := reply{gateway: to.Name}
	if response.StatusCode != http.StatusOK {
		r.err = fmt.Errorf("%w: it answered a report of encoders with %s", ingest.ErrUnavailable, response.Status)
	}
	if r.err == nil || response.StatusCode == http.StatusPartialContent {
		r.statuses = new(pb.AirStatuses)
		r.err = cmp.Or(readMessage(response.Body, r.statuses), r.err)
	}
	return r
}

func readMessage(body io.Reader, into proto.Message) error {
	data, err := io.ReadAll(io.LimitReader(body, maxCallBytes))
	if err != nil {
		return err
	}
	return proto.Unmarshal(data, into)
}

// serveReports answers with 206 if some playlist group did not answer.
func (s *Server) serveReports(w http.ResponseWriter, r *http.Request) {
	var reports pb.EncoderReports
	if err := readMessage(r.Body, &reports); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	statuses, err := s.Intake.ReportEncoders(r.Context(), &reports)
	if err != nil {
		w.WriteHeader(http.StatusPartialContent)
	}
	answer, _ := proto.Marshal(statuses) // It was decoded a moment ago.
	_, _ = w.Write(answer)
}
