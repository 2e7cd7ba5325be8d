package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/tombola-live/tombola/internal/verify"
)

type verifyCommand struct {
	URL      string `arg:"" help:"A channel's playlist, or one rendition's."`
	Segments uint32 `help:"How many segments to check of each rendition." default:"3"`
	Live     bool   `help:"Fail unless the newest segments were captured within 30 s of this machine's clock."`
	Location
	Output
}

type verifyResult struct {
	OK    bool   `json:"ok"`
	Error string `json:"error,omitempty"`
	verify.Report
}

func (r verifyResult) Print(w io.Writer) {
	fmt.Fprint(w, r.Report)
	if r.OK {
		fmt.Fprintln(w, r.Verdict())
		noun := "renditions"
		if len(r.Renditions) == 1 {
			noun = "rendition"
		}
		fmt.Fprintf(w, "Verified %d %s of %s.\n", len(r.Renditions), noun, r.Channel)
	}
}

func (c verifyCommand) Run(ctx context.Context, w io.Writer) error {
	network, err := c.network()
	if err != nil {
		return err
	}
	report, failure := verify.Run(ctx, verify.Options{URL: c.URL, Network: network.Key, Segments: int(c.Segments)})
	if failure == nil && c.Live && report.Liveness != verify.Live {
		failure = fmt.Errorf("every proof holds, but --live does not. %s", report.Verdict())
	}
	result := verifyResult{OK: failure == nil, Report: report}
	if failure != nil {
		result.Error = failure.Error()
	}
	if err := c.print(w, result); err != nil {
		return err
	}
	return failure
}
