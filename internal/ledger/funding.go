package ledger

import (
	"context"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/proof"
)

// fund is change for an admin's funding, whose id all admins share. Calls with one record's name and one id
// take turns, each until it is applied, or two admins could both find the id unused.
func fund[Reply proto.Message](ctx context.Context, s *service, name, id string, cmd *moneyv1.Command) (reply Reply, err error) {
	turn := &s.fundings[proof.Sum([]byte(name + id))[0]]
	turn.Lock()
	defer turn.Unlock()
	if err := s.readIndex(ctx); err != nil {
		return reply, err
	}
	admin := peerOf(ctx)
	admin.Key = s.machine.Funder(cmd, admin.Key)
	return change[Reply](context.WithValue(context.WithoutCancel(ctx), peerKey{}, admin), s, cmd)
}
