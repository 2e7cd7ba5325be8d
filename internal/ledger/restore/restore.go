// Package restore rebuilds a lost ledger from its nodes' archives, with no node running.
//
// It only ever reaches a state that the ledger once had, by replaying the entries that led to it. It never merges two
// branches, and no clock decides anything. See journal/decisions/ledger/restore-by-replay.md.
package restore

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A Request says what to restore from.
type Request struct {
	FS      vfs.FS
	Network *proof.Signer
	// Paths are folders, which are searched for archives, and files: backups, and the change logs of an earlier release.
	Paths []string
	// To is the hash of the end to restore to. It is needed only if something must be left out.
	To string
	// Reached, if set, sees the replayed money state before the restore changes it.
	Reached func(*money.Machine)
}

// An End is a state that the files stop at.
type End struct {
	Hash    string `json:"hash"`
	Entries uint64 `json:"entries"`
	// Time is by the clock of the ledger's leader, which may have been wrong.
	Time time.Time `json:"time"`
	File string    `json:"file"`
	// Restorable is false if a hole lies between it and every backup.
	Restorable bool `json:"restorable"`
	// Dismissed says that an earlier restore has left it out.
	Dismissed bool `json:"dismissed"`
}

// An Outcome is a finished restore.
type Outcome struct {
	// Backup is for `ledger create --from-backup`.
	Backup []byte `json:"-"`
	End    End    `json:"end"`
	// Replayed counts the entries after the backup that was used.
	Replayed uint64 `json:"replayed"`
	LeftOut  uint64 `json:"left_out"`
	// Whole says that no entry is known to be missing or left out, by this restore or by one that staff have yet to resume.
	Whole bool `json:"whole"`
	// Paused is always set: nothing is broadcast until staff resume or release the ledger.
	Paused bool `json:"paused"`
	// FinalizedTo is the version to which left-out changes have raised the ledger, if they have.
	FinalizedTo uint32   `json:"finalized_to,omitempty"`
	Warnings    []string `json:"warnings"`
	Report
}

// Stopped is the error of a restore that would have to leave something out, and was not told where to end.
type Stopped struct {
	Cause    string   `json:"cause"`
	Ends     []End    `json:"ends"`
	Warnings []string `json:"warnings"`
}

func (s *Stopped) Error() string {
	if !slices.ContainsFunc(s.Ends, func(e End) bool { return e.Restorable }) {
		return s.Cause + "; add another node's archive, or a backup"
	}
	return s.Cause + "; add the other nodes' archives, or choose where to end with --to HASH"
}

// Run changes no file.
func Run(r Request) (*Outcome, error) {
	files, err := findFiles(r)
	if err != nil {
		return nil, err
	}
	if len(files.oldBackups)+len(files.changeLogs) > 0 {
		return importChangeLogs(r, files)
	}
	set, err := archive.Read(r.FS, archive.NewKey(r.Network), files.archives)
	if err != nil {
		return nil, err
	}
	set.Backups = append(set.Backups, files.backups...)
	return replayArchives(r, set, files)
}

func replayArchives(r Request, set *archive.Set, files *files) (*Outcome, error) {
	ends, warnings := set.Ends(), fileWarnings(set, files.renamed)
	stop := func(cause string) error { return &Stopped{cause, describeAll(ends), warnings} }
	end, err := choose(ends, r.To)
	if err != nil {
		return nil, stop(err.Error())
	}
	ledger, err := replay(r.Network.Key(), set, end)
	if err != nil {
		return nil, err
	}
	history := ledger.money.History()
	left := set.LeftOutOf(history)
	if len(left.Entries) > 0 && r.To == "" {
		return nil, stop(fmt.Sprintf("the files have %d entries of a branch that an earlier restore left out without seeing them", left.Entries.Count()))
	}
	if set.HasOtherBranches(history.Applied) {
		if ledger.branchUsage, err = readBranchUsage(set); err != nil {
			return nil, err
		}
	}
	if r.Reached != nil {
		r.Reached(ledger.money)
	}
	out := &Outcome{End: describe(end), Warnings: append(append(warnings, ledger.warnings...), doubts(set, end, left)...)}
	out.Replayed, out.LeftOut = end.Mark.Count-end.Base.Head.Moment.Mark.Count, left.Entries.Count()
	out.Whole = len(left.Entries)+len(out.Warnings) == 0
	found := &moneyv1.Replay{NewestLife: set.NewestDate(), LeftOut: left.Entries}
	if err := out.finish(ledger, found, leftOutOf(set, end, ledger.money, left.Decisions)); err != nil {
		return nil, err
	}
	return out, out.addEvidenceRecords(r, files, set, ledger.money)
}

func fileWarnings(set *archive.Set, renamed []string) []string {
	warnings := []string{}
	for _, path := range set.Damaged {
		warnings = append(warnings, path+" is damaged, and only the rest of it was used")
	}
	for _, path := range renamed {
		warnings = append(warnings, path+" was not read; unpack it, or give it back the name that the node gave it")
	}
	return warnings
}

// doubts says why the files may lack entries that the ledger had confirmed.
func doubts(set *archive.Set, end *archive.End, left archive.LeftOut) (all []string) {
	switch unheard, known := set.Unheard(end); {
	case !known:
		all = append(all, "the end is a backup, and no file of entries says what came after it")
	case len(unheard) > 0:
		all = append(all, "the files have no entries of "+strings.Join(unheard, ", ")+", which may have confirmed later changes; add them if they are left")
	}
	for _, hole := range left.Holes {
		all = append(all, fmt.Sprintf("no file has entries %d to %d of what is left out, and more may be missing before them; "+
			"check your own records for withdrawals and bans", hole.First, hole.Last))
	}
	return all
}

// choose returns the end that staff have named, or else the only one.
func choose(ends []*archive.End, to string) (*archive.End, error) {
	candidates := slices.DeleteFunc(slices.Clone(ends), func(e *archive.End) bool {
		if to == "" {
			return e.Dismissed
		}
		return !strings.EqualFold(hashOf(e.Mark.Hash), to)
	})
	restorable := slices.DeleteFunc(slices.Clone(candidates), func(e *archive.End) bool { return e.Base == nil })
	switch {
	case len(candidates) == 0 && to != "":
		return nil, fmt.Errorf("no end has the hash %.80q", to)
	case len(restorable) == 0:
		return nil, errors.New("no backup leads to the end of the entries")
	case len(restorable) > 1:
		return nil, errors.New("the history forks, since the ledger has gone on from one state more than once")
	case len(candidates) > 1:
		return nil, errors.New("the entries have a hole")
	}
	return restorable[0], nil
}

// hashOf is as much of a hash as staff need to type.
func hashOf(hash []byte) string { return hex.EncodeToString(hash[:8]) }

func describe(e *archive.End) End {
	return End{hashOf(e.Mark.Hash), e.Mark.Count, time.UnixMilli(e.UnixMs).UTC().Truncate(time.Second), e.Path, e.Base != nil, e.Dismissed}
}

func describeAll(ends []*archive.End) []End {
	all := []End{}
	for _, e := range ends {
		all = append(all, describe(e))
	}
	return all
}

// versionNeededBy returns the highest at which a decision was made that may be carried over. At a lower one, it would lose part of its effect.
func versionNeededBy(decisions []leftOut) (needed uint32) {
	for _, d := range decisions {
		if slices.ContainsFunc(money.ClausesOf(d.Decision), func(c money.Clause) bool { return c.Kind != money.Ordinary }) {
			needed = max(needed, min(money.CommandOf(d.Decision).GetVersion(), version.Newest))
		}
	}
	return needed
}

// finish applies the restore itself, which begins a new branch of the ledger's history.
func (o *Outcome) finish(l *ledger, found *moneyv1.Replay, decisions []leftOut) (err error) {
	o.Whole, o.Paused = o.Whole && !l.money.Stats().Paused, true
	if needed := versionNeededBy(decisions); needed > l.money.ActiveVersion() {
		o.FinalizedTo = needed
	}
	cmd := &moneyv1.Command{Version: max(l.money.ActiveVersion(), o.FinalizedTo), Leadership: rand.Uint64(), UnixMs: time.Now().UnixMilli()}
	cmd.Change = &moneyv1.Command_Restore{Restore: &moneyv1.Restore{Replay: found}}
	if err := l.money.Apply(money.Encode(cmd)).(money.Result).Err; err != nil {
		return fmt.Errorf("the files end before the ledger had its rules: %w", err)
	}
	o.Report = carryOver(l.money, decisions)
	l.preparePlaylists()
	// No segment may be listed as public before a ledger node has told the playlist groups otherwise.
	l.money.EachAccess(func(c *pb.Channel, version uint64) {
		l.playlists.MachineOf(c.Name).ResetAccess(c.Name, playview.AccessOf(c, version))
	})
	o.Backup, err = l.backup()
	return err
}
