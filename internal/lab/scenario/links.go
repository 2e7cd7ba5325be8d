package scenario

import (
	"fmt"
	"time"
)

// Links is a group of nodes, each with a connection of its own.
type Links struct {
	On          []string `yaml:"on"`
	UpMbitS     Dist     `yaml:"up_mbit_s"`
	DownMbitS   Dist     `yaml:"down_mbit_s"`
	RoundTripMs Dist     `yaml:"round_trip_ms"`
	QueueMs     float64  `yaml:"queue_ms"`
}

// A Site is a place away from the audience and from all nodes that are in no site.
type Site struct {
	On          []string `yaml:"on"`
	RoundTripMs float64  `yaml:"round_trip_ms"`
}

// A Link is a node's connection to the network, which all of its traffic shares. The zero Link is perfect.
type Link struct {
	// Up and Down are in bits a second, or 0 for no limit.
	Up, Down float64
	// Queue is how long a packet may wait for either. One that would wait longer is dropped.
	Queue time.Duration
	// RoundTrip is added half to what the node sends, and half to what it is sent.
	RoundTrip time.Duration
	// Site is "" for the audience's own. A round trip between two sites takes the larger SiteRoundTrip more.
	Site          string
	SiteRoundTrip time.Duration
}

func (p *Plan) planLinks() error {
	p.Links = map[string]Link{}
	for _, w := range p.Workers {
		if w.RoundTrip > 0 {
			p.Links[w.Name] = Link{RoundTrip: w.RoundTrip}
		}
	}
	taken := map[string]string{}
	for _, name := range names(p.Scenario.Links) {
		g := p.Scenario.Links[name]
		if min(g.UpMbitS.low, g.DownMbitS.low, g.RoundTripMs.low) < 0 || g.QueueMs <= 0 {
			return fmt.Errorf("scenario %s: links.%s needs queue_ms above 0, and no rate or round trip below", p.Name, name)
		}
		nodes, err := p.members("links."+name, g.On, taken)
		if err != nil {
			return err
		}
		for i, node := range nodes {
			r := p.Rand("links/"+name, i)
			p.Links[node] = Link{
				Up: 1e6 * g.UpMbitS.Draw(r), Down: 1e6 * g.DownMbitS.Draw(r), Queue: Seconds(g.QueueMs / 1000),
				RoundTrip: p.Links[node].RoundTrip + Seconds(g.RoundTripMs.Draw(r)/1000),
			}
		}
	}
	return p.planSites()
}

func (p *Plan) planSites() error {
	taken := map[string]string{}
	for _, name := range names(p.Sites) {
		site := p.Sites[name]
		if site.RoundTripMs <= 0 {
			return fmt.Errorf("scenario %s: sites.%s.round_trip_ms must be above 0; null removes a site", p.Name, name)
		}
		nodes, err := p.members("sites."+name, site.On, taken)
		if err != nil {
			return err
		}
		for _, node := range nodes {
			link := p.Links[node]
			link.Site, link.SiteRoundTrip = name, Seconds(site.RoundTripMs/1000)
			p.Links[node] = link
		}
	}
	return nil
}

// NeedsPackets reports whether the plan can be played only by a lab that handles each packet.
// Workers' round_trip_ms is not such a need: a worker can delay its own replies.
func (p *Plan) NeedsPackets() bool {
	return p.Has(CutOff) || p.Has(Cut) || len(p.Scenario.Links)+len(p.Sites) > 0
}
