package money

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Group 0 of a cell on nodes of its own is a mirror: a Machine that is only ever given Catalogs. It has that cell's channels, and
// the network's gateways, engines and revoked keys. It has no balance, book, seed or worker, and so runs no rule of the funds.
// It calls the same Hooks as the money group, and answers the same reads of the catalog.

// A Catalog is one entry of the cell's log, so it ends with the record that reaches either of these.
const catalogRecords, catalogBytes = 1000, 1 << 20

// Catalog returns what a cell's mirror lacks.
func (m *Machine) Catalog(cell uint32, r *pb.ReadCatalogRequest) (*pb.Catalog, error) {
	return readOn(m, r.LifeUnixMs, func() (*pb.Catalog, error) {
		if err := m.membership.checkCellHistory(cell, r.History); err != nil {
			return nil, err
		}
		news := &pb.Catalog{
			FromVersion: r.Version, Version: m.feed.version, Takedowns: m.catalog.takedownFeed(r.Takedowns),
			ActiveVersion: m.format, Rules: m.rules, Life: m.lineage.Present, EarlierLives: m.lineage.Earlier, PlaylistsLeap: m.recovery.PlaylistsLeap,
			Forgetting: m.catalog.forgetting, StoreId: m.catalog.recordingStore.GetId(), StoreLocations: m.catalog.recordingStore.GetLocations(),
			Cell: m.membership.cells[cell],
		}
		bytes := 0
		for change := range m.feed.since(r.Version) {
			if news.HasMore = len(news.Records) >= catalogRecords || bytes >= catalogBytes; news.HasMore {
				news.Version = news.Records[len(news.Records)-1].Version
				break
			}
			for _, record := range m.catalog.appendMirrored(nil, cell, change) {
				news.Records, bytes = append(news.Records, record), bytes+proto.Size(record)
			}
		}
		return news, nil
	})
}

// appendMirrored sends a channel's account with it, since the mirror may lack that.
func (s *catalog) appendMirrored(records []*pb.Catalog_Record, cell uint32, c change) []*pb.Catalog_Record {
	add := func(r *pb.Catalog_Record) { r.Version, records = c.version, append(records, r) }
	addAccount := func(a *account) {
		public := &pb.Account{Name: a.Name, Owner: a.Owner, Suspended: a.Suspended, Ends: a.Ends, RevocationVersion: a.RevocationVersion}
		add(&pb.Catalog_Record{Record: &pb.Catalog_Record_Account{Account: public}})
	}
	switch record := c.record.(type) {
	case *pb.Account:
		if a := s.accounts[record.Name]; a.channelsIn(cell) > 0 {
			addAccount(a)
		}
	case *pb.Channel:
		if HasBeenIn(record, cell) {
			addAccount(s.accounts[record.Account])
			add(&pb.Catalog_Record{Record: &pb.Catalog_Record_Channel{Channel: record}})
		}
	case *pb.Gateway:
		add(&pb.Catalog_Record{Record: &pb.Catalog_Record_Gateway{Gateway: record}})
	case *pb.Engine:
		add(&pb.Catalog_Record{Record: &pb.Catalog_Record_Engine{Engine: record}})
	case *pb.Holder:
		add(&pb.Catalog_Record{Record: &pb.Catalog_Record_Revoked{Revoked: record}})
	}
	return records
}

// MirrorRequest describes a mirror. Its history is 0 until it has been given a Catalog with only its cell's record.
func (m *Machine) MirrorRequest(cell uint32) *pb.ReadCatalogRequest {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return &pb.ReadCatalogRequest{
		History: m.membership.cells[cell].GetHistory(), LifeUnixMs: Name(m.lineage.Present), Version: m.feed.version,
		Takedowns: m.catalog.takedowns.End(restoreEpochOf(m.lineage.Present)),
	}
}

// MirrorHas reports whether a mirror has every change up to a version of a Sync, in the life of that name.
func (m *Machine) MirrorHas(life int64, version uint64) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return Name(m.lineage.Present) == life && m.mirrored >= max(version, 1)
}

// MirrorLacks reports whether a Catalog would change a mirror.
func (m *Machine) MirrorLacks(news *pb.Catalog) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	store := m.catalog.recordingStore
	return Name(news.Life) != Name(m.lineage.Present) || news.Version != m.mirrored || news.ActiveVersion != m.format || len(news.Takedowns.GetTakedowns()) > 0 ||
		!maps.Equal(news.Forgetting, m.catalog.forgetting) || !slices.Equal(news.StoreLocations, store.GetLocations())
}

func (s *state) mirror(news *pb.Catalog) error {
	// The cell's first entry fixes its history, before the money group hears of that. Its last says that it is lost.
	if news.Rules == nil {
		if s.membership.cells[news.Cell.GetNumber()] == nil || news.Cell.State > pb.Cell_STATE_ACTIVE {
			s.mirrorCell(news.Cell)
		}
		return nil
	}
	if life := Name(s.lineage.Present); life != 0 && life < Name(news.Life) && news.FromVersion == 0 {
		s.startMirrorOver()
	}
	if life := Name(s.lineage.Present); news.FromVersion != s.feed.version || life != 0 && life != Name(news.Life) {
		return Refuse(Unmet, "the mirror has moved on")
	}
	s.rules, s.roundUnixMs, s.recovery.PlaylistsLeap = news.Rules, s.now, news.PlaylistsLeap
	s.lineage.Present, s.lineage.Earlier = news.Life, news.EarlierLives
	if news.StoreId != "" {
		s.catalog.recordingStore = &moneyv1.RecordingStore{Id: news.StoreId, Locations: news.StoreLocations}
	}
	s.mirrorCell(news.Cell)
	for _, r := range news.Records {
		s.mirrorRecord(r)
	}
	s.catalog.mirrorForgetting(news.Forgetting)
	s.catalog.takedowns.Extend(news.Takedowns)
	if s.feed.version = news.Version; !news.HasMore {
		s.mirrored = news.Version
	}
	return nil
}

// startMirrorOver follows a restore of the money group, whose versions say nothing of what the mirror has. The mirror's own log goes on.
func (s *state) startMirrorOver() {
	s.catalog.withdrawOrders()
	old := s.common
	*s = newState()
	s.hooks, s.format, s.upgraded, s.history, s.now, s.version = old.hooks, old.format, old.upgraded, old.history, old.now, old.version
}

// withdrawOrders tells the hooks that what they have heard of every channel no longer holds.
func (s *catalog) withdrawOrders() {
	for name := range s.channels {
		if s.hooks.Order != nil {
			s.hooks.Order(name, 0, false)
		}
	}
}

func (s *state) mirrorCell(c *pb.Cell) {
	if !proto.Equal(s.membership.cells[c.Number], c) {
		s.feed.drop(s.membership.cells[c.Number])
		s.membership.cells[c.Number] = c
		s.feed.touchAt(s.feed.version, c)
	}
}

func (s *state) mirrorRecord(r *pb.Catalog_Record) {
	var old, record proto.Message
	switch members := s.membership; {
	case r.GetAccount() != nil:
		old, record = s.catalog.mirrorAccount(r.GetAccount()), r.GetAccount()
	case r.GetChannel() != nil:
		old, record = s.catalog.mirrorChannel(r.GetChannel()), r.GetChannel()
	case r.GetGateway() != nil:
		old, record = members.mirrorGateway(r.GetGateway()), r.GetGateway()
	case r.GetEngine() != nil:
		e := r.GetEngine()
		old, record, members.engines[e.Id] = members.engines[e.Id], e, e
	default:
		h := r.GetRevoked()
		old, record, members.revoked[holderOf(h)] = members.revoked[holderOf(h)], h, h
	}
	s.feed.drop(old)
	s.feed.touchAt(r.Version, record)
}

func (s *catalog) mirrorAccount(record *pb.Account) (old *pb.Account) {
	a := s.accounts[record.Name]
	if a == nil {
		s.addAccount(record)
		return nil
	}
	if old, a.Account = a.Account, record; !proto.Equal(old, record) {
		s.orderChannels(a)
	}
	return old
}

func (s *catalog) mirrorChannel(c *pb.Channel) (old *pb.Channel) {
	if old = s.channels[c.Name]; old != nil {
		a, isOld := s.accounts[old.Account], func(other *pb.Channel) bool { return other == old }
		// The list's last takes its place, since shifting the rest would take time in proportion to the account.
		place, last := s.placeOf(old), a.channels[len(a.channels)-1]
		a.channels[place], s.places[last.Name] = last, place
		a.channels, a.deleted = a.channels[:len(a.channels)-1], slices.DeleteFunc(a.deleted, isOld)
		a.channelNames.Delete(old.Name)
		s.countChannel(old, -1)
	}
	s.addChannel(c)
	return old
}

func (s *membership) mirrorGateway(record *pb.Gateway) (old *pb.Gateway) {
	if g := s.gateways[record.Name]; g != nil {
		old = g.Gateway
	}
	s.gateways[record.Name] = &gateway{Gateway: record}
	if s.markPresent(record.Name); record.Absent {
		s.present = slices.DeleteFunc(s.present, func(name string) bool { return name == record.Name })
	}
	return old
}

// mirrorForgetting drops the records that the money group has. That frees no name before every cell has done so.
func (s *catalog) mirrorForgetting(forgetting map[string]uint32) {
	for _, name := range keys(forgetting) {
		if c := s.channels[name]; c != nil {
			s.dropRecords([]*pb.Channel{c})
		}
	}
	clear(s.forgetting)
	maps.Copy(s.forgetting, forgetting)
}
