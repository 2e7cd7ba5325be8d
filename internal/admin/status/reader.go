package status

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// probeTimeout is how long a node has to answer for itself.
const probeTimeout = 2 * time.Second

// A Reader makes summaries of a running network, one at a time.
type Reader struct {
	ledger   *client.Client
	gateways *vitals.Client
	network  *identity.Network
	admin    *identity.Identity

	// Channels are most of the ledger's bytes and seldom change, so only changes are fetched.
	version  uint64
	life     int64
	channels map[string]*tombolav1.Channel

	// The last answers, which stand in during an outage.
	members   []*tombolav1.Member
	state     *tombolav1.InspectResponse
	versions  *tombolav1.Versions
	playlists []playlist.Summary
	costs     map[string]vitals.FeedSummary
}

// NewReader returns a reader that calls as admin.
func NewReader(network *identity.Network, admin *identity.Identity) *Reader {
	r := &Reader{
		ledger: client.New(network, admin), gateways: vitals.NewClient(network.Key, admin), network: network, admin: admin,
		channels: map[string]*tombolav1.Channel{}, state: &tombolav1.InspectResponse{},
	}
	r.members = MembersOf(network)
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
	err := WithQuorum(ctx, r.ledger, r.members, func(ctx context.Context) error { return r.readMoney(ctx, timeout) })
	nodes, reports := r.probe(ctx)
	inCell := r.readCell(ctx, nodes, err != nil && r.state.Rules == nil)
	if inCell.GetLedger() != nil {
		r.state = inCell.Ledger
		nodes, reports = r.probe(ctx)
	}
	var playlistsErr error
	if err == nil || inCell != nil {
		playlistsErr = r.readPlaylists(ctx, timeout, nodes)
	}
	err = cmp.Or(err, playlistsErr)
	s := Summarize(r.state, r.playlists)
	s.Ledgers, s.Unread = nodes, err != nil && r.state.Rules == nil
	s.costs, s.Versions = r.costs, versionsOf(r.versions)
	s.addReports(reports)
	s.addStandby(inCell)
	r.costs, s.playlistsUnread = s.costs, playlistsErr != nil
	r.readRecorders(ctx, s)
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
	r.members = members.Members
	if err := r.syncChannels(ctx); err != nil {
		return err
	}
	state, err := r.ledger.Inspect(ctx, &tombolav1.InspectRequest{GatewaysHeard: true})
	if err != nil {
		return err
	}
	versions, err := r.ledger.GetVersions(ctx, &tombolav1.GetVersionsRequest{})
	if err != nil {
		return err
	}
	state.Channels = slices.Collect(maps.Values(r.channels))
	r.state, r.versions = state, versions
	return nil
}

func (r *Reader) syncChannels(ctx context.Context) error {
	changes, err := r.ledger.Sync(ctx, &tombolav1.SyncRequest{Version: r.version, LifeUnixMs: r.life})
	if client.Restored(err) {
		r.version, r.life = 0, 0
		clear(r.channels)
		changes, err = r.ledger.Sync(ctx, &tombolav1.SyncRequest{})
	}
	if err != nil {
		return err
	}
	r.version, r.life = changes.Version, changes.LifeUnixMs
	for _, c := range changes.Channels {
		r.channels[c.Name] = &tombolav1.Channel{Name: c.Name, Account: c.Account, Settings: c.Settings, Suspended: c.Suspended, Deleted: c.Deleted}
	}
	return nil
}

// readCell returns nil unless the cell's leader answers.
func (r *Reader) readCell(ctx context.Context, nodes []LedgerNode, withLedger bool) *tombolav1.InspectCellResponse {
	leader := slices.IndexFunc(nodes, func(n LedgerNode) bool { return slices.Contains(n.Leads, uint32(cell.Group)) })
	if leader < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	answer, _ := r.ledger.CellNode(nodes[leader].Address).InspectCell(ctx, &tombolav1.InspectCellRequest{WithLedger: withLedger}) // Before version 8 there is no cell.
	return answer
}

// readPlaylists asks first the healthy node that leads least, which keeps the cost off segments' path.
func (r *Reader) readPlaylists(ctx context.Context, timeout time.Duration, nodes []LedgerNode) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var addresses []string
	for _, node := range slices.SortedFunc(slices.Values(nodes), func(a, b LedgerNode) int {
		return cmp.Or(trueFirst(a.Problem == "", b.Problem == ""), cmp.Compare(len(a.Leads), len(b.Leads)))
	}) {
		addresses = append(addresses, node.Address)
	}
	// The money group has just taken this key. After an outage, the other groups may elect their leaders a moment later.
	for began := time.Now(); ; {
		playlists, err := playlink.InspectAt(ctx, addresses, r.network, r.admin)
		if err == nil {
			r.playlists = playlists
			return nil
		}
		if time.Since(began) > electionTime || !pace.Sleep(ctx, quorumCheck) {
			return errNoPlaylists
		}
	}
}

// probe asks every node at once. A gateway that does not answer has no report.
func (r *Reader) probe(ctx context.Context) ([]LedgerNode, map[string]*vitals.Report) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		nodes   = make([]LedgerNode, len(r.members))
		reports = map[string]*vitals.Report{}
	)
	for i, m := range r.members {
		asking.Go(func() {
			answer, _ := r.ledger.Node(m.Address).GetNode(ctx, &tombolav1.GetNodeRequest{}) // Its absence says enough.
			nodes[i] = ledgerNode(m, answer)
		})
	}
	for _, g := range r.state.Gateways {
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
	slices.SortFunc(nodes, func(a, b LedgerNode) int {
		return cmp.Or(trueFirst(a.Problem != "", b.Problem != ""), cmp.Compare(a.Name, b.Name))
	})
	return nodes, reports
}
