package money

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A restored ledger cannot know whether its backup is the newest. So it is paused, and sells no book, until staff resume it.
// And until they release it, no money leaves for good: no withdrawal or bond unlocks, and no bond is forfeited.

const (
	becauseRestored = ", because the ledger was restored from a backup; try again once the network's staff have run "
	untilResumed    = becauseRestored + "`tombola ledger resume` or `tombola ledger release`"
)

var (
	errResuming  = Refuse(Unfounded, "the ledger is starting for the first time since its restore; try again")
	errOutlived  = Refuse(Outlived, "the ledger was restored from a backup, so what it said before no longer holds")
	errHeld      = Refuse(Unmet, "withdrawals are held"+becauseRestored+"`tombola ledger release`")
	errPaused    = Refuse(Early, "the ledger is paused"+untilResumed)
	errNamesHeld = Refuse(Unmet, "no account can be deleted"+untilResumed)
	errSetupHeld = Refuse(Unmet, "only the network's staff can create a channel or change its settings or ladder"+untilResumed)
)

// RestoreCommand returns the entry that must follow a backup's last, and pauses the ledger. Each node adds it by itself, so it depends on the backup alone.
func RestoreCommand(backup []byte) []byte {
	sum := proof.Sum(backup)
	pause := &moneyv1.Restore{Replay: &moneyv1.Replay{}}
	return Encode(&moneyv1.Command{Leadership: binary.BigEndian.Uint64(sum[:]), Change: &moneyv1.Command_Restore{Restore: pause}})
}

// WithdrawalsHeld reports whether the ledger has been restored, and not yet released.
func (m *Machine) WithdrawalsHeld() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.lineage.WithdrawalsHeld
}

func (s *state) paused() bool { return s.recovery.Paused || s.awaitsRedo() }

func (s *state) restore(replay *moneyv1.Replay) {
	if s.usesChangeLog() {
		s.restoreV5()
		return
	}
	l, r := s.lineage, s.recovery
	if replay == nil && l.Resuming {
		return // An earlier release has loaded the outcome of a replay, which has done all this.
	}
	if s.since(version.V8) && !r.Paused {
		r.BackupUnixMs = s.roundUnixMs
	}
	l.Resuming, l.WithdrawalsHeld = false, true
	s.funds.fenceStandby()
	s.membership.revokeTokensAtRestore()
	s.history.LeftOut = Spans(append(s.history.LeftOut, replay.GetLeftOut()...)).newest()
	s.retryCarried()
	r.Paused, r.NewestLife = r.Paused || !replay.GetWhole(), max(r.NewestLife, replay.GetNewestLife())
	if s.since(version7) {
		r.NewestLife = max(r.NewestLife, s.roundUnixMs)
	}
	if s.since(version.V8) {
		r.NewestLife, l.RoundsSinceRestore = s.newestDate(), 0
	}
	if !r.Paused {
		s.drawSealedRounds() // Stale archives look whole.
	}
	l.Resuming = true
}

func (s *state) release(r *pb.ReleaseWithdrawalsRequest) (*pb.ReleaseWithdrawalsResponse, error) {
	if s.usesChangeLog() {
		return s.releaseV5(r)
	}
	if s.lineage.WithdrawalsHeld {
		s.endPause()
		s.lineage.WithdrawalsHeld, s.recovery.BackupUnixMs = false, 0
		s.funds.relockBonds()
	}
	return &pb.ReleaseWithdrawalsResponse{}, nil
}

// endPause lets channels broadcast, and frees no money.
func (s *state) endPause() *pb.ResumeResponse {
	if s.recovery.Paused {
		s.drawSealedRounds()
		s.recovery.Paused = false
	}
	return &pb.ResumeResponse{WithdrawalsHeld: s.lineage.WithdrawalsHeld, BackupUnixMs: s.recovery.BackupUnixMs}
}

// drawSealedRounds comes before any book is sold again. The entries that are missing may have made those seeds public,
// and a worker that knew the seed of a new book's round would take only its winning ticket.
func (s *state) drawSealedRounds() {
	rounds := keys(s.funds.sealed)
	if len(rounds) == 0 {
		return
	}
	last := rounds[len(rounds)-1]
	for entropy := s.funds.sealed[last]; s.round < last; {
		s.funds.seal(s.round+1, entropy[:])
		_ = s.advance(&pb.Draw{Round: s.round + 1, Seed: entropy[:]}, 0) // It is the very next round.
	}
}

// postponeForfeits adds a round to the holds that would end now, since staff may have overturned them in entries that are lost.
func (s *state) postponeForfeits() {
	for i, held := range s.funds.held {
		if !s.lineage.WithdrawalsHeld || s.usesChangeLog() || held.HeldUntil > s.round {
			return
		}
		later, w := proto.CloneOf(held), s.funds.workers[proof.Key(held.Worker)]
		later.HeldUntil, w.HeldUntil = s.round+1, s.round+1
		for _, b := range s.funds.heldWins(held) {
			s.funds.refile(b, later.HeldUntil)
		}
		s.funds.held[i], s.funds.convictions[slices.Index(s.funds.convictions, held)] = later, later
		s.feed.touch(w.Worker)
	}
}

// permitWhilePaused refuses what must wait for the commands that staff may yet enter again.
func (s *state) permitWhilePaused(cmd *moneyv1.Command) error {
	update := cmd.GetUpdateChannel()
	setsUp := cmd.GetCreateChannel() != nil || len(update.GetLadder()) > 0 || proto.Size(update.GetSettings()) > 0
	switch {
	case cmd.GetBuyBooks() != nil:
		return errPaused
	case cmd.GetUpdateAccount().GetDelete() && !s.catalog.accounts[cmd.GetUpdateAccount().Account].Deleted:
		return errNamesHeld // It may be empty only because a funding is missing.
	case setsUp && !isStaff(cmd.Caller):
		return errSetupHeld // Staff's newest limits may be missing.
	}
	return nil
}
