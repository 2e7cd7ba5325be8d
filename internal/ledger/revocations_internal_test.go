package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

func TestACellRefusesARevokedKeyWhileItsMirrorStartsOver(t *testing.T) {
	machine, old := cell.New(), identity.Peer{Role: proof.RoleAdmin, Name: "old"}
	for life, revoked := range [][]*pb.Holder{{holderOf(old)}, nil} {
		machine.Apply(cell.Encode(&cellv1.Command{Change: &cellv1.Command_Floor{Floor: &cellv1.Floor{LifeUnixMs: int64(life + 1), Revoked: revoked}}}))
	}
	s := &service{network: new(identity.Network).OfCell(1), machine: money.New(), cell: cell.NewServer(cell.Config{Machine: machine})}
	require.Equal(t, transport.Revoked, s.trust(old))
	require.Len(t, s.allRevoked(), 1)
}
