package playlink

import (
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof/canon"
)

// This file carries viewers' demand for renditions from their gateways to the one that makes a channel's next segment.
// Every node of the group keeps it in memory, and the leader adds it to its answer to each lease. Nothing is logged.
// See journal/decisions/transcoding/rungs-on-demand.md.

const (
	// A gateway reports a rendition at its first request, and again at the first after each reportDemandEvery.
	reportDemandEvery = 5 * time.Second
	// DemandLasts is how long a node keeps a report.
	DemandLasts = 20 * time.Second
	// All gateways have reached a node within linksUpWithin of the first, since TCP sends a lost SYN again after a second.
	linksUpWithin = 1500 * time.Millisecond
	// A gateway of version 8 reports only to a leader. A new one has heard of every viewer after v8DemandKnownAfter, since players reload every segment.
	v8DemandKnownAfter = 4 * time.Second
)

// A watchedRendition is one whose playlist a viewer has asked for.
type watchedRendition struct{ channel, name string }

// A demandReport with no channel says that a link is new, and that its gateway has sent all that it remembers.
type demandReport struct {
	watchedRendition
	age time.Duration
}

func (r *demandReport) Fields(c *canon.Codec) {
	c.String(&r.channel)
	if c.String(&r.name); c.More() {
		canon.U64(c, &r.age)
	}
	c.Require(len(r.channel) <= playlist.MaxNameBytes)
}

// demandReports has when a gateway last reported each rendition.
type demandReports struct {
	mu    sync.Mutex
	sent  map[watchedRendition]time.Time
	swept time.Time
}

// add reports whether the nodes must be told.
func (d *demandReports) add(now time.Time, w watchedRendition) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Sub(d.sent[w]) < reportDemandEvery {
		return false
	}
	if d.sent == nil {
		d.sent = map[watchedRendition]time.Time{}
	}
	if d.sent[w] = now; now.Sub(d.swept) > DemandLasts {
		d.swept = now
		maps.DeleteFunc(d.sent, func(_ watchedRendition, at time.Time) bool { return now.Sub(at) > DemandLasts })
	}
	return true
}

// repeatTo gives a new link all that its node has missed. It goes with the first echo.
func (d *demandReports) repeatTo(conn *transport.Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for w, at := range d.sent {
		conn.Hold(kindDemand, &demandReport{w, time.Since(at)})
	}
	conn.Hold(kindDemand, new(demandReport))
}

// ReportDemand says that a viewer has asked for a rendition that its channel has. It does not wait.
func (c *Client) ReportDemand(channel, rendition string) {
	report := demandReport{watchedRendition: watchedRendition{channel, rendition}}
	if !c.demand.add(time.Now(), report.watchedRendition) {
		return
	}
	for _, node := range c.keepaliveSenders(nil) {
		if c.group(channel).follows(node) {
			c.writeBatcher.send(node.conn, kindDemand, &report)
		} else {
			node.conn.Hold(kindDemand, &report) // It goes with the next echo, and so costs no packet.
		}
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
	// term is the last that the node has led, from began. linked is when a gateway last began a link.
	term          uint64
	began, linked time.Time
}

func (s *Server) takeDemand(frame transport.Frame) error {
	var r demandReport
	if err := frame.Decode(&r); err != nil {
		return err
	}
	if r.channel != "" {
		s.groups[groupOf(r.channel, len(s.groups))].proposer.demand.add(time.Now().Add(-r.age), r.watchedRendition)
		return nil
	}
	for _, g := range s.groups {
		g.proposer.demand.noteLink(time.Now())
	}
	return nil
}

func (d *demandTable) noteLink(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.linked = now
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
	if now.After(d.reported[w.channel][w.name]) {
		d.reported[w.channel][w.name] = now
	}
}

// current drops a channel's old reports, and returns the rest.
func (d *demandTable) current(now time.Time, channel string) map[string]time.Time {
	maps.DeleteFunc(d.reported[channel], func(_ string, at time.Time) bool { return now.Sub(at) > DemandLasts })
	return d.reported[channel]
}

// answer adds demand to the results of a batch that the node has committed in a term.
func (d *demandTable) answer(now time.Time, term uint64, active uint32, commands []*pb.Command, results []playlist.Result) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if term != d.term {
		d.term, d.began = term, now
	}
	if leads := now.Sub(d.began); leads < v8DemandKnownAfter && active < version.V9 || max(leads, now.Sub(d.linked)) < linksUpWithin {
		return
	}
	for i, cmd := range commands {
		if cmd.GetLease() != nil || cmd.GetOpen() != nil {
			results[i].Demand = &playlist.Demand{Renditions: slices.Collect(maps.Keys(d.current(now, cmd.Channel)))}
		}
	}
}
