package cli

import (
	"context"
	"fmt"
	"io"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

type networkForget struct {
	Role string `arg:"" help:"gateway or ingest." enum:"gateway,ingest"`
	Name name   `arg:"" help:"The node. Its key stays valid, and its name can be used again."`
	Access
}

type forgottenResult holder

func (r forgottenResult) Print(w io.Writer) {
	fmt.Fprintf(w, "The network no longer expects %s %s. It is back if it starts again.\n", r.Role, r.Name)
}

func (c networkForget) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		known, err := holders(ctx, ledger)
		if err != nil {
			return err
		}
		h := holder{c.Role, string(c.Name)}
		if _, ok := known[h]; !ok {
			return fmt.Errorf("the ledger knows of no %s %q; look it up with `tombola network keys`", h.Role, h.Name)
		}
		_, err = ledger.Enrolment.Leave(ctx, &tombolav1.LeaveRequest{Role: h.Role, Name: h.Name})
		return c.printOrFail(w, forgottenResult(h), err)
	})
}
