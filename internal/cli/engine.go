package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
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
}

func (r engineResult) Print(w io.Writer) {
	lines(w, "Engine", r.ID, "State", r.State, "Description", r.Description)
}

func describeEngine(e *tombolav1.Engine) engineResult {
	result := engineResult{engine.Build{ID: e.Id, Description: e.Description}, "live"}
	if e.Retired {
		result.State = "retired"
	}
	return result
}

type enginesResult struct {
	Engines []engineResult `json:"engines"`
}

func (r enginesResult) Print(w io.Writer) {
	fmt.Fprintln(w, "ENGINE\tSTATE\tDESCRIPTION")
	for _, e := range r.Engines {
		fmt.Fprintf(w, "%s\t%s\t%s\n", e.ID, e.State, e.Description)
	}
}

type engineList struct {
	Operator *name `help:"Ask with this operator's key, which shows only the live engines." placeholder:"NAME"`
	Access
}

func (c engineList) Run(ctx context.Context, w io.Writer) error {
	show := func(reply interface{ GetEngines() []*tombolav1.Engine }, err error) error {
		if err != nil {
			return err
		}
		result := enginesResult{[]engineResult{}}
		for _, e := range reply.GetEngines() {
			result.Engines = append(result.Engines, describeEngine(e))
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
		return show(ledger.Inspect(ctx, &tombolav1.InspectRequest{}))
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
			state, err := ledger.Inspect(ctx, &tombolav1.InspectRequest{})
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
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		engine, err := ledger.RetireEngine(ctx, &tombolav1.RetireEngineRequest{Id: c.ID})
		if err != nil {
			return err
		}
		return c.print(w, describeEngine(engine))
	})
}
