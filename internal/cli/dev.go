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
	Port   uint32 `help:"The first of 42 ports. The console is at N+26, and the API at N+27. The default is any that are free." placeholder:"N"`
	Output
}

func (c devCommand) Run(ctx context.Context, w io.Writer) error {
	if c.Port > 65400 {
		return misuse("--port is %d; it must be at most 65400", c.Port)
	}
	return devnet.Run(ctx, devnet.Options{
		Dir: c.Dir, Engine: c.Engine, FirstPort: int(c.Port), Demo: !c.NoDemo,
		Tell: func(event devnet.Event) { _ = c.print(w, event) },
	})
}
