package playlink

import (
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file carries viewers' demand for renditions from their gateways to the one that makes a channel's next segment.
// A group's leader keeps it in memory, and adds it to its answer to each lease. Nothing is logged.
// See journal/decisions/transcoding/rungs-on-demand.md.

const (
	// A gateway reports a rendition at its first request, and again at the first in each reportDemandEvery.
	reportDemandEvery = 5 * time.Second
	// DemandLasts is how long a leader keeps a report.
	DemandLasts = 20 * time.Second
	// A new leader has heard of every viewer after demandKnownAfter, since players reload every segment and caches keep a playlist for a second.
	demandKnownAfter = 4 * time.Second
)

// A watchedRendition is one whose playlist a viewer has asked for.
type watchedRendition struct{ channel, name string }

func (w *watchedRendition) Fields(c *canon.Codec) {
	c.String(&w.channel)
	c.String(&w.name)
	c.Require(len(w.channel) <= playlist.MaxNameBytes)
}

// demandReports has what a gateway has lately told one leader.
type demandReports struct {
	mu     sync.Mutex
	leader *following
	since  time.Time
	sent   map[watchedRendition]bool
}

// add reports whether the leader must be told.
func (d *demandReports) add(now time.Time, leader *following, w watchedRendition) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if leader != d.leader || now.Sub(d.since) >= reportDemandEvery {
		d.leader, d.since, d.sent = leader, now, map[watchedRendition]bool{}
	}
	isNew := !d.sent[w]
	d.sent[w] = true
	return isNew
}

// ReportDemand says that a viewer has asked for a rendition that its channel has. It does not wait.
func (c *Client) ReportDemand(channel, rendition string) {
	g, w := c.group(channel), watchedRendition{channel, rendition}
	if leader := g.following.Load(); leader != nil && g.demand.add(time.Now(), leader, w) {
		g.writeBatcher.send(leader.conn, kindDemand, &w)
	}
}

// Demand returns what the group said as it gave the position. It is nil if the group's leader was too new to know.
func (cl *Claim) Demand() *playlist.Demand { return cl.demand.Load() }

// A demandTable is a node's memory of the reports to one group.
type demandTable struct {
	mu sync.Mutex
	// reported has the time of the last report of each rendition, by channel.
	reported map[string]map[string]time.Time
	swept    time.Time
	// term is the last that the node has led, from began.
	term  uint64
	began time.Time
}

func (s *Server) takeDemand(frame transport.Frame) error {
	var w watchedRendition
	if err := frame.Decode(&w); err != nil {
		return err
	}
	s.groups[groupOf(w.channel, len(s.groups))].proposer.demand.add(time.Now(), w)
	return nil
}

func (d *demandTable) add(now time.Time, w watchedRendition) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.reported == nil {
		d.reported = map[string]map[string]time.Time{}
	}
	if now.Sub(d.swept) > DemandLasts {
		d.swept = now
		maps.DeleteFunc(d.reported, func(channel string, _ map[string]time.Time) bool { return len(d.current(now, channel)) == 0 })
	}
	if d.reported[w.channel] == nil {
		d.reported[w.channel] = map[string]time.Time{}
	}
	d.reported[w.channel][w.name] = now
}

// current drops a channel's old reports, and returns the rest.
func (d *demandTable) current(now time.Time, channel string) map[string]time.Time {
	maps.DeleteFunc(d.reported[channel], func(_ string, at time.Time) bool { return now.Sub(at) > DemandLasts })
	return d.reported[channel]
}

// answer adds demand to the results of a batch that the node has committed in a term.
func (d *demandTable) answer(now time.Time, term uint64, commands []*pb.Command, results []playlist.Result) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if term != d.term {
		d.term, d.began = term, now
	}
	if now.Sub(d.began) < demandKnownAfter {
		return
	}
	for i, cmd := range commands {
		if cmd.GetLease() != nil || cmd.GetOpen() != nil {
			results[i].Demand = &playlist.Demand{Renditions: slices.Collect(maps.Keys(d.current(now, cmd.Channel)))}
		}
	}
}
