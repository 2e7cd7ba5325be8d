package money

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Sync returns what changed since a version, and then the channels that were named. If the request asks for pages, it may end early.
func (m *Machine) Sync(r *pb.SyncRequest) (*pb.SyncResponse, error) {
	var channels []*pb.Channel // Their records never change, so they need no copy.
	reply, err := readOn(m, r.LifeUnixMs, func() (*pb.SyncResponse, error) {
		p := syncPage{request: r, next: cmp.Or(proto.CloneOf(r.Page), &pb.SyncPage{FirstVersion: m.feed.version, AfterVersion: r.Version})}
		if p.next.AfterVersion > m.feed.version {
			return nil, Refuse(Unmet, "version %d is ahead of the ledger's %d, so the ledger was restored from a backup; start again from 0", p.next.AfterVersion, m.feed.version)
		}
		missed := p.deletionsAfter() < m.catalog.forgottenVersion
		if missed && r.MaxChannels == 0 {
			return nil, Refuse(Outlived, "a channel was deleted and forgotten since version %d; start again from 0", r.Version)
		}
		if err := m.membership.checkServed(r.Cell); err != nil {
			return nil, err
		}
		p.reply = &pb.SyncResponse{Version: m.feed.version, Rules: m.rules, Round: m.round, Draws: m.funds.draws(r.DrawsFrom, m.funds.publicRound()), Paused: m.paused()}
		if reach := uint32(m.funds.reach(r.Cell)); reach != m.rules.GatewaysPerWorker {
			p.reply.Rules = proto.CloneOf(m.rules)
			p.reply.Rules.GatewaysPerWorker = reach
		}
		p.reply.RestoredUnixMs, p.reply.LifeUnixMs = m.lineage.Present.RestoredUnixMs, Name(m.lineage.Present)
		if p.reply.ChannelsLeftOut = missed || p.hasTooManyChannels(m); p.reply.ChannelsLeftOut {
			p.next.NamesSent = 0
		}
		if !p.addChanges(m.feed) || !p.addNamed(m.catalog) {
			p.reply.NextPage = p.next
		}
		channels, p.reply.Channels = p.reply.Channels, nil
		return p.reply, nil
	})
	if err == nil {
		reply.Channels = channels
	}
	return reply, err
}

// A syncPage is one response that is being built.
type syncPage struct {
	request *pb.SyncRequest
	reply   *pb.SyncResponse
	next    *pb.SyncPage
	bytes   int
}

// deletionsAfter returns the version up to which the caller needs no deleted channel. One that starts has none to delete.
func (p *syncPage) deletionsAfter() uint64 {
	if p.request.Version == 0 {
		return max(p.next.FirstVersion, p.next.AfterVersion)
	}
	return p.next.AfterVersion
}

func (p *syncPage) wants(c change) bool {
	channel, isChannel := c.record.(*pb.Channel)
	return isChannel && (!channel.Deleted || p.request.MaxChannels == 0 || c.version > p.deletionsAfter())
}

func (p *syncPage) hasTooManyChannels(m *Machine) bool {
	room := int(p.request.MaxChannels)
	if room == 0 || len(m.catalog.channels) <= room {
		return false
	}
	for c := range m.feed.since(p.next.AfterVersion) {
		if p.wants(c) {
			if room--; room < 0 {
				return true
			}
		}
	}
	return false
}

func (p *syncPage) isFull() bool {
	return p.request.PageBytes > 0 && p.bytes >= int(p.request.PageBytes)
}

func addTo[M proto.Message](p *syncPage, list *[]M, record M) {
	if *list = append(*list, record); p.request.PageBytes > 0 {
		p.bytes += proto.Size(record)
	}
}

// addChanges reports whether all have fitted.
func (p *syncPage) addChanges(feed *feed) bool {
	for c := range feed.since(p.next.AfterVersion) {
		if p.isFull() && c.version > p.next.AfterVersion {
			return false
		}
		switch record := c.record.(type) {
		case *pb.Account:
			if !p.request.Outlines {
				addTo(p, &p.reply.Accounts, record)
			}
		case *pb.Channel:
			if p.request.Outlines {
				record = outlineOf(record)
			}
			if !p.reply.ChannelsLeftOut && p.wants(c) {
				addTo(p, &p.reply.Channels, record)
			}
		case *pb.Worker:
			addTo(p, &p.reply.Workers, record)
		case *pb.Gateway:
			addTo(p, &p.reply.Gateways, record)
		case *pb.Engine:
			addTo(p, &p.reply.Engines, record)
		case *pb.Witnesses:
			if record.Cell == p.request.Cell {
				p.reply.Witnesses = record
			}
		case *pb.Cell:
			addTo(p, &p.reply.Cells, record)
		case *pb.Holder:
			addTo(p, &p.reply.Revoked, record)
		}
		p.next.AfterVersion = c.version
	}
	p.next.AfterVersion = feed.version
	return true
}

// outlineOf keeps what staff's summary needs, which is a twentieth of a record's bytes.
func outlineOf(c *pb.Channel) *pb.Channel {
	outline := &pb.Channel{Name: c.Name, Account: c.Account, Suspended: c.Suspended, Deleted: c.Deleted, Cell: c.Cell}
	if s := c.Settings; s.GetPrivate() || s.GetCheckPercent() != 0 {
		outline.Settings = &pb.ChannelSettings{Private: s.Private, CheckPercent: s.CheckPercent}
	}
	return outline
}

// addNamed reports whether all have fitted. Those with imported keys are for the last page, since each request may name others.
func (p *syncPage) addNamed(catalog *catalog) bool {
	for ; int(p.next.NamesSent) < len(p.request.Channels); p.next.NamesSent++ {
		if p.isFull() {
			return false
		}
		if c := catalog.channels[p.request.Channels[p.next.NamesSent]]; c != nil {
			addTo(p, &p.reply.Channels, c)
		}
	}
	p.reply.Channels = append(p.reply.Channels, catalog.withImportedKeys(p.request.ImportedKeyHashes)...)
	return true
}

// UnchangedChannels returns a page of the channels that a gateway has asked its cell for. It leaves out those that have changed since
// the gateway's copy, since that lacks what has happened to their accounts meanwhile.
func (m *Machine) UnchangedChannels(r *pb.ReadCellRequest) (channels []*pb.Channel) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if r.LifeUnixMs != Name(m.lineage.Present) {
		return nil
	}
	asked, bytes := m.catalog.withImportedKeys(r.ImportedKeyHashes), 0
	for _, name := range r.Channels {
		asked = append(asked, m.catalog.channels[name])
	}
	for _, c := range asked {
		if c != nil && !c.Deleted && bytes < catalogBytes && m.feed.versionOf(c) <= r.Version {
			channels, bytes = append(channels, c), bytes+proto.Size(c)
		}
	}
	return channels
}
