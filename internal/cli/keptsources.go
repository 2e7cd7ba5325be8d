package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/verify"
	"github.com/tombola-live/tombola/proof"
)

// sourcesPatience is how long an export waits for sources that are still on the recorders' disks.
const sourcesPatience = time.Minute

type (
	recordingSources struct{ OneRecording }
	sourcesResult    manage.KeptSources
)

func (r sourcesResult) Print(w io.Writer) {
	fmt.Fprintln(w, "BROADCAST\tPOSITION\tCAPTURED\tSECONDS\tSIZE\tFILE")
	for _, s := range slices.Concat(r.Sources, r.Dropped) {
		fmt.Fprintf(w, "%d\t%d\t%s\t%.2f\t%s\t%s\n", s.Broadcast, s.Position, s.Time.Format(time.RFC3339), s.Seconds, megabytes(uint64(s.Bytes)), cmp.Or(s.File, "dropped for want of room"))
	}
	if len(r.Missing) > 0 {
		fmt.Fprintf(w, "Gaps with no source: %d.\n", len(r.Missing))
	}
	printBacklog(w, r.Waiting, r.Silent)
}

func printBacklog(w io.Writer, waiting int, silent []string) {
	if waiting > 0 {
		fmt.Fprintf(w, "Sources that are still on the recorders' disks: %d. Run this again later.\n", waiting)
	}
	if len(silent) > 0 {
		fmt.Fprintf(w, "No answer came from %s, which may have more sources.\n", strings.Join(silent, ", "))
	}
}

func (c recordingSources) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, admin caller) error {
		sources, err := admin.KeptSources(ctx, "", c.ID)
		return c.printOrFail(w, sourcesResult(sources), err)
	})
}

// exportSources adds a recording's kept sources to its export.
func (c recordingExport) exportSources(ctx context.Context, admin caller, name library.Recording, result *exportResult) error {
	if recording.IsClip(c.ID) {
		return nil
	}
	if err := verify.ExpectSources(c.Folder); err != nil {
		return err
	}
	sources, err := c.awaitSources(ctx, admin)
	if result.Waiting, result.Silent = sources.Waiting, sources.Silent; err != nil {
		return err
	}
	result.KeptSources, err = verify.ExportSources(ctx, admin.Network.Key, c.ID, c.filesOf(name, admin.Recorded.SourceFile), c.Folder)
	return err
}

func (c recordingExport) awaitSources(ctx context.Context, admin caller) (manage.KeptSources, error) {
	for began := time.Now(); ; {
		asking, cancel := context.WithTimeout(ctx, c.Timeout)
		sources, err := admin.KeptSources(asking, "", c.ID)
		if cancel(); err != nil || sources.Waiting == 0 || time.Since(began) > sourcesPatience || !pace.Sleep(ctx, time.Second) {
			return sources, err
		}
	}
}

type verifiedSources struct {
	OK    bool   `json:"ok"`
	Error string `json:"error,omitempty"`
	*verify.SourcesReport
}

func (r verifiedSources) Print(w io.Writer) {
	if r.OK {
		fmt.Fprintf(w, "%sVerified the kept sources of recording %s.\n", r.SourcesReport, r.ID)
	}
}

func (c verifyCommand) checkSources(ctx context.Context, w io.Writer, network proof.Key) error {
	report, failure := verify.Sources(ctx, network, "", c.URL)
	result := verifiedSources{OK: failure == nil, SourcesReport: report}
	if failure != nil {
		result.Error = failure.Error()
	}
	return cmp.Or(c.print(w, result), failure)
}
