package status

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
)

// probeTimeout is how long a node has to answer for itself.
const probeTimeout = 2 * time.Second

// A Reader makes summaries of a running network, one at a time.
type Reader struct {
	ledger   *client.Client
	gateways *vitals.Client
	network  *identity.Network
	admin    *identity.Identity

	// Channels are most of the ledger's bytes and seldom change, so only changes are fetched. Most rows stay in their order.
	version  uint64
	life     int64
	channels btree.Map[string, *tombolav1.Channel]
	page     *tombolav1.SyncPage

	// The last answers, which stand in during an outage.
	cells    map[uint32]*cellReader
	state    *tombolav1.InspectResponse
	versions *tombolav1.Versions
	costs    map[string]vitals.FeedSummary
	// fundsUnread says that state is from cells on nodes of their own.
	fundsUnread bool
}

// NewReader returns a reader that calls as admin.
func NewReader(network *identity.Network, admin *identity.Identity) *Reader {
	r := &Reader{
		ledger: client.New(network, admin), gateways: vitals.NewClient(network.Key, admin), network: network, admin: admin,
		state: &tombolav1.InspectResponse{},
	}
	r.cells = map[uint32]*cellReader{0: newCellReader(network, admin, r.ledger)}
	return r
}

// Close drops the reader's connections.
func (r *Reader) Close() {
	r.ledger.Close()
	r.gateways.Close()
}

// Read gives the ledger so long to answer. With an error it still returns a summary:
// the ledger's last answers or the cell's copy of them, and what each node says of itself now.
func (r *Reader) Read(ctx context.Context, timeout time.Duration) (*Summary, error) {
	home := r.cells[0]
	err := WithQuorum(ctx, r.ledger, home.members, func(ctx context.Context) error { return r.readMoney(ctx, timeout) })
	cells, needsCopy := r.cellsToRead(), err != nil && (r.state.Rules == nil || r.fundsUnread)
	var asking sync.WaitGroup
	for _, c := range cells {
		asking.Go(func() {
			c.probe(ctx)
			c.read(ctx, timeout, err == nil, needsCopy)
		})
	}
	reports := r.askGateways(ctx)
	asking.Wait()
	if copied, withFunds := stateFromCells(cells); copied != nil {
		r.state, r.fundsUnread = copied, !withFunds
		reports = r.askGateways(ctx)
	}
	registered := err == nil
	err = cmp.Or(err, home.playlistsErr)
	s := join(r.state, playlistsOf(cells, r.state.Channels))
	s.Ledgers, s.Unread, s.FundsUnread = home.nodes, err != nil && r.state.Rules == nil, r.fundsUnread
	s.costs, s.Versions = r.costs, versionsOf(r.versions)
	s.markUnknown(cells)
	s.addReports(reports)
	s.addStandby(heldBy(cells), errors.Is(err, errNoQuorum))
	s.addCells(cells, r.state, registered)
	r.costs, s.playlistsUnread = s.costs, home.playlistsErr != nil
	s.addCellsRecorders(cells)
	s.diagnose(err)
	return s, err
}

func (r *Reader) readMoney(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	members, err := r.ledger.ListMembers(ctx, &tombolav1.ListMembersRequest{})
	if err != nil {
		return err
	}
	r.cells[0].members = members.Members
	synced := make(chan error)
	go func() { synced <- r.syncChannels(ctx) }()
	state, err := r.ledger.Inspect(ctx, &tombolav1.InspectRequest{Audiences: true, GatewaysHeard: true})
	if err := cmp.Or(<-synced, err); err != nil {
		return err
	}
	versions, err := r.ledger.GetVersions(ctx, &tombolav1.GetVersionsRequest{})
	if err != nil {
		return err
	}
	state.Channels = r.channels.Values()
	r.state, r.versions, r.fundsUnread = state, versions, false
	return nil
}

// syncChannels keeps the pages that it has had, so a read that runs out of time leaves less for the next.
func (r *Reader) syncChannels(ctx context.Context) error {
	const pageBytes = 4 << 20
	for {
		changes, err := r.ledger.Sync(ctx, &tombolav1.SyncRequest{Version: r.version, LifeUnixMs: r.life, PageBytes: pageBytes, Page: r.page, Outlines: true})
		if client.Restored(err) && (r.version != 0 || r.page != nil) {
			r.version, r.life, r.page = 0, 0, nil
			r.channels.Clear()
			continue
		} else if err != nil {
			return err
		}
		for _, c := range changes.Channels {
			r.channels.Set(c.Name, c)
		}
		if r.life, r.page = changes.LifeUnixMs, changes.NextPage; r.page == nil {
			r.version = changes.Version
			return nil
		}
	}
}

// cellsToRead returns a reader for cell 0, and for each that the network file lists and that is not known to be lost.
func (r *Reader) cellsToRead() (cells []*cellReader) {
	for _, number := range r.network.CellNumbers() {
		if slices.ContainsFunc(r.state.Cells, func(c *tombolav1.Cell) bool { return c.Number == number && c.State != tombolav1.Cell_STATE_ACTIVE }) {
			continue
		}
		if r.cells[number] == nil {
			r.cells[number] = newCellReader(r.network.OfCell(number), r.admin, r.ledger.InCell(number))
		}
		cells = append(cells, r.cells[number])
	}
	return cells
}

// askGateways asks all at once. One that does not answer has no report.
func (r *Reader) askGateways(ctx context.Context) map[string]*vitals.Report {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		reports = map[string]*vitals.Report{}
	)
	for _, g := range slices.DeleteFunc(slices.Clone(r.state.Gateways), (*tombolav1.Gateway).GetLeft) {
		asking.Go(func() {
			// Another gateway may have taken over a retired one's address.
			if report, err := r.gateways.Ask(ctx, g.LinkAddress); err == nil && slices.Equal(report.Incarnation[:], g.Run) {
				mu.Lock()
				defer mu.Unlock()
				reports[g.Name] = report
			}
		})
	}
	asking.Wait()
	return reports
}
