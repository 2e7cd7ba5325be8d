package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/tombola-live/tombola/internal/lab/audit"
	"github.com/tombola-live/tombola/internal/lab/report"
)

var (
	errBroken  = errors.New("a promise was broken")
	errUnsound = errors.New("the run is unsound, so it is no pass")
	errMissed  = errors.New("a target was missed")
)

type reportFlags struct {
	Report   string `type:"path" placeholder:"FILE" help:"Write the report here, as JSON."`
	Plot     string `type:"path" placeholder:"FILE" help:"Draw the waits here, as SVG."`
	Timeline bool   `help:"Also print each window: its segments, waits and CPU. A run with window_s=1 has one for each second."`
	Strict   bool   `help:"Also fail if a target is missed."`
}

// write saves the files that were asked for.
func (f reportFlags) write(r interface{ Plot() []byte }) (err error) {
	if f.Report != "" {
		text, _ := json.MarshalIndent(r, "", "  ")
		err = os.WriteFile(f.Report, append(text, '\n'), 0o644)
	}
	if f.Plot != "" {
		err = errors.Join(err, os.WriteFile(f.Plot, r.Plot(), 0o644))
	}
	return err
}

func (f reportFlags) report(dir string) error {
	r, err := report.Build(dir)
	if err != nil {
		return err
	}
	err = f.write(r)
	if r.Summarize(os.Stdout); f.Timeline {
		r.Timeline(os.Stdout)
	}
	switch {
	case err != nil:
		return err
	case len(r.Violations)+len(r.Unsound) > 0:
		return auditError(r.Violations, r.Unsound)
	case len(r.Crashes) > 0:
		return fmt.Errorf("%d nodes ended by themselves", len(r.Crashes))
	case f.Strict && r.Missed() > 0:
		return errMissed
	}
	return nil
}

type reportCommand struct {
	Dir string `arg:"" help:"The run's folder."`
	reportFlags
}

func (c reportCommand) Run() error { return c.report(c.Dir) }

type auditCommand struct {
	Dir string `arg:"" help:"The run's folder."`
}

func (c auditCommand) Run() error {
	verdict, err := audit.Run(c.Dir)
	if err != nil {
		return err
	}
	verdict.Summarize(os.Stdout, true)
	return auditError(verdict.Violations, verdict.Unsound)
}

func auditError(violations []audit.Violation, unsound []string) error {
	switch {
	case len(unsound) > 0 && len(violations) > 0:
		return fmt.Errorf("%w; if the findings above are not the machine's doing, %w", errUnsound, errBroken)
	case len(unsound) > 0:
		return errUnsound
	case len(violations) > 0:
		return errBroken
	}
	return nil
}

type storyCommand struct {
	Dir      string `arg:"" help:"The run's folder."`
	Channel  string `arg:"" help:"Such as channel-12."`
	Position uint64 `arg:"" help:"The segment's position."`
}

func (c storyCommand) Run() error {
	story, err := report.StoryOf(c.Dir, c.Channel, c.Position)
	if err == nil {
		fmt.Printf("Its last byte was due at %v s. Times are in ms from then.\n%s\n", story.DueS, strings.Join(story.Events, "\n"))
	}
	return err
}
