package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/tombola-live/tombola/internal/admin/manage"
)

type operatorList struct {
	Paged
	Access
}

type operatorsResult manage.Operators

func (r operatorsResult) Print(w io.Writer) {
	fmt.Fprintln(w, "OPERATOR\tACTIVE WORKERS\tBALANCE\tUNLOCKING\tWITHDRAWN")
	for _, o := range r.Operators {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\n", o.Name, o.ActiveWorkers, o.Balance, o.Unlocking, o.Withdrawn)
	}
	printNext(w, r.Next)
}

func (c operatorList) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		list, err := ledger.Operators(ctx, manage.Page(c.Paged))
		return c.printOrFail(w, operatorsResult(list), err)
	})
}
