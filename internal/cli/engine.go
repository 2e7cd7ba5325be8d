package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

type engineCommands struct {
	Show    engineShow    `cmd:"" help:"Test this machine's engine, and print its ID. Needs only the network file."`
	List    engineList    `cmd:"" help:"List the engines that were approved."`
	Approve engineApprove `cmd:"" help:"Let an engine take jobs."`
	Retire  engineRetire  `cmd:"" help:"Stop giving jobs to an engine."`
}

// build tests and names this machine's engine.
func (l Location) build(ctx context.Context) (engine.Build, error) {
	network, err := l.network()
	if err != nil {
		return engine.Build{}, err
	}
	_, build, err := engine.Open(ctx, network)
	return build, err
}

type engineShow struct {
	Location
	Output
}

type buildResult struct{ engine.Build }

func (r buildResult) Print(w io.Writer) { lines(w, "Engine", r.ID, "Description", r.Description) }

func (c engineShow) Run(ctx context.Context, w io.Writer) error {
	build, err := c.build(ctx)
	if err != nil {
		return err
	}
	return c.print(w, buildResult{build})
}

type engineResult struct {
	engine.Build
	// State is live or retired.
	State string `json:"state"`
	// RunBy is known only to an admin.
	RunBy *engineUsers `json:"run_by,omitempty"`
}

// engineUsers are those that are linked to a gateway now.
type engineUsers struct {
	Referees  int      `json:"referees"`
	Workers   int      `json:"workers"`
	Operators []string `json:"operators"`
}

func (u *engineUsers) String() string {
	if u == nil {
		return ""
	}
	text := fmt.Sprintf("referees: %d, workers: %d", u.Referees, u.Workers)
	if u.Workers > 0 {
		text += " (" + strings.Join(u.Operators, ", ") + ")"
	}
	return text
}

// usersOfEngines asks the gateways. It returns a function of an engine's ID.
func (a Access) usersOfEngines(ctx context.Context, ledger caller) (func(id string) *engineUsers, error) {
	reader := status.NewReader(ledger.Network, ledger.ID)
	defer reader.Close()
	summary, err := reader.Read(ctx, a.Timeout)
	return func(id string) *engineUsers {
		for _, e := range summary.Engines {
			if e.ID == id {
				return &engineUsers{e.Referees, e.Workers, append([]string{}, e.Operators...)}
			}
		}
		return &engineUsers{Operators: []string{}}
	}, err
}

func (r engineResult) Print(w io.Writer) {
	lines(w, "Engine", r.ID, "State", r.State, "Description", r.Description, "Run by", r.RunBy.String())
	if r.State == "retired" && r.RunBy != nil && r.RunBy.Workers > 0 {
		fmt.Fprintln(w, "\nTell those operators: their workers get no more jobs until they install a live build.")
	}
}

func describeEngine(e *tombolav1.Engine) engineResult {
	result := engineResult{Build: engine.Build{ID: e.Id, Description: e.Description}, State: "live"}
	if e.Retired {
		result.State = "retired"
	}
	return result
}

type enginesResult struct {
	Engines []engineResult `json:"engines"`
}

func (r enginesResult) Print(w io.Writer) {
	heading := "ENGINE\tSTATE\tDESCRIPTION"
	if len(r.Engines) > 0 && r.Engines[0].RunBy != nil {
		heading += "\tRUN BY"
	}
	fmt.Fprintln(w, heading)
	for _, e := range r.Engines {
		fmt.Fprintln(w, strings.TrimSpace(strings.Join([]string{e.ID, e.State, e.Description, e.RunBy.String()}, "\t")))
	}
}

type engineList struct {
	Operator *name `help:"Ask with this operator's key, which shows only the live engines." placeholder:"NAME"`
	Access
}

func (c engineList) Run(ctx context.Context, w io.Writer) error {
	usersOf := func(string) *engineUsers { return nil }
	show := func(reply interface{ GetEngines() []*tombolav1.Engine }, err error) error {
		if err != nil {
			return err
		}
		result := enginesResult{[]engineResult{}}
		for _, e := range reply.GetEngines() {
			described := describeEngine(e)
			described.RunBy = usersOf(e.Id)
			result.Engines = append(result.Engines, described)
		}
		slices.SortStableFunc(result.Engines, func(a, b engineResult) int { return cmp.Compare(a.State, b.State) })
		return c.print(w, result)
	}
	if c.Operator != nil {
		return c.asOperator(ctx, *c.Operator, func(ctx context.Context, ledger caller) error {
			return show(ledger.GetOperator(ctx, &tombolav1.GetOperatorRequest{Operator: string(*c.Operator)}))
		})
	}
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		state, err := ledger.Inspect(ctx, &tombolav1.InspectRequest{WithoutAccounts: true})
		if err == nil {
			usersOf, err = c.usersOfEngines(context.WithoutCancel(ctx), ledger)
		}
		return show(state, err)
	})
}

type engineApprove struct {
	ID          string `arg:"" optional:"" help:"The ID that 'engine show' prints. Without it, this machine's engine is tested and approved."`
	Description string `help:"Tells operators which build to install. Needed with an ID that is new." placeholder:"TEXT"`
	Access
}

func (c engineApprove) Run(ctx context.Context, w io.Writer) error {
	if c.ID == "" { // The self-test does not count against --timeout.
		build, err := c.build(ctx)
		if err != nil {
			return err
		}
		c.ID, c.Description = build.ID, cmp.Or(c.Description, build.Description)
	}
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		if kind := ledger.Network.Engine; !regexp.MustCompile(`^` + regexp.QuoteMeta(kind) + `-[0-9a-f]{16}$`).MatchString(c.ID) {
			return misuse("%.80q is not an engine ID of this network, which is %s- and 16 hex digits; run `tombola engine show` on a machine with the build", c.ID, kind)
		}
		if c.Description == "" {
			state, err := ledger.Inspect(ctx, &tombolav1.InspectRequest{WithoutAccounts: true})
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(state.Engines, func(e *tombolav1.Engine) bool { return e.Id == c.ID }) {
				return misuse("engine %s is new; give --description, so that operators can be told which build to install", c.ID)
			}
		}
		engine, err := ledger.ApproveEngine(ctx, &tombolav1.ApproveEngineRequest{Id: c.ID, Description: c.Description})
		if err != nil {
			return err
		}
		return c.print(w, describeEngine(engine))
	})
}

type engineRetire struct {
	ID string `arg:"" help:"The engine, as 'engine list' shows it."`
	Access
}

func (c engineRetire) Run(ctx context.Context, w io.Writer) error {
	// Gateways drop an engine's links once it is retired, so they are asked first. It is retired whether or not they answer.
	var users *engineUsers
	_ = c.asAdmin(ctx, func(_ context.Context, ledger caller) error {
		usersOf, err := c.usersOfEngines(ctx, ledger)
		if err == nil {
			users = usersOf(c.ID)
		}
		return err
	})
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		engine, err := ledger.RetireEngine(ctx, &tombolav1.RetireEngineRequest{Id: c.ID})
		if err != nil {
			return err
		}
		result := describeEngine(engine)
		result.RunBy = users
		return c.print(w, result)
	})
}
