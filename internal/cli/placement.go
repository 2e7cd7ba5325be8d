package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// This file has the commands that put channels and workers in cells.

type channelMove struct {
	Name name    `arg:"" optional:"" help:"The channel."`
	From *uint32 `help:"In place of a name: every channel of this cell, or with --account that account's." placeholder:"CELL"`
	To   uint32  `help:"The cell to move to. A channel's own cell calls a move off." required:"" placeholder:"CELL"`
	Owned
}

type movingResult struct {
	Channels []string `json:"channels"`
	To       uint32   `json:"moving_to_cell"`
}

func (r movingResult) Print(w io.Writer) {
	fmt.Fprintf(w, "Channels that will move to cell %d, each once it is off air: %d\n", r.To, len(r.Channels))
}

func (c channelMove) Run(ctx context.Context, w io.Writer) error {
	switch {
	case (c.Name == "") == (c.From == nil):
		return misuse("name one channel, or give --from CELL for all of a cell's")
	case c.From == nil:
		return c.update(ctx, w, &tombolav1.UpdateChannelRequest{Name: string(c.Name), Cell: &c.To})
	case *c.From == c.To:
		return misuse("--from and --to name the same cell")
	}
	c.manyCalls = true
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		names, err := ledger.MoveChannels(ctx, string(c.Account), *c.From, c.To)
		return c.printOrFail(w, movingResult{append([]string{}, names...), c.To}, err)
	})
}

// describeCell returns "" for cell 0 and no move, as in a network of one cell.
func describeCell(cell uint32, movingTo *uint32) string {
	switch {
	case movingTo != nil && *movingTo != cell:
		return fmt.Sprintf("%d, moving to %d", cell, *movingTo)
	case cell == 0:
		return ""
	}
	return fmt.Sprint(cell)
}

func describeCells(cells []uint32) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cells), "[]"), " ", ",")
}

type operatorSetCells struct {
	Name  name     `arg:"" help:"The operator."`
	Cells []uint32 `arg:"" optional:"" help:"The cells near its machines. The ledger draws each worker's among them, or with none among all that have a gateway."`
	Access
}

func (c operatorSetCells) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		operator, err := ledger.SetOperatorCells(ctx, &tombolav1.SetOperatorCellsRequest{Operator: string(c.Name), Cells: c.Cells})
		return c.printOperator(w, operator, err)
	})
}
