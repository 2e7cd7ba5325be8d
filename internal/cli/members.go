package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const memberPoll = 100 * time.Millisecond

type memberResult struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// State is "serving", "unreachable", or "waiting" to catch up or for a leader.
	State string   `json:"state"`
	Leads []uint32 `json:"leads"`
	Round uint64   `json:"round"`

	copyingDisputes bool
}

type membersResult struct {
	Members []memberResult `json:"members"`
}

func (r membersResult) Print(w io.Writer) {
	fmt.Fprintln(w, "NAME\tADDRESS\tSTATE\tROUND\tLEADS GROUPS")
	for _, m := range r.Members {
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\n", cmp.Or(m.Name, "-"), m.Address, m.State, m.Round, strings.Trim(fmt.Sprint(m.Leads), "[]"))
	}
}

// members prints the members that a call returns, with what each says of itself.
func (a CellAccess) members(ctx context.Context, w io.Writer, call func(context.Context, caller) (*tombolav1.Members, error)) error {
	return a.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		list, err := call(ctx, ledger)
		if err != nil {
			return err
		}
		return a.print(w, askMembers(ctx, ledger, list.Members))
	})
}

func askMembers(ctx context.Context, ledger caller, members []*tombolav1.Member) membersResult {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*time.Second)
	defer cancel()
	result := membersResult{make([]memberResult, len(members))}
	var asking sync.WaitGroup
	for i, m := range members {
		asking.Go(func() { result.Members[i] = askMember(ctx, ledger, m) })
	}
	asking.Wait()
	return result
}

func askMember(ctx context.Context, ledger caller, m *tombolav1.Member) memberResult {
	r := memberResult{Name: m.Name, Address: m.Address, State: "unreachable", Leads: []uint32{}}
	if node, err := ledger.Node(m.Address).GetNode(ctx, &tombolav1.GetNodeRequest{}); err == nil {
		r.Name, r.State, r.Round = cmp.Or(r.Name, node.Name), "serving", node.Round
		r.copyingDisputes = node.CopyingDisputes
		for _, g := range node.Groups {
			if !g.Serving || node.DiskHung {
				r.State = "waiting"
			}
			if g.Leading {
				r.Leads = append(r.Leads, g.Id)
			}
		}
	}
	return r
}

type ledgerMembers struct{ CellAccess }

// Run shows the nodes of the network file if the ledger cannot say who its members are.
func (c ledgerMembers) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		members := status.MembersOf(ledger.Network)
		err := status.WithQuorum(ctx, ledger.Client, members, func(ctx context.Context) error {
			list, err := ledger.ListMembers(ctx, &tombolav1.ListMembersRequest{})
			if err == nil {
				members = list.Members
			}
			return err
		})
		if err != nil && !unanswered(err) {
			return err
		}
		return cmp.Or(c.print(w, askMembers(ctx, ledger, members)), err)
	})
}

type ledgerAdd struct {
	Name    name    `arg:"" help:"The name in its key."`
	Address address `arg:"" help:"Its host:port."`
	CellAccess
}

func (c ledgerAdd) Run(ctx context.Context, w io.Writer) error {
	return c.members(ctx, w, func(ctx context.Context, ledger caller) (*tombolav1.Members, error) {
		member := &tombolav1.Member{Name: string(c.Name), Address: string(c.Address)}
		members, err := ledger.AddMember(ctx, member)
		// Disputes and evidence are outside the log, and the node that is removed next may be the only one that has them.
		for err == nil && askMember(ctx, ledger, member).State != "serving" {
			if !pace.Sleep(ctx, memberPoll) {
				return nil, fmt.Errorf("%s is a member, but is still catching up; remove no node until `tombola ledger members` shows it as serving", c.Name)
			}
		}
		return members, err
	})
}

type ledgerRemove struct {
	Name name `arg:"" help:"The node."`
	CellAccess
}

func (c ledgerRemove) Run(ctx context.Context, w io.Writer) error {
	return c.members(ctx, w, func(ctx context.Context, ledger caller) (*tombolav1.Members, error) {
		if err := c.awaitCopies(ctx, ledger); err != nil {
			return nil, err
		}
		return ledger.RemoveMember(ctx, &tombolav1.RemoveMemberRequest{Name: string(c.Name)})
	})
}

// awaitCopies waits while another node may be fetching disputes or evidence from this one, which may be the last that has them.
func (c ledgerRemove) awaitCopies(ctx context.Context, ledger caller) error {
	list, err := ledger.ListMembers(ctx, &tombolav1.ListMembersRequest{})
	if err != nil {
		return err
	}
	for {
		members := askMembers(ctx, ledger, list.Members).Members
		copier := slices.IndexFunc(members, func(m memberResult) bool { return m.Name != string(c.Name) && m.copyingDisputes })
		if copier < 0 {
			return nil
		}
		if !pace.Sleep(ctx, memberPoll) {
			return fmt.Errorf("%s is still copying disputes or evidence that perhaps only %s has; run this again once `tombola ledger members` shows it as serving", members[copier].Name, c.Name)
		}
	}
}
