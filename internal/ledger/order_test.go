package ledger_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/cli"
	"github.com/tombola-live/tombola/proof"
)

func TestTheOrderOfMembersSaysWhoLeads(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		orders [3][3]int
		want   []string
	}{
		"the same on each": {[3][3]int{{2, 0, 1}, {2, 0, 1}, {2, 0, 1}}, []string{"ledger-2", "ledger-0", "ledger-1"}},
		"another on each":  {[3][3]int{{1, 2, 0}, {2, 0, 1}, {1, 0, 2}}, []string{"ledger-1", "ledger-0", "ledger-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := layOut(t)
			for i, m := range n.members {
				var members []string
				for _, other := range c.orders[i] {
					members = append(members, n.members[other].Name+"="+n.members[other].Address)
				}
				require.NoError(t, os.RemoveAll(n.path(m.Name)))
				require.NoError(t, os.WriteFile(n.path("tombola.yaml"), fmt.Appendf(nil, "ledger: {key: %[1]s.key, dir: %[1]s}", m.Name), 0o600))
				var out bytes.Buffer
				require.Zero(t, cli.Main(n.ctx, []string{"ledger", "create", "--config", n.path("tombola.yaml"), "--member", strings.Join(members, ",")}, &out, &out), &out)
			}
			n.start(n.members...)
			n.admin = n.party(proof.RoleAdmin)
			n.until(func() bool {
				leader := n.leader()
				listed, _ := n.admin.Node(leader.Address).ListMembers(n.ctx, &pb.ListMembersRequest{}) // It may have handed over.
				return leader.Name == c.want[0] && slices.EqualFunc(listed.GetMembers(), c.want, func(m *pb.Member, name string) bool { return m.Name == name })
			})
		})
	}
}
