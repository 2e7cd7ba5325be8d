package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// A Channel is one broadcaster's plan.
type Channel struct {
	Index   int
	Name    string
	Group   string
	Account int
	// Gateway is the index of the one that it tries first.
	Gateway int
	Period  time.Duration
	Bytes   Dist
	Cost    float32
	Encoder
	// Broadcasts are in order.
	Broadcasts []Broadcast
}

// A Broadcast is a run of segments, each due one Period after the last.
type Broadcast struct {
	FirstDue time.Duration
	Segments int
}

// An Account is funded before the load, and by its top-ups.
type Account struct {
	Name             string
	Group            string
	RateCap          uint32
	Deposit, Reserve uint64
}

// A TopUp adds to an account.
type TopUp struct {
	At               time.Duration
	Account          int
	Deposit, Reserve uint64
}

// A Suspension is staff's call to suspend a channel.
type Suspension struct {
	At      time.Duration
	Channel int
}

// A Viewer follows one rendition while its channel is on air.
type Viewer struct {
	Channel, Rendition int
}

const channelPrefix = "channel-"

// ChannelIndex undoes the naming of a channel.
func ChannelIndex(name string) (int, bool) {
	n, err := strconv.Atoi(strings.TrimPrefix(name, channelPrefix))
	return n - 1, err == nil && n > 0
}

// Costs returns what multiplies the service times of each channel.
func (s *Scenario) Costs() []float32 {
	var costs []float32
	for _, name := range names(s.Channels) {
		g, r := s.Channels[name], s.Rand("cost/"+name, 0)
		for range g.Count {
			costs = append(costs, float32(g.Cost.Draw(r)))
		}
	}
	return costs
}

// Median is the median service time of a job on a healthy worker of normal speed.
func (s Service) Median(rendition int, cost float32, duration time.Duration) time.Duration {
	return Seconds(s.Ms[rendition] / 1000 * float64(cost) * duration.Seconds() / 2)
}

// Time draws the service time of a job on a healthy worker of normal speed.
func (s Service) Time(r *rand.Rand, rendition int, cost float32, duration time.Duration) time.Duration {
	return time.Duration(float64(s.Median(rendition, cost, duration)) * math.Exp(s.Sigma*r.NormFloat64()))
}

func (p *Plan) planChannels() {
	firstAccount, costs := map[string]int{}, p.Costs()
	for _, name := range names(p.Scenario.Accounts) {
		g := p.Scenario.Accounts[name]
		firstAccount[name] = len(p.Accounts)
		for range g.Count {
			p.Accounts = append(p.Accounts, Account{Name: fmt.Sprint("account-", len(p.Accounts)+1), Group: name, RateCap: g.RateCap})
		}
	}
	for _, name := range names(p.Scenario.Channels) {
		g := p.Scenario.Channels[name]
		accounts := p.Scenario.Accounts[g.Accounts]
		for i, owner := range zipf(p.Rand("owners/"+name, 0), g.Count, accounts.Count, accounts.Skew) {
			r, index := p.Rand("channel/"+name, i), len(p.Channels)
			c := Channel{Index: index, Name: fmt.Sprint(channelPrefix, index+1), Account: firstAccount[g.Accounts] + owner, Bytes: g.Bytes, Cost: costs[index]}
			c.Group, c.Encoder = name, g.Encoder
			c.Period = time.Duration(min(max(g.SegmentMs.Draw(r), 100), proof.MaxDurationMs)) * time.Millisecond
			if c.Gateway = index % p.Network.Gateways; len(g.Gateways) > 0 {
				c.Gateway = g.Gateways[i%len(g.Gateways)] - 1
			}
			c.Broadcasts = p.planBroadcasts(r, g, c.Period)
			p.Channels = append(p.Channels, c)
			if g.SuspendAtS.set {
				p.Suspensions = append(p.Suspensions, Suspension{g.SuspendAtS.drawTime(r, 0), index})
			}
		}
	}
	p.planFunds()
}

func (p *Plan) planBroadcasts(r *rand.Rand, g Channels, period time.Duration) []Broadcast {
	phase := time.Duration(g.Phase.Draw(r) * float64(period))
	from := max(-p.Warmup, g.ArriveS.drawTime(r, Seconds(p.WarmupS*(r.Float64()*2/3-1))))
	end := min(p.Duration, g.LeaveS.drawTime(r, p.Duration))
	var broadcasts []Broadcast
	for from < end && !g.External {
		first := from + ((phase-from)%period+period)%period
		until := min(end, first+g.LifeS.drawTime(r, end-first))
		if until <= first {
			break
		}
		b := Broadcast{FirstDue: first, Segments: int((until - first + period - 1) / period)}
		broadcasts = append(broadcasts, b)
		from = first + time.Duration(b.Segments)*period + g.AwayS.drawTime(r, end-from)
	}
	return broadcasts
}

// Basis describes two usual seconds of the channel.
func (c *Channel) Basis() work.Basis {
	var fps int
	b := work.Reference
	if b.Width, b.Height, fps = c.Picture(); fps == 0 {
		frames := filler.Frames(int(c.Bytes.Median()), uint32(c.Period.Milliseconds()))
		b.Width, b.Height, b.FrameRate = filler.Width, filler.Height, uint32(float64(frames)*1000/c.Period.Seconds())
	} else {
		b.FrameRate = uint32(fps) * 1000
	}
	return b
}

func (p *Plan) planFunds() {
	perSecond := func(b work.Basis) float64 {
		all, _ := b.Prices(ticket.DefaultRate, proof.DefaultLadder())
		return float64(all) / 2
	}
	spending := make([]float64, len(p.Accounts))
	for i := range p.Channels {
		spending[p.Channels[i].Account] += perSecond(p.Channels[i].Basis())
	}
	for i := range p.Accounts {
		a := &p.Accounts[i]
		g := p.Scenario.Accounts[a.Group]
		worth := func(seconds float64) uint64 { return uint64(seconds * cmp.Or(spending[i], perSecond(work.Reference))) }
		a.Deposit, a.Reserve = worth(g.DepositS), worth(g.ReserveS)
		for _, t := range g.TopUps {
			p.TopUps = append(p.TopUps, TopUp{Seconds(t.AtS), i, worth(t.DepositS), worth(t.ReserveS)})
		}
	}
}

func (p *Plan) planViewers() {
	v, r, renditions := p.Scenario.Viewers, p.Rand("viewers", 0), len(p.Service.Ms)
	hot := int(float64(v.Count) * v.HotShare)
	byRank := r.Perm(len(p.Channels))
	for _, rank := range append(make([]int, hot), zipfShares(v.Count-hot, len(p.Channels), v.Skew)...) {
		p.Viewers = append(p.Viewers, Viewer{byRank[rank], r.IntN(renditions)})
	}
	p.planPlatformViewers()
	for i := 0; v.FetchAll && i < len(p.Channels)*renditions; i++ {
		p.Viewers = append(p.Viewers, Viewer{i / renditions, i % renditions})
	}
}

// AccountsOf returns the group of accounts that owns the channel with this index.
func (s *Scenario) AccountsOf(channel int) string {
	for _, name := range names(s.Channels) {
		if channel -= s.Channels[name].Count; channel < 0 {
			return s.Channels[name].Accounts
		}
	}
	return ""
}
