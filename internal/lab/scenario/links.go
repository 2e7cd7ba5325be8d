package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/zones"
)

// Links is a group of nodes, each with a connection of its own.
type Links struct {
	On          []string `yaml:"on"`
	UpMbitS     Dist     `yaml:"up_mbit_s"`
	DownMbitS   Dist     `yaml:"down_mbit_s"`
	RatesFromS  float64  `yaml:"rates_from_s"`
	RoundTripMs Dist     `yaml:"round_trip_ms"`
	QueueMs     float64  `yaml:"queue_ms"`
	LossPercent Dist     `yaml:"loss_percent"`
}

// sitePrefix and a site's name stand for all of its nodes.
const sitePrefix = "sites."

// A Site is a place away from the audience and from all nodes that are in no site.
type Site struct {
	On          []string `yaml:"on"`
	Share       float64  `yaml:"share"`
	RoundTripMs float64  `yaml:"round_trip_ms"`
	Zones       int      `yaml:"zones"`
	Region      string   `yaml:"region"`
}

// A Link is a node's connection to the network, which all of its traffic shares. The zero Link is perfect.
type Link struct {
	// Up and Down are in bits a second, or 0 for no limit.
	Up, Down float64
	// RatesFrom, if set, is when they begin to apply.
	RatesFrom time.Duration
	// Queue is how long a packet may wait for either. One that would wait longer is dropped.
	Queue time.Duration
	// RoundTrip is added half to what the node sends, and half to what it is sent.
	RoundTrip time.Duration
	// Loss is the share of packets that are lost at random, each way.
	Loss float64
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
		if g.LossPercent.low < 0 || g.LossPercent.high >= 100 {
			return fmt.Errorf("scenario %s: links.%s.loss_percent must be from 0 to under 100; a fault of cut-off loses all", p.Name, name)
		}
		nodes, err := p.members("links."+name, g.On, taken)
		if err != nil {
			return err
		}
		for i, node := range nodes {
			r := p.Rand("links/"+name, i)
			p.Links[node] = Link{
				Up: 1e6 * g.UpMbitS.Draw(r), Down: 1e6 * g.DownMbitS.Draw(r), RatesFrom: Seconds(g.RatesFromS), Queue: Seconds(g.QueueMs / 1000),
				RoundTrip: p.Links[node].RoundTrip + Seconds(g.RoundTripMs.Draw(r)/1000), Loss: g.LossPercent.Draw(r) / 100,
			}
		}
	}
	for name, nodes := range p.siteNodes {
		if roundTrip := Seconds(p.Sites[name].RoundTripMs / 1000); roundTrip > 0 {
			for _, node := range nodes {
				link := p.Links[node]
				link.Site, link.SiteRoundTrip = name, roundTrip
				p.Links[node] = link
			}
		}
	}
	return nil
}

func (p *Plan) planSites() error {
	p.siteNodes = map[string][]string{}
	taken := map[string]string{}
	for _, name := range names(p.Sites) {
		site := p.Sites[name]
		if site.Share < 0 || site.Share > 1 {
			return fmt.Errorf("scenario %s: sites.%s.share must be from 0 to 1", p.Name, name)
		}
		if _, err := zones.Parse(site.Region, name); site.Zones < 0 || site.Zones > 0 && err != nil {
			return fmt.Errorf("scenario %s: sites.%s needs zones of 0 or more, and a name and a region that are valid in a node's settings", p.Name, name)
		}
		if site.RoundTripMs < 0 || site.RoundTripMs == 0 && !p.strikes(sitePrefix+name) {
			return fmt.Errorf("scenario %s: sites.%s.round_trip_ms must be above 0, unless a fault is on the site; null removes a site", p.Name, name)
		}
		if len(site.On) > 0 || site.Share == 0 {
			nodes, err := p.members(sitePrefix+name, site.On, taken)
			if err != nil {
				return err
			}
			p.siteNodes[name] = nodes
		}
	}
	for _, name := range names(p.Sites) {
		for _, role := range []string{RoleGateway, RoleWorker, RoleReferee} {
			all := p.Nodes(role)
			free := slices.DeleteFunc(slices.Clone(all), func(node string) bool { return taken[node] != "" })
			// Evenly spaced, so that the site has some of each group of workers.
			for i, n := 0, min(int(p.Sites[name].Share*float64(len(all))+0.5), len(free)); i < n; i++ {
				node := free[i*len(free)/n]
				taken[node], p.siteNodes[name] = name, append(p.siteNodes[name], node)
			}
		}
	}
	return nil
}

// LocationOf returns what a node's settings name. The nodes of each role are dealt among their site's zones in turn.
func (p *Plan) LocationOf(node string) zones.Location {
	role, _, _ := strings.Cut(node, "-")
	for name, nodes := range p.siteNodes {
		peers := slices.DeleteFunc(slices.Clone(nodes), func(other string) bool { return !strings.HasPrefix(other, role+"-") })
		if site, i := p.Sites[name], slices.Index(peers, node); i >= 0 && site.Zones > 0 {
			return zones.Location{Region: cmp.Or(site.Region, name), Zone: fmt.Sprint(name, "-", 1+i%site.Zones)}
		}
	}
	return zones.Location{}
}

func (p *Plan) strikes(on string) bool {
	for _, f := range p.Scenario.Faults {
		if slices.Contains(f.On, on) {
			return true
		}
	}
	return false
}

// NeedsPackets reports whether the plan can be played only by a lab that handles each packet.
// Workers' round_trip_ms is not such a need: a worker can delay its own replies.
func (p *Plan) NeedsPackets() bool {
	for _, site := range p.Sites {
		if site.RoundTripMs > 0 {
			return true
		}
	}
	return p.Has(CutOff) || p.Has(Cut) || len(p.Scenario.Links) > 0 || p.Network.Congestion != ""
}
