package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/restore"
	"github.com/tombola-live/tombola/internal/process/durable"
)

type ledgerRestore struct {
	Paths      []string `arg:"" name:"folder" help:"The ledger nodes' archives. Give all that are left. Backups, and an earlier release's change logs, can be given as files." placeholder:"FOLDER"`
	Out        string   `help:"Where to write the backup. The file must not exist." required:"" placeholder:"FILE"`
	To         string   `help:"At a hole or a fork, the end to restore to." placeholder:"HASH"`
	NetworkKey string   `help:"The network's secret key, in place of the folder's." placeholder:"FILE"`
	Location
	Output
}

func (c ledgerRestore) Run(w io.Writer) error {
	if err := checkNewFile(c.Out); err != nil {
		return err
	}
	secret, err := identity.Load(cmp.Or(c.NetworkKey, c.folder().NetworkKey()))
	if err != nil {
		return fmt.Errorf("%w; name the network's secret key with --network-key, or its folder with --dir", err)
	}
	outcome, err := restore.Run(restore.Request{FS: vfs.Default, Network: secret.Signer, Paths: c.Paths, To: c.To})
	if stopped, ok := errors.AsType[*restore.Stopped](err); ok {
		return cmp.Or(c.print(w, stoppedResult{stopped}), err)
	} else if err != nil {
		return err
	}
	return c.printOrFail(w, restoreResult{c.Out, outcome}, durable.WriteFile(c.Out, outcome.Backup, 0o600))
}

func checkNewFile(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists, and is never overwritten; name another file", path)
	}
	return nil
}

type stoppedResult struct{ *restore.Stopped }

func (r stoppedResult) Print(w io.Writer) {
	fmt.Fprintln(w, "HASH\tENTRIES\tLEADER'S CLOCK\tSTATE\tFILE")
	for _, end := range r.Ends {
		state := "can be restored"
		if !end.Restorable {
			state = "after a hole"
		} else if end.Dismissed {
			state = "left out before"
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\n", end.Hash, end.Entries, timeOfEnd(end), state, end.File)
	}
	section(w, "Warnings", r.Warnings)
}

type restoreResult struct {
	File string `json:"file"`
	*restore.Outcome
}

func (r restoreResult) Print(w io.Writer) {
	fmt.Fprintf(w, "Wrote %s: the ledger as of %s, at hash %s. Entries replayed: %d. Left out: %d.\n",
		r.File, timeOfEnd(r.End), r.End.Hash, r.Replayed, r.LeftOut)
	section(w, "Warnings", r.Warnings)
	section(w, "Carried over from what was left out", r.Carried)
	section(w, "Waiting until you enter their account, channel, worker or fundings again, or fund the prizes that were left out", r.Waiting)
	section(w, "Enter these again, in order, and fundings under the same ids", r.EnterAgain)
	section(w, "Ask the owner before you enter these, since the channel has been used since, or may be another of its name", r.Doubtful)
	section(w, "Do not enter these as they are, since the name is now somebody else's", r.Namesakes)
	section(w, "Do not enter these, since later changes have replaced them", r.Superseded)
	section(w, "Give these channels new stream keys with `tombola channel rotate-key`, since nobody holds theirs", r.Keyless)
	if r.FinalizedTo > 0 {
		fmt.Fprintf(w, "\nSome of those changes came after `upgrade finalize`, so the restored ledger is finalized too, at version %d. No earlier release can load it.\n", r.FinalizedTo)
	}
	if !r.Whole {
		fmt.Fprintln(w, "\nEntries may be missing. Enter what is listed, and check your own records, before you resume the ledger.")
	}
	fmt.Fprintln(w, "\nLoad it on every ledger node with `tombola ledger create --from-backup`.\n"+
		"Then nothing can be broadcast until you run `tombola ledger resume`, or withdrawn until you run `tombola ledger release`.")
}

// timeOfEnd allows for the oldest backups and change logs, which have no dates.
func timeOfEnd(end restore.End) string {
	if end.Time.IsZero() {
		return "an unknown time"
	}
	return end.Time.Format(time.RFC3339)
}

// section leaves out one that has no lines.
func section(w io.Writer, title string, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintf(w, "\n%s:\n", title)
	}
	for _, line := range lines {
		fmt.Fprintln(w, " ", line)
	}
}

// debt leaves its line out of a record that owes nothing.
func debt(amount uint64) string {
	if amount == 0 {
		return ""
	}
	return fmt.Sprintf("%d, from before a restore; it is taken from whatever comes in", amount)
}

// frozen is like debt.
func frozen(amount uint64) string {
	if amount == 0 {
		return ""
	}
	return fmt.Sprintf("until its funds cover %d, which it withdrew before a restore", amount)
}

type ledgerResume struct{ Access }

type resumeResult struct {
	// BackupTime is absent if the ledger is released, or was restored before version 8.
	BackupTime      time.Time `json:"backup_time,omitzero"`
	WithdrawalsHeld bool      `json:"withdrawals_held"`
}

func (r resumeResult) Print(w io.Writer) {
	if !r.WithdrawalsHeld {
		fmt.Fprintln(w, "The ledger is not paused, and withdrawals are not held.")
		return
	}
	if !r.BackupTime.IsZero() {
		fmt.Fprintf(w, "The ledger goes on from its backup of %s, which is %s old. If it ran after that, restore again from newer archives.\n",
			r.BackupTime.Format(time.RFC3339), time.Since(r.BackupTime).Round(time.Second))
	}
	fmt.Fprintln(w, "Channels can broadcast. Nothing can be withdrawn until you run `tombola ledger release`.")
}

func (c ledgerResume) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		reply, err := ledger.Resume(ctx, &tombolav1.ResumeRequest{})
		result := resumeResult{WithdrawalsHeld: reply.GetWithdrawalsHeld()}
		if ms := reply.GetBackupUnixMs(); ms != 0 {
			result.BackupTime = time.UnixMilli(ms).UTC().Truncate(time.Second)
		}
		return c.printOrFail(w, result, err)
	})
}

type ledgerRelease struct{ Access }

type releaseResult struct {
	WithdrawalsHeld bool `json:"withdrawals_held"`
}

func (releaseResult) Print(w io.Writer) { fmt.Fprintln(w, "Withdrawals are no longer held.") }

func (c ledgerRelease) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		_, err := ledger.ReleaseWithdrawals(ctx, &tombolav1.ReleaseWithdrawalsRequest{})
		return c.printOrFail(w, releaseResult{}, err)
	})
}
