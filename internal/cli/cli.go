// Package cli holds the commands of the tombola program, one struct of flags for each.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"connectrpc.com/connect"
	"github.com/alecthomas/kong"

	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/version"
)

type commands struct {
	Dev     devCommand     `cmd:"" help:"Run a whole network on this machine, with a demo channel on air."`
	Status  statusCommand  `cmd:"" help:"Show waits, channels, workers, convictions and balances."`
	Console consoleCommand `cmd:"" help:"Serve the same, live and with charts, to a browser."`
	API     apiCommand     `cmd:"" name:"api" help:"Serve the HTTP API, by which a backend manages accounts and channels."`
	Token   tokenCommands  `cmd:"" help:"Make, list and revoke the tokens of that API."`
	Version versionCommand `cmd:"" help:"Print the version."`

	Publish   publishCommand    `cmd:"" group:"Broadcasting and watching" help:"Cut and sign an encoder's stream, and send it to the gateways."`
	Verify    verifyCommand     `cmd:"" group:"Broadcasting and watching" help:"Check a channel or a recording against its proofs, as a viewer."`
	Channel   channelCommands   `cmd:"" group:"Broadcasting and watching" help:"Create, change and moderate channels."`
	Playback  playbackCommands  `cmd:"" group:"Broadcasting and watching" help:"Make tokens and signing keys for private channels."`
	Recording recordingCommands `cmd:"" group:"Broadcasting and watching" help:"List, export and delete recordings. Needs the admin key."`
	Clip      clipCommands      `cmd:"" group:"Broadcasting and watching" help:"Make, list and delete clips of recordings. Needs the admin key."`
	Account   accountCommands   `cmd:"" group:"Broadcasting and watching" help:"Create and fund broadcasters' accounts."`

	Worker   workerCommands   `cmd:"" group:"Transcoding" help:"Run a worker, or join, watch or retire one."`
	Operator operatorCommands `cmd:"" group:"Transcoding" help:"Create and fund the operators of workers."`

	Network   networkCommands   `cmd:"" group:"Running a network" help:"Create a network, and issue or revoke its nodes' keys."`
	Enrolment enrolmentCommands `cmd:"" group:"Running a network" help:"Make, list and revoke the tokens with which nodes join."`
	Setup     setupCommands     `cmd:"" group:"Running a network" help:"Write this machine's configs, and give it its keys."`
	Key       keyCommands       `cmd:"" group:"Running a network" help:"Make and read key files."`
	Ledger    ledgerCommands    `cmd:"" group:"Running a network" help:"Run a ledger node, or change the set of them."`
	Cell      cellCommands      `cmd:"" group:"Running a network" help:"Add a cell on nodes of its own, or empty one that is lost."`
	Gateway   gatewayCommands   `cmd:"" group:"Running a network" help:"Run a gateway, or remove one."`
	Ingest    ingestCommand     `cmd:"" group:"Running a network" help:"Run an ingest process, which holds RTMP and SRT encoders."`
	Recorder  recorderCommand   `cmd:"" group:"Running a network" help:"Run a recorder, which stores and serves recordings."`
	Referee   refereeCommand    `cmd:"" group:"Running a network" help:"Run a referee."`

	Fund       fundCommands       `cmd:"" group:"Running a network" help:"Fill or show the fund that repays accounts for the network's trouble. Needs the admin key."`
	Engine     engineCommands     `cmd:"" group:"Running a network" help:"Name this machine's engine, or list, approve or retire engines."`
	Conviction convictionCommands `cmd:"" group:"Running a network" help:"List convictions, or overturn one."`
	Upgrade    upgradeCommands    `cmd:"" group:"Running a network" help:"Finalize an upgrade, once every node runs the new release."`
}

// The exit codes.
const (
	exitFailed  = 1
	exitUsage   = 2
	exitUnknown = 3
)

// A usageError is a fault in the flags or the config, which no restart will cure.
type usageError struct{ error }

func misuse(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// Main runs the command that args name, and returns the exit code.
func Main(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	helped := false
	parser := kong.Must(new(commands),
		kong.Name("tombola"),
		kong.Description("Live video transcoding on untrusted workers, paid by lottery and checked by sampling."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Writers(stdout, stderr),
		kong.Exit(func(int) { helped = true }),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.BindTo(stdout, (*io.Writer)(nil)),
		wholeNumbers(),
	)
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if helped {
		return 0
	}
	if err != nil {
		fmt.Fprintf(stderr, "tombola: %v; add --help for the usage\n", err)
		return exitUsage
	}
	if err := command.Run(); err != nil {
		return report(stderr, err, !slices.Contains(readers, command.Selected().Name))
	}
	return 0
}

// readers names the commands that change nothing.
var readers = []string{"status", "list", "show", "health", "usage", "members", "statement", "keys", "backup", "export"}

// unanswered reports whether the ledger neither did nor refused what it was asked.
func unanswered(err error) bool {
	return slices.Contains([]connect.Code{connect.CodeDeadlineExceeded, connect.CodeCanceled, connect.CodeUnavailable}, connect.CodeOf(err))
}

func report(w io.Writer, err error, changes bool) int {
	var refusal *connect.Error
	switch {
	case errors.As(err, new(usageError)):
		fmt.Fprintln(w, "tombola:", err)
		return exitUsage
	case !errors.As(err, &refusal):
		fmt.Fprintln(w, "tombola:", err)
		return exitFailed
	case unanswered(err) && !changes, client.Unconfirmed(err):
		fmt.Fprintln(w, "tombola:", refusal.Message())
		return exitUnknown
	case unanswered(err):
		fmt.Fprintf(w, "tombola: %v\nA change may or may not have been made. It is safe to run the same command again.\n", err)
		return exitUnknown
	default:
		fmt.Fprintln(w, "tombola: the ledger refused:", refusal.Message())
		return exitFailed
	}
}

type versionCommand struct{ Output }

type versionResult struct {
	Version  string `json:"version"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

func (r versionResult) Print(w io.Writer) {
	fmt.Fprintf(w, "tombola %s (%s, %s)\n", r.Version, r.Go, r.Platform)
}

func (c versionCommand) Run(w io.Writer) error {
	return c.print(w, versionResult{version.Release(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH})
}
