package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
)

type verifyCommand struct {
	URL      string  `arg:"" help:"The playlist of a channel, a recording or one rendition, or a folder that 'recording export' wrote."`
	Segments *uint32 `help:"How many segments to check of each rendition. The default is 3 of a channel, and all of a recording." placeholder:"N"`
	Live     bool    `help:"Fail unless the newest segments were captured within 30 s of this machine's clock."`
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
	if verify.IsSources(c.URL) {
		return c.checkSources(ctx, w, network.Key)
	}
	if verify.IsRecording(c.URL) {
		return c.checkRecording(ctx, w, network.Key)
	}
	report, failure := verify.Run(ctx, verify.Options{URL: c.URL, Network: network.Key, Segments: c.segmentsOr(3)})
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

func (c verifyCommand) segmentsOr(usual int) int {
	if c.Segments == nil {
		return usual
	}
	return int(*c.Segments)
}

type verifiedRecording struct {
	OK    bool   `json:"ok"`
	Error string `json:"error,omitempty"`
	verify.RecordingReport
}

func (r verifiedRecording) Print(w io.Writer) {
	if r.OK {
		fmt.Fprintf(w, "%sVerified recording %s.\n", r.RecordingReport, r.ID)
	}
}

func (c verifyCommand) checkRecording(ctx context.Context, w io.Writer, network proof.Key) error {
	if c.Live {
		return misuse("--live is for a channel's playlist, and this is a recording")
	}
	if c.segmentsOr(1) == 0 {
		return misuse("cannot check 0 segments; ask for at least one, or leave --segments out to check all")
	}
	report, failure := verify.Recording(ctx, verify.RecordingOptions{Place: c.URL, Network: network, Segments: c.segmentsOr(0)})
	result := verifiedRecording{OK: failure == nil, RecordingReport: report}
	if failure != nil {
		result.Error = failure.Error()
	}
	return cmp.Or(c.print(w, result), failure)
}
