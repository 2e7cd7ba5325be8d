package ledger_test

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
)

// eachRelease runs a test on the data of every release: money versions 1 to 3, and 5.
func eachRelease(t *testing.T, test func(*network)) {
	for _, commit := range []string{"71b815b", "19020d4", "586289e", "0855db6f"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(released(t, commit))
		})
	}
}

// released unpacks a network of one ledger node that a commit wrote, with throwaway keys, a
// backup and a last inspection. Each kind of record is there twice: in a snapshot, and in the log after it.
func released(t *testing.T, commit string) *network {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	n := &network{TB: t, ctx: ctx, dir: t.TempDir(), stops: map[string]func(){}, incarnation: proof.NewSigner()}
	archive := must(zip.OpenReader("testdata/released-" + commit + ".zip"))
	defer archive.Close()
	require.NoError(t, os.CopyFS(n.dir, archive))
	for _, key := range []string{"network.key", "ledger-0.key"} {
		require.NoError(t, os.Chmod(n.path(key), 0o600))
	}
	n.secret, n.public = must(identity.Load(n.path("network.key"))), must(identity.LoadNetwork(n.path("network.json")))

	// No peer dials a lone node, so it need not listen at the address in its folder.
	n.members = []raft.Member{{Name: "ledger-0", Address: must(cluster.FreeAddress())}}
	n.public.Ledgers = []string{n.members[0].Address}
	require.NoError(t, n.public.Save(n.path("network.json")))
	n.admin, n.gateway = n.party(proof.RoleAdmin), n.party(proof.RoleGateway)
	return n
}

func TestAReleasedFolderOpensWhole(t *testing.T) {
	t.Parallel()
	eachRelease(t, func(n *network) { n.requireReleasedState(nil) })
}

func TestAReleasedBackupRestoresWhole(t *testing.T) {
	t.Parallel()
	eachRelease(t, func(n *network) {
		require.NoError(n, os.RemoveAll(n.path("ledger-0")))
		backup := must(os.ReadFile(n.path("backup")))
		require.NoError(n, ledger.Restore(n.path("ledger-0"), "ledger-0", n.members, backup))
		_, groups := n.open(backup)
		n.requireReleasedState(groups)
	})
}

func TestAReleasedLedgerKeepsItsInvoicesAndCaps(t *testing.T) {
	t.Parallel()
	n := released(t, "586289e")
	n.start(n.members...)
	id := must(identity.Load(n.path("owner.key")))
	n.owner = party{id, client.New(n.public, id)}
	defer n.owner.Close()
	n.awaitUpgrade()
	before := n.account()
	for _, part := range []string{"snapshot", "log"} {
		must(n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{RequestId: part + "-invoice", Account: "acme", Deposit: 1000, Reserve: 50}))
		must(n.owner.WithdrawFunds(n.ctx, &pb.WithdrawFundsRequest{RequestId: part + "-payout", Account: "acme", Deposit: 70}))
		uncap := &pb.UpdateChannelRequest{Name: part + "-capped", Settings: &pb.ChannelSettings{MaxKbps: new(uint32(0))}}
		require.Equal(t, connect.CodePermissionDenied, code(n.owner.UpdateChannel(n.ctx, uncap)))
	}
	require.Equal(t, prototext.Format(before), prototext.Format(n.account()))
	funded := must(n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{RequestId: "log-payout", Account: "acme", Deposit: 1})).Funded
	require.Equal(t, before.Funded+1, funded, "a withdrawal's id is free for a funding")
}

// open replays a backup with no node.
func (n *network) open(backup []byte) (*money.Machine, *playlink.Server) {
	m, groups := money.New(), playlink.NewServer(n.public)
	require.NoError(n, raft.ReplayBackup(backup, n.public.Key, func(int) []raft.Machine { return append([]raft.Machine{m}, cell.New().Share(groups.Machines())...) }))
	return m, groups
}

// requireReleasedState is given the playlist groups of the backup that the node was restored from, if it was.
func (n *network) requireReleasedState(backup *playlink.Server) {
	began := time.Now()
	// The second start reads whatever the first one wrote.
	for range 2 {
		n.start(n.members...)
		n.requireReleasedMoney()
		n.requireReleasedPlaylists(began, backup)
		n.stops["ledger-0"]()
	}
	n.start(n.members...)
	must(n.admin.ReleaseWithdrawals(n.ctx, &pb.ReleaseWithdrawalsRequest{}))
	paid := func() uint64 { return must(n.admin.GetAccount(n.ctx, &pb.GetAccountRequest{Account: "acme"})).Paid }
	before := paid()
	for _, part := range []string{"snapshot", "log"} {
		for kind, prize := range map[string]uint64{"paid": 300, "unclaimed": 400} {
			held := must(os.ReadFile(n.path(part + "-" + kind + ".ticket")))
			require.Equal(n, prize, must(n.gateway.Redeem(n.ctx, &pb.RedeemRequest{Ticket: held})).Amount)
		}
	}
	require.EqualValues(n, 2*400, paid()-before, "only the unclaimed wins are paid now")
}

// awaitUpgrade waits for a round, so that the ledger has had a command of this release.
func (n *network) awaitUpgrade() {
	first := n.round()
	n.until(func() bool { return n.round() > first })
}

func (n *network) requireReleasedMoney() {
	var want pb.InspectResponse
	require.NoError(n, proto.Unmarshal(must(os.ReadFile(n.path("inspection.pb"))), &want))
	n.awaitUpgrade()
	got := must(n.admin.Inspect(n.ctx, &pb.InspectRequest{Books: true, Channels: true}))
	require.GreaterOrEqual(n, got.Round, want.Round)
	want.Fund = &pb.Fund{Limits: got.Fund.Limits} // It begins empty.
	// Rounds go on, and in them the gateway is missed.
	want.Round, want.Gateways[0].Absent = got.Round, got.Gateways[0].Absent
	want.RoundUnixMs, want.RestoredUnixMs, want.WithdrawalsHeld = got.RoundUnixMs, got.RestoredUnixMs, got.RestoredUnixMs != want.RestoredUnixMs
	want.Paused = want.WithdrawalsHeld
	n.allowStandby(&want, got)
	for i, a := range want.Accounts {
		if a.Suspended { // The first new command counts its suspension.
			a.Ends = got.Accounts[i].Ends
		}
		if a.Name == "acme" && a.Limits == nil && slices.ContainsFunc(want.Channels, func(c *pb.Channel) bool { return c.Settings.GetMaxKbps() > 0 }) {
			a.Limits = &pb.Limits{MaxKbps: 3000, Priority: -2} // It carries its channel's caps over.
		}
	}
	require.Equal(n, prototext.Format(&want), prototext.Format(got))
}

// allowStandby is for the data of a release that had no cell. A second or so after its upgrade, the cell has part of each deposit set aside.
func (n *network) allowStandby(want, got *pb.InspectResponse) {
	require.Empty(n, want.Standby)
	for _, a := range want.Accounts {
		require.LessOrEqual(n, got.Standby[a.Name], a.Deposit)
	}
	want.Standby = got.Standby
}

// The archives' broadcasts have been silent for up to 7 s, and that goes on from when the ledger first ran here.
func (n *network) requireReleasedPlaylists(since time.Time, backup *playlink.Server) {
	mayBeSilentFor := func(d time.Duration) bool { return 7*time.Second+time.Since(since) >= d }
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	playlists := playlink.NewClient(n.public, n.gateway.Identity)
	go func() { _ = playlists.Run(ctx) }()
	n.until(playlists.Ready)
	// A group that is electing, or has no CPU, tells its reader to try again.
	read := func(channel string) (view *playview.View) {
		var err error
		n.until(func() bool {
			view, err = playlists.Read(ctx, channel, nil)
			return !errors.Is(err, playlink.ErrUnavailable)
		})
		require.NoError(n, err)
		if backup == nil {
			return view
		}
		// A restored group leaps past the backup's playlists, so those are read as the backup loads.
		change, _ := backup.MachineOf(channel).Since(channel, playview.Cursor{})
		loaded, _ := must(playview.DecodeChange(change)).Merge(nil)
		require.Equal(n, []any{loaded.Broadcast, loaded.Ladder}, []any{view.Broadcast, view.Ladder}, channel)
		require.GreaterOrEqual(n, view.First, loaded.Next(), channel)
		return loaded
	}
	// From 586289e on, the archive has what that build read, of playlists with leases, disputes and takeovers.
	if text, err := os.ReadFile(n.path("playlists.json")); err == nil {
		var views map[string]*playview.View
		require.NoError(n, json.Unmarshal(text, &views))
		require.Len(n, views, 8)
		for channel, want := range views {
			got := read(channel)
			want.Ended = want.Ended || got.Ended && mayBeSilentFor(playview.Silence)
			require.Equal(n, []any{want.Broadcast, want.Ladder, want.Entries, want.Ended}, []any{got.Broadcast, got.Ladder, got.Entries, got.Ended}, channel)
		}
		var want pb.ListChannelsResponse
		require.NoError(n, proto.Unmarshal(must(os.ReadFile(n.path("channels.pb"))), &want))
		for i, got := range must(n.admin.ListChannels(ctx, &pb.ListChannelsRequest{Usage: true})).Activities {
			if got.Latest = nil; backup != nil {
				got.NextPosition, got.Gaps, got.OnAir = want.Activities[i].NextPosition, want.Activities[i].Gaps, want.Activities[i].OnAir
			}
			want.Activities[i].OnAir = want.Activities[i].OnAir && (got.OnAir || !mayBeSilentFor(playview.OffAir))
			require.Equal(n, prototext.Format(want.Activities[i]), prototext.Format(got), want.Channels[i].Name)
		}
		return
	}
	for _, channel := range []string{"news", "sport", "music", "film"} {
		view := read(channel)
		// A broadcast keeps the ladder that it began with, which had no caps on frame rates.
		began := proof.DefaultLadder()
		for i := range began {
			began[i].MaxFrameRate = 0
		}
		require.Equal(n, began, view.Ladder)
		require.Equal(n, channel == "film" || view.Ended && mayBeSilentFor(playview.Silence), view.Ended)
		require.Len(n, view.Entries, 4)
		for i, got := range view.Entries {
			want := playview.Entry{Position: proof.Position(i), DurationMs: 2000, Discontinuity: i == 2, Until: got.Until}
			require.Greater(n, got.Until, playview.Time(600_000))
			if i == 1 {
				require.True(n, got.Gap())
				continue
			}
			want.Listing = playview.Listing{Proof: proof.Hash{9, byte(i)}, Holders: [2]string{"gateway-0", "gateway-1"}, Renditions: []playview.Rendition{
				{Name: "720p", Hash: proof.Hash{7, byte(i)}, Bytes: 1000, Width: 1280, Height: 720, Codecs: "avc1.64001f,mp4a.40.2"},
				{Name: "240p", Hash: proof.Hash{2, byte(i)}, Bytes: 200, Width: 426, Height: 240, Codecs: "avc1.640015,mp4a.40.2"},
			}}
			require.Equal(n, want, got)
		}
	}
}
