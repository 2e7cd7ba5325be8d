package ledger_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/ledger/restore"
)

// Commit f416694f ran one ledger node, two gateways, workers and a recorder, with a publisher, an RTMP encoder and an uploader.
// It made every kind of decision for account "early", took early.backup, and did the same for account "lost". lost-archive ends there.
// Then it loaded restored.backup, which is from before "lost", broadcast again, and did the same for account "late".
// Each branch deleted channel "early-renewed", and created it again. "backup" and inspection.pb are from the end of the folder's log.

func TestAReleasedArchiveReplaysToTheReleasedBytes(t *testing.T) {
	t.Parallel()
	requireArchivesReplay(t, released(t, "f416694f"))
	requireArchivesReplay(t, released(t, "6ed46092"))
}

func requireArchivesReplay(t *testing.T, n *network) {
	for folder, state := range map[string]string{"ledger-0/archive": "archive.state-0", "lost-archive": "lost-archive.state-0"} {
		var got []byte
		out := must(restore.Run(restore.Request{
			FS: vfs.Default, Network: n.secret.Signer, Paths: []string{n.path(folder)}, Reached: func(m *money.Machine) { got = m.Snapshot() },
		}))
		require.True(t, bytes.Equal(must(os.ReadFile(n.path(state))), got), folder)
		require.True(t, out.Whole)
	}
}

func TestALedgerOfVersion6OpensAndRestoresWhole(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*network){
		"its folder": func(*network) {},
		"its backup": func(n *network) { n.restoreReleased("backup") },
		"its archive": func(n *network) {
			require.NoError(n, os.WriteFile(n.path("replayed.backup"), n.replay("ledger-0"), 0o600))
			n.restoreReleased("replayed.backup")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := released(t, "f416694f")
			want := &pb.InspectResponse{}
			require.NoError(t, proto.Unmarshal(must(os.ReadFile(n.path("inspection.pb"))), want))
			prepare(n)
			for range 2 { // The second start reads whatever the first one wrote.
				n.start(n.members...)
				n.awaitUpgrade()
				require.Equal(t, lastingPart(want), lastingPart(must(n.admin.Inspect(n.ctx, &pb.InspectRequest{Channels: true}))))
				n.stops["ledger-0"]()
			}
		})
	}
}

// lastingPart leaves out what draws and unlocks change.
func lastingPart(all *pb.InspectResponse) string {
	part := &pb.InspectResponse{Channels: all.Channels, Revoked: all.Revoked, Funded: all.Funded, Fund: &pb.Fund{Withdrawn: all.Fund.Withdrawn}}
	for _, a := range all.Accounts {
		part.Accounts = append(part.Accounts, &pb.Account{
			Name: a.Name, Owner: a.Owner, FormerOwners: a.FormerOwners, SigningKeys: a.SigningKeys, Limits: a.Limits, RateCap: a.RateCap,
			Suspended: a.Suspended, Trusted: a.Trusted, Funded: a.Funded, Withdrawn: a.Withdrawn + a.Unlocking,
		})
	}
	for _, o := range all.Operators {
		part.Operators = append(part.Operators, &pb.Operator{Name: o.Name, Key: o.Key, Withdrawn: o.Withdrawn + o.Unlocking})
	}
	return prototext.Format(part)
}

// Those archives name no channel by its id.
func TestALostBranchOfVersion6IsCarriedOverAndPositionsLeap(t *testing.T) {
	t.Parallel()
	n := released(t, "f416694f")
	request := restore.Request{FS: vfs.Default, Network: n.secret.Signer, Paths: []string{n.path("ledger-0/archive"), n.path("lost-archive")}}
	var stopped *restore.Stopped
	require.ErrorAs(t, second(restore.Run(request)), &stopped)
	request.To = stopped.Ends[0].Hash
	out := must(restore.Run(request))
	require.Empty(t, slices.Concat(out.Doubtful, out.Keyless))

	open := func(backup []byte) (map[string]*pb.Channel, *playlink.Server) {
		m, groups := n.open(backup)
		channels := map[string]*pb.Channel{}
		m.EachAccess(func(c *pb.Channel, _ uint64) { channels[c.Name] = c })
		return channels, groups
	}
	had, lostGroups := open(must(os.ReadFile(n.path("backup"))))
	has, _ := open(out.Backup)
	require.True(t, proto.Equal(had["early-renewed"], has["early-renewed"]), "the other branch's deletion was of an earlier channel")
	require.True(t, has["lost-private"].Settings.GetPrivate() && has["lost-renewed"].Settings.GetPrivate() && has["lost-suspended"].Suspended && has["lost-deleted"].Deleted)

	require.NoError(t, os.WriteFile(n.path("carried.backup"), out.Backup, 0o600))
	n.restoreReleased("carried.backup")
	n.start(n.members...)
	for _, name := range []string{"evening", "quick", "board"} {
		_, used := lostGroups.MachineOf(name).Since(name, playview.Cursor{})
		var view *playview.View
		require.NoError(t, n.atNewGateway(func(g *playlink.Client) (err error) {
			view, err = g.Read(n.ctx, name, nil)
			return err
		}))
		require.Greater(t, view.Next(), used.Position, name)
	}
}
