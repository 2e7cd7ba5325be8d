package cli

import (
	"context"
	"io"

	"github.com/tombola-live/tombola/internal/devnet"
)

type devCommand struct {
	Dir    string `help:"Folder for the network's keys, disks and logs. One that holds a network is resumed." default:".tombola" env:"TOMBOLA_DIR" placeholder:"DIR"`
	Engine string `help:"builtin or ffmpeg. The default is ffmpeg if it is installed." enum:",builtin,ffmpeg" default:""`
	NoDemo bool   `help:"Leave the demo channel off air."`
	Cells  uint32 `help:"Give so many cells nodes of their own, each with its gateways, workers, referee and recorders. The default is one cell, on the ledger's nodes." placeholder:"N"`
	Port   uint32 `help:"The first of 42 ports, and with --cells of 30 more for each. The console is at N+26, and the API at N+27. The default is any that are free." placeholder:"N"`
	Output
}

func (c devCommand) Run(ctx context.Context, w io.Writer) error {
	const mostCells, portsOfACell = 8, 30
	if c.Cells > mostCells {
		return misuse("--cells is %d; it must be at most %d", c.Cells, mostCells)
	}
	if highest := 65400 - portsOfACell*c.Cells; c.Port > highest {
		return misuse("--port is %d; it must be at most %d", c.Port, highest)
	}
	return devnet.Run(ctx, devnet.Options{
		Dir: c.Dir, Engine: c.Engine, FirstPort: int(c.Port), Cells: int(c.Cells), Demo: !c.NoDemo,
		Tell: func(event devnet.Event) { _ = c.print(w, event) },
	})
}
