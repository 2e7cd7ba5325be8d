package keptsources

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/zones"
	"github.com/tombola-live/tombola/proof"
)

// Two copies of a source, in two zones, are a state that the recorders repair. Each asks the others about those that it has,
// and copies any that none in another zone has. That needs no ledger.

const (
	// repairEvery is also how long a source's gateway has had to make the second copy itself.
	repairEvery = copyTimeout
	// namesAtOnce keeps a question within maxNamesBytes.
	namesAtOnce, maxNamesBytes = 1000, 1 << 20
)

// A Copier sees to the second copies of one keeper's sources.
type Copier struct {
	Keeper    *Keeper
	Transport http.RoundTripper
	// Name and Location are its recorder's.
	Name     string
	Location zones.Location
	// Recorders returns the last list that the ledger gave, or nil. File keeps that, for a restart while the ledger is out.
	Recorders func() []*v1.Recorder
	File      string

	saved *v1.ListRecordersResponse
	// waited has the sources that were on the disk at the last round.
	waited map[*held]bool
}

// Run repairs until ctx ends.
func (c *Copier) Run(ctx context.Context) {
	pace.Repeat(ctx, repairEvery, func() { c.repairAll(ctx) })
}

// A round is one pass over the disk.
type round struct {
	*Copier
	// silent has the names of the recorders that have not answered, and are not asked again.
	silent sync.Map
}

func (c *Copier) repairAll(ctx context.Context) {
	recorders, waited := c.recorders(), c.waited
	c.waited = map[*held]bool{}
	r := &round{Copier: c}
	var all errgroup.Group
	all.SetLimit(channelsAtOnce)
	for _, channel := range c.Keeper.disk.channelsWith(func(*held) bool { return true }) {
		sources := c.Keeper.disk.withVideo(channel)
		for _, h := range sources {
			c.waited[h] = true
		}
		for some := range slices.Chunk(slices.DeleteFunc(sources, func(h *held) bool { return !waited[h] }), namesAtOnce) {
			all.Go(func() error { r.repair(ctx, c.peersOf(recorders, channel), some); return nil })
		}
	}
	_ = all.Wait() // None fails.
}

// recorders returns the ledger's list and saves it, or else the one that was saved.
func (c *Copier) recorders() []*v1.Recorder {
	fed, list := c.Recorders(), new(v1.ListRecordersResponse)
	if fed == nil {
		_ = proto.Unmarshal(recording.ReadChecked(c.File), list) // With none, the others still copy to this recorder.
		return list.Recorders
	}
	for _, r := range fed {
		list.Recorders = append(list.Recorders, &v1.Recorder{Name: r.Name, LinkAddress: r.LinkAddress, Region: r.Region, Zone: r.Zone})
	}
	if encoded, err := proto.Marshal(list); err == nil && !proto.Equal(list, c.saved) && recording.WriteChecked(c.File, encoded) == nil {
		c.saved = list
	}
	return fed
}

func (c *Copier) placementAt(peer *v1.Recorder) zones.Placement {
	return c.Location.PlacementAt(recording.LocationOf(peer))
}

// peersOf returns the other recorders, best place first, and otherwise in the order in which gateways ask them.
func (c *Copier) peersOf(recorders []*v1.Recorder, channel recording.Channel) []*v1.Recorder {
	peers := slices.DeleteFunc(recording.OrderWithAbsent(recorders, channel.Name), func(r *v1.Recorder) bool { return r.Name == c.Name })
	slices.SortStableFunc(peers, func(a, b *v1.Recorder) int { return cmp.Compare(c.placementAt(a), c.placementAt(b)) })
	return peers
}

// repair is content with a worse place only for the sources that no recorder in a better one has, or takes.
func (r *round) repair(ctx context.Context, peers []*v1.Recorder, single []*held) {
	for len(peers) > 0 && len(single) > 0 {
		var asked []*v1.Recorder
		for place := r.placementAt(peers[0]); len(peers) > 0 && r.placementAt(peers[0]) == place && len(asked) < recordersAsked && len(single) > 0; peers = peers[1:] {
			if lacking, answered := r.lackingAt(ctx, peers[0], single); answered {
				asked, single = append(asked, peers[0]), lacking
			}
		}
		for _, peer := range asked {
			single = r.copyTo(ctx, peer, single)
		}
	}
}

func (r *round) lackingAt(ctx context.Context, peer *v1.Recorder, sources []*held) (lacking []*held, answered bool) {
	if _, silent := r.silent.Load(peer.Name); silent {
		return nil, false
	}
	asked := lackingQuestion{Channel: sources[0].Channel}
	for _, h := range sources {
		asked.Sources = append(asked.Sources, recording.SourceName(h.entry()))
	}
	question, _ := json.Marshal(asked) // It has no field that can fail.
	var lacks []bool
	if err := post(ctx, r.Transport, peer, LackingPath, bytes.NewReader(question), &lacks); err != nil || len(lacks) != len(sources) {
		r.silent.Store(peer.Name, true)
		return nil, false
	}
	for i, h := range sources {
		if lacks[i] {
			lacking = append(lacking, h)
		}
	}
	return lacking, true
}

// copyTo returns the sources that a recorder has not taken. After one that it refuses, it is offered no more.
func (r *round) copyTo(ctx context.Context, peer *v1.Recorder, sources []*held) []*held {
	for i, h := range sources {
		data, err := r.Keeper.disk.read(h, r.Keeper.Network)
		if err != nil {
			continue // It has been stored or dropped since.
		}
		if err := postSource(ctx, r.Transport, peer, &h.Header, data); err != nil {
			if !errors.Is(err, ErrNoRoom) {
				slog.Debug("a kept source was not copied", "channel", h.Channel.Name, "error", err)
			}
			return sources[i:]
		}
	}
	return nil
}

// withVideo returns a channel's sources without the notes, oldest first.
func (d *disk) withVideo(channel recording.Channel) (sources []*held) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, h := range d.channels[channel] {
		if h.inShare != nil {
			sources = append(sources, h)
		}
	}
	slices.SortFunc(sources, func(a, b *held) int { return cmp.Compare(a.Statement.Source.Time, b.Statement.Source.Time) })
	return sources
}

// A lackingQuestion names sources as the store does.
type lackingQuestion struct {
	Channel recording.Channel `json:"channel"`
	Sources []string          `json:"sources"`
}

// A sourceKey names a source among all channels'.
type sourceKey struct {
	recording.Channel
	entry proof.KeptEntry
}

// lacks answers a question. One that was taken here, and has left the disk since, is stored or forbidden, and so is not wanted again.
func (d *disk) lacks(asked lackingQuestion) []bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	lacks := make([]bool, len(asked.Sources))
	for i, name := range asked.Sources {
		entry, _ := recording.ParseSourceName(name)
		h := d.channels[asked.Channel][entry]
		lacks[i] = h != nil && h.inShare == nil || h == nil && !d.taken.Contains(sourceKey{asked.Channel, entry})
	}
	return lacks
}
