package status

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// A cellReader asks the nodes of one cell. It keeps their last answers.
type cellReader struct {
	network *identity.Network
	client  *client.Client
	admin   *identity.Identity

	members   []*tombolav1.Member
	nodes     []LedgerNode
	playlists []playlist.Summary
	// held is nil unless the cell's leader answered the last time.
	held *tombolav1.InspectCellResponse
	// playlistsErr is set if playlists is from an earlier time.
	playlistsErr error
	// silent says that playlists is old for any cause, also if it was not asked for.
	silent bool
	// recorders is old, or empty, if recordersUnread is set.
	recorders       []*tombolav1.ListRecordersResponse
	recordersUnread bool
}

func newCellReader(network *identity.Network, admin *identity.Identity, c *client.Client) *cellReader {
	return &cellReader{network: network, client: c.CellNodes(), admin: admin, members: MembersOf(network)}
}

// probe asks every node at once.
func (c *cellReader) probe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var asking sync.WaitGroup
	c.nodes = make([]LedgerNode, len(c.members))
	for i, m := range c.members {
		asking.Go(func() {
			answer, _ := c.client.Node(m.Address).GetNode(ctx, &tombolav1.GetNodeRequest{}) // Its absence says enough.
			c.nodes[i] = ledgerNode(m, answer)
			c.nodes[i].Cell = c.network.Cell()
		})
	}
	asking.Wait()
	slices.SortFunc(c.nodes, func(a, b LedgerNode) int {
		return cmp.Or(trueFirst(a.Problem != "", b.Problem != ""), cmp.Compare(a.Name, b.Name))
	})
}

// leaderOf returns the address of a group's, or "".
func (c *cellReader) leaderOf(group uint32) string {
	if at := slices.IndexFunc(c.nodes, func(n LedgerNode) bool { return slices.Contains(n.Leads, group) }); at >= 0 {
		return c.nodes[at].Address
	}
	return ""
}

// readMembers follows probe, for a cell on nodes of its own. It probes again if they have changed.
func (c *cellReader) readMembers(ctx context.Context) {
	leader := c.leaderOf(0)
	if leader == "" {
		return
	}
	asking, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if list, err := c.client.Node(leader).ListMembers(asking, &tombolav1.ListMembersRequest{}); err == nil && !proto.Equal(list, &tombolav1.Members{Members: c.members}) {
		c.members = list.Members
		c.probe(ctx)
	}
}

func (c *cellReader) inspect(ctx context.Context, withLedger bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if c.held = nil; c.leaderOf(uint32(cell.Group)) != "" {
		c.held, _ = c.client.CellNode(c.leaderOf(uint32(cell.Group))).InspectCell(ctx, &tombolav1.InspectCellRequest{WithLedger: withLedger}) // Before version 8 there is no cell.
	}
}

// readPlaylists asks first the healthy node that leads least, which keeps the cost off segments' path.
func (c *cellReader) readPlaylists(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var addresses []string
	for _, node := range slices.SortedFunc(slices.Values(c.nodes), func(a, b LedgerNode) int {
		return cmp.Or(trueFirst(a.Problem == "", b.Problem == ""), cmp.Compare(len(a.Leads), len(b.Leads)))
	}) {
		addresses = append(addresses, node.Address)
	}
	// One of its groups has just taken this key. After an outage, the others may elect their leaders a moment later.
	for began := time.Now(); ; {
		playlists, err := playlink.InspectAt(ctx, addresses, c.network, c.admin)
		if err == nil {
			c.playlists, c.playlistsErr = playlists, nil
			return
		}
		if c.playlistsErr = errNoPlaylists; time.Since(began) > electionTime || !pace.Sleep(ctx, quorumCheck) {
			return
		}
	}
}

// readRecorders asks each node that serves, since one that has just started has not heard them all.
func (c *cellReader) readRecorders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var answers []*tombolav1.ListRecordersResponse
	for _, node := range c.nodes {
		if node.Problem != "" {
			continue
		}
		if answer, err := c.client.RecordersAt(node.Address).ListRecorders(ctx, &tombolav1.ListRecordersRequest{}); err == nil {
			answers = append(answers, answer)
		}
	}
	if c.recordersUnread = len(answers) == 0; !c.recordersUnread {
		c.recorders = answers
	}
}

// read follows probe. moneyAnswers is for cell 0, whose playlists can be read before there is a cell.
func (c *cellReader) read(ctx context.Context, timeout time.Duration, moneyAnswers, withLedger bool) {
	own := c.network.Cell() > 0
	if own {
		c.readMembers(ctx)
	}
	if c.inspect(ctx, withLedger); c.held != nil || moneyAnswers && !own {
		c.readPlaylists(ctx, timeout)
		c.silent = c.playlistsErr != nil
	} else if c.playlistsErr, c.silent = nil, true; own {
		c.playlistsErr = errNoPlaylists
	}
	c.readRecorders(ctx)
}

// stateFromCells stands in for a money group that has never answered this reader. Cell 0 has a whole copy of it.
// The others have only their own channels and the gateways, so withFunds is then false.
func stateFromCells(cells []*cellReader) (state *tombolav1.InspectResponse, withFunds bool) {
	for _, c := range cells {
		copied, number := c.held.GetLedger(), c.network.Cell()
		if copied == nil {
			continue
		} else if number == 0 {
			return copied, true
		}
		state = cmp.Or(state, &tombolav1.InspectResponse{Rules: copied.Rules, Gateways: copied.Gateways, Engines: copied.Engines})
		state.Channels = append(state.Channels, slices.DeleteFunc(copied.Channels, func(channel *tombolav1.Channel) bool { return channel.Cell != number })...)
	}
	return state, false
}

// playlistsOf returns each channel's from the cell that has it. Its earlier cells keep old ones. Nothing is live by the old word of a silent cell.
func playlistsOf(cells []*cellReader, channels []*tombolav1.Channel) (all []playlist.Summary) {
	cellOf := make(map[string]uint32, len(channels))
	for _, c := range channels {
		cellOf[c.Name] = c.Cell
	}
	for _, c := range cells {
		for _, p := range c.playlists {
			if cellOf[p.Channel] == c.network.Cell() {
				p.Live = p.Live && !c.silent
				all = append(all, p)
			}
		}
	}
	return all
}

// heldBy adds up what the cells hold for the money group. It is nil if none has said.
func heldBy(cells []*cellReader) (sum *tombolav1.InspectCellResponse) {
	for _, c := range cells {
		if c.held == nil {
			continue
		}
		sum = cmp.Or(sum, &tombolav1.InspectCellResponse{Standby: map[string]uint64{}})
		sum.Verdicts, sum.QueuedBytes, sum.Orders = sum.Verdicts+c.held.Verdicts, sum.QueuedBytes+c.held.QueuedBytes, append(sum.Orders, c.held.Orders...)
		for account, amount := range c.held.Standby {
			sum.Standby[account] += amount
		}
	}
	return sum
}
