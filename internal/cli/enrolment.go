package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/enrolment"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

type enrolmentCommands struct {
	Create enrolmentCreate `cmd:"" help:"Make a token with which nodes join, and print it once."`
	List   enrolmentList   `cmd:"" help:"List the tokens, and the nodes that each has enrolled."`
	Revoke enrolmentRevoke `cmd:"" help:"Stop a token from enrolling more nodes."`
}

// TokenOwner holds the flags that say whose enrolment tokens a command is about.
type TokenOwner struct {
	Operator name `help:"For tokens of workers: the operator whose balance pays their bonds." env:"TOMBOLA_OPERATOR"`
	Access
}

type enrolmentCreate struct {
	Name    name          `arg:"" help:"What to call it."`
	Role    []string      `help:"Any of gateway, ingest, recorder and referee, with the admin key. Or worker, with an operator's." required:"" enum:"gateway,ingest,recorder,referee,worker"`
	Count   uint32        `help:"How many keys it may enrol." default:"1"`
	Expires time.Duration `help:"How long it lasts, up to 8784h." default:"24h"`
	Rate    uint32        `help:"Its workers' price for CPU time. Without it, they take the default." placeholder:"N"`
	TokenOwner
}

type enrolmentResult struct {
	Name     string         `json:"name"`
	Operator string         `json:"operator,omitempty"`
	Roles    []string       `json:"roles"`
	Count    uint32         `json:"count"`
	Used     uint32         `json:"used"`
	Expires  time.Time      `json:"expires"`
	State    string         `json:"state"`
	Nodes    []enrolledNode `json:"nodes"`
	Token    string         `json:"token,omitempty"`
}

type enrolledNode struct {
	Role string `json:"role"`
	Name string `json:"name,omitempty"`
	Key  string `json:"key"`
}

func describeEnrolment(t *tombolav1.EnrolmentToken, nowUnixMs int64) enrolmentResult {
	r := enrolmentResult{
		Name: t.Name, Operator: t.Operator, Roles: t.Roles, Count: t.Count, Used: t.Used,
		Expires: time.UnixMilli(t.ExpiresUnixMs).UTC().Truncate(time.Second), State: "valid", Nodes: []enrolledNode{},
	}
	switch {
	case t.Revoked != "":
		r.State = "revoked"
	case nowUnixMs >= t.ExpiresUnixMs:
		r.State = "expired"
	case t.Used >= t.Count:
		r.State = "spent"
	}
	for _, n := range t.Nodes {
		r.Nodes = append(r.Nodes, enrolledNode{n.Role, n.Name, hex.EncodeToString(n.Key)})
	}
	return r
}

func (r enrolmentResult) Print(w io.Writer) {
	lines(w, "Name", r.Name, "Operator", r.Operator, "Roles", strings.Join(r.Roles, ","), "State", r.State,
		"Used", fmt.Sprint(r.Used, " of ", r.Count), "Expires", expiry(r.Expires), "Token", r.Token)
	if r.Token != "" {
		fmt.Fprintln(w, "\nThe token is secret, and cannot be shown again.")
	}
	if len(r.Nodes) > 0 {
		fmt.Fprintln(w, "\nThese have enrolled, and their keys still work. If you do not know one, run `tombola network revoke` or `tombola worker retire`.")
	}
	for _, n := range r.Nodes {
		fmt.Fprintf(w, "%s\t%s\n", n.Role, cmp.Or(n.Name, n.Key))
	}
}

func (c enrolmentCreate) Run(ctx context.Context, w io.Writer) error {
	roles := slices.Compact(slices.Sorted(slices.Values(c.Role)))
	switch forWorkers := slices.Contains(roles, money.WorkerRole); {
	case forWorkers && (c.Operator == "" || len(roles) > 1):
		return misuse("--role worker needs --operator, and goes with no other role")
	case !forWorkers && (c.Operator != "" || c.Rate > 0):
		return misuse("--operator and --rate are only for --role worker")
	}
	create := func(ctx context.Context, ledger caller) error {
		token := enrolment.NewToken(ledger.Network)
		made, err := ledger.Enrolment.CreateEnrolmentToken(ctx, &tombolav1.CreateEnrolmentTokenRequest{
			Name: string(c.Name), Operator: string(c.Operator), SecretHash: token.Hash(), Roles: roles, Rate: c.Rate, Count: c.Count,
			LifeSeconds: uint32(min(max(c.Expires/time.Second, 0), math.MaxUint32)),
		})
		if err != nil {
			return err
		}
		result := describeEnrolment(made, 0)
		result.Token = token.Text()
		return c.print(w, result)
	}
	if c.Operator != "" {
		return c.asOperator(ctx, c.Operator, create)
	}
	return c.asAdmin(ctx, create)
}

type enrolmentList struct{ TokenOwner }

type enrolmentsResult struct {
	Tokens []enrolmentResult `json:"tokens"`
}

func (r enrolmentsResult) Print(w io.Writer) {
	const mostNames = 6
	fmt.Fprintln(w, "TOKEN\tOPERATOR\tROLES\tSTATE\tUSED\tEXPIRES\tENROLLED")
	for _, t := range r.Tokens {
		var names []string
		for _, n := range t.Nodes {
			if name := cmp.Or(n.Name, n.Key[:8]); !slices.Contains(names, name) && len(names) <= mostNames {
				names = append(names, name)
			}
		}
		if len(names) > mostNames {
			names[mostNames] = "... (--json has all)"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d of %d\t%s\t%s\n",
			t.Name, cmp.Or(t.Operator, "-"), strings.Join(t.Roles, ","), t.State, t.Used, t.Count, expiry(t.Expires), strings.Join(names, ", "))
	}
}

func (c enrolmentList) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOperator(ctx, c.Operator, func(ctx context.Context, ledger caller) error {
		listed, err := ledger.Enrolment.ListEnrolmentTokens(ctx, &tombolav1.ListEnrolmentTokensRequest{Operator: string(c.Operator)})
		if err != nil {
			return err
		}
		result := enrolmentsResult{[]enrolmentResult{}}
		for _, t := range listed.Tokens {
			result.Tokens = append(result.Tokens, describeEnrolment(t, listed.NowUnixMs))
		}
		return c.print(w, result)
	})
}

type enrolmentRevoke struct {
	Name name `arg:"" help:"The token's name."`
	TokenOwner
}

func (c enrolmentRevoke) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOperator(ctx, c.Operator, func(ctx context.Context, ledger caller) error {
		revoked, err := ledger.Enrolment.RevokeEnrolmentToken(ctx, &tombolav1.RevokeEnrolmentTokenRequest{Name: string(c.Name), Operator: string(c.Operator)})
		if err != nil {
			return err
		}
		return c.print(w, describeEnrolment(revoked, 0))
	})
}
