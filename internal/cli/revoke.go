package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
)

type holder struct {
	Role string `json:"role"`
	Name string `json:"name"`
}

type holderResult struct {
	holder
	Revoked bool `json:"revoked"`
}

type holdersResult struct {
	Keys []holderResult `json:"keys"`
}

func (r holdersResult) Print(w io.Writer) {
	fmt.Fprintln(w, "ROLE\tNAME\tSTATE")
	for _, h := range r.Keys {
		state := "valid"
		if h.Revoked {
			state = "revoked"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", h.Role, h.Name, state)
	}
}

// holders says, of each role and name that the ledger knows of, whether it is revoked.
// Keys are issued without the ledger, so it knows only those that have been used.
func holders(ctx context.Context, ledger caller) (map[holder]bool, error) {
	state, err := ledger.Inspect(ctx, &tombolav1.InspectRequest{WithoutAccounts: true})
	if err != nil {
		return nil, err
	}
	members, err := ledger.ListMembers(ctx, &tombolav1.ListMembersRequest{})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	cells := ledger.Network.CellNumbers()[1:]
	seen := make([][]holder, len(cells)+1)
	var asking sync.WaitGroup
	asking.Go(func() { seen[len(cells)] = seenBy(ctx, ledger.Client, "ledger", members) })
	for i, cell := range cells {
		asking.Go(func() {
			nodes := ledger.InCell(cell).CellNodes()
			members, _ := nodes.ListMembers(ctx, &tombolav1.ListMembersRequest{}) // A cell that is down has nothing to add.
			seen[i] = seenBy(ctx, nodes, "cell", members)
		})
	}
	asking.Wait()
	known := map[holder]bool{}
	for _, h := range slices.Concat(seen...) {
		known[h] = false
	}
	for _, h := range state.Callers {
		known[holder{h.Role, h.Name}] = false
	}
	for _, g := range state.Gateways {
		known[holder{"gateway", g.Name}] = false
	}
	for _, i := range state.Ingests {
		known[holder{"ingest", i.Name}] = false
	}
	for _, h := range state.Revoked {
		known[holder{h.Role, h.Name}] = true
	}
	return known, nil
}

// seenBy returns some members, and all who have called them.
func seenBy(ctx context.Context, nodes *client.Client, role string, members *tombolav1.Members) (seen []holder) {
	answers := make([]*tombolav1.GetNodeResponse, len(members.GetMembers()))
	var asking sync.WaitGroup
	for i, m := range members.GetMembers() {
		seen = append(seen, holder{role, m.Name})
		// A node that is down has nothing to add.
		asking.Go(func() { answers[i], _ = nodes.Node(m.Address).GetNode(ctx, &tombolav1.GetNodeRequest{}) })
	}
	asking.Wait()
	for _, answer := range answers {
		for _, h := range answer.GetSeen() {
			seen = append(seen, holder{h.Role, h.Name})
		}
	}
	return seen
}

type networkKeys struct{ Access }

func (c networkKeys) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		known, err := holders(ctx, ledger)
		if err != nil {
			return err
		}
		var result holdersResult
		for _, h := range slices.SortedFunc(maps.Keys(known), func(a, b holder) int {
			return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
		}) {
			result.Keys = append(result.Keys, holderResult{h, known[h]})
		}
		return c.print(w, result)
	})
}

type networkRevoke struct {
	Role   string `arg:"" help:"ledger, cell, gateway, ingest, recorder, referee or admin." enum:"ledger,cell,gateway,ingest,recorder,referee,admin"`
	Name   name   `arg:"" help:"The name that the key was issued under. It can never be used again."`
	Unseen bool   `help:"Revoke a name that 'network keys' does not list, such as that of a key that was never used."`
	Access
}

func (c networkRevoke) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		h := holder{c.Role, string(c.Name)}
		if !c.Unseen {
			known, err := holders(ctx, ledger)
			if err != nil {
				return err
			}
			// A misspelt name would leave the stolen key valid, and its owner sure that it was not.
			if _, ok := known[h]; !ok {
				return fmt.Errorf("the ledger knows of no %s %q; look it up with `tombola network keys`, or revoke it anyway with `tombola network revoke %[1]s %[2]s --unseen`", h.Role, h.Name)
			}
		}
		if _, err := ledger.Revoke(ctx, &tombolav1.Holder{Role: h.Role, Name: h.Name}); err != nil {
			return err
		}
		return c.print(w, holdersResult{[]holderResult{{h, true}}})
	})
}

type gatewayRemove struct {
	Name name `arg:"" help:"The gateway. Its name can never be used again."`
	Access
}

func (c gatewayRemove) Run(ctx context.Context, w io.Writer) error {
	return networkRevoke{Role: "gateway", Name: c.Name, Access: c.Access}.Run(ctx, w)
}
