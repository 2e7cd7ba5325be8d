package fleet

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A referee sends its verdict to every gateway, and files the conviction itself. Gateways file it only if the referee
// does not. They take turns, which are counted in reads of the ledger and not in time. So while the ledger is slow or
// down no turn passes, and when it returns they do not all file at once.

const (
	// firstTurn leaves the referee one whole interval between two reads.
	firstTurn = 2
	// convictTimeout is for one call. A verdict that is not answered waits for its turn again.
	convictTimeout = 3 * time.Second
)

func (l *link) takeVerdict(ctx context.Context, verdict *work.Verdict) error {
	if l.Peer().Role != proof.RoleReferee {
		return errors.New("only a referee may send a verdict")
	}
	l.fleet.holdVerdict(ctx, verdict, l.claimed(&verdict.Claim))
	return nil
}

// TakeVerdict takes one that another gateway cannot file.
func (f *Fleet) TakeVerdict(ctx context.Context, verdict *work.Verdict) {
	if f.isNews(verdict) {
		f.holdVerdict(ctx, verdict, nil)
	}
}

func (f *Fleet) isNews(verdict *work.Verdict) bool {
	_, held := f.unfiled.Load(verdict.Claim)
	_, dismissed := f.dismissed.Load(*verdict)
	return !held && !dismissed && !f.convicted(verdict.Claim.Worker) && !f.config.Registry.Revoked(proof.RoleReferee, verdict.Referee.Name)
}

func (f *Fleet) convicted(worker proof.Key) bool {
	return f.config.Registry.Worker(worker).GetStanding() == v1.Worker_STANDING_BANNED
}

// UnfiledVerdicts returns verdicts whose outcome the registry does not show yet: one against each cheat, up to a limit.
// It picks them at random, so each has its turn.
func (f *Fleet) UnfiledVerdicts(limit int) (picked []*work.Verdict) {
	var verdicts []*work.Verdict
	for _, verdict := range f.unfiled.Range {
		verdicts = append(verdicts, verdict.(*work.Verdict))
	}
	covered := map[proof.Key]bool{}
	for _, i := range rand.Perm(len(verdicts)) {
		if cheat := verdicts[i].Claim.Worker; !covered[cheat] && len(picked) < limit {
			picked, covered[cheat] = append(picked, verdicts[i]), true
		}
	}
	return picked
}

// holdVerdict bans a cheat here at once, and keeps that ban until the registry has taken its place.
// The cheat's output is nil unless the dispute is this gateway's.
func (f *Fleet) holdVerdict(ctx context.Context, verdict *work.Verdict, output []byte) {
	cheat := verdict.Claim.Worker
	f.unfiled.Store(verdict.Claim, verdict)
	f.countVerdict(cheat, 1) // The referee's result follows, and must find the ban applied.
	if f.config.OnVerdict != nil {
		f.config.OnVerdict(verdict.Claim)
	}
	go func() {
		turn := firstTurn // The gateway that brought the dispute goes first.
		if output == nil {
			turn = filingTurn(cheat, f.config.Name, f.config.Registry.Gateways())
		}
		f.awaitConviction(ctx, verdict, turn)
		if !f.convicted(cheat) {
			f.dismissed.Store(*verdict, nil)
		}
		f.unfiled.Delete(verdict.Claim)
		f.countVerdict(cheat, -1)
		// The referee gives the ledger the rest of the evidence.
		if c := f.config.Registry.Conviction(cheat); output != nil && bytes.Equal(c.GetReceipt(), canon.Marshal(&verdict.Claim)) {
			_ = f.config.Ledger.Deposit(ctx, &v1.Evidence{Conviction: c.GetId(), WorkerOutput: output}) // A replay needs only its hash.
		}
	}()
}

// filingTurn returns after how many reads a gateway files a verdict on another's dispute. One gateway has the first
// such turn, and each later turn has four times as many, so the last of 341 files after seven reads.
func filingTurn(cheat proof.Key, self string, gateways []*v1.Gateway) int {
	rank := len(gateways)
	if index := slices.IndexFunc(gateways, func(g *v1.Gateway) bool { return g.GetName() == self }); index >= 0 {
		rank = (index + int(binary.BigEndian.Uint16(cheat[:]))) % len(gateways)
	}
	turn := firstTurn + 1
	for sharing := 1; rank >= sharing; sharing *= 4 {
		rank, turn = rank-sharing, turn+1
	}
	return turn
}

// awaitConviction returns once the registry shows the cheat's ban, or the outcome of this verdict's filing, or ctx has ended.
func (f *Fleet) awaitConviction(ctx context.Context, verdict *work.Verdict, turn int) {
	cheat := verdict.Claim.Worker
	for f.awaitTurn(ctx, cheat, turn) {
		// One verdict against a cheat is enough, so its others wait for that one's outcome.
		settled, _, _ := f.filings.Do(cheat.String(), func() (any, error) { return f.file(ctx, verdict), nil })
		if settled == verdict {
			return
		}
	}
}

// awaitTurn reports whether so many reads have passed with no ban of the cheat.
func (f *Fleet) awaitTurn(ctx context.Context, cheat proof.Key, reads int) bool {
	for ; !f.convicted(cheat); reads-- {
		if reads == 0 {
			return true
		}
		if !f.config.Registry.AwaitRead(ctx) {
			break
		}
	}
	return false
}

// file returns the verdict once the ledger has taken or refused it, and the registry is newer than that. Otherwise it returns nil.
func (f *Fleet) file(ctx context.Context, verdict *work.Verdict) *work.Verdict {
	call, cancel := context.WithTimeout(ctx, convictTimeout)
	defer cancel()
	_, err := f.config.Ledger.Convict(call, verdict.Request())
	if err != nil {
		slog.Warn("could not file a referee's verdict", "worker", verdict.Claim.Worker, "error", err)
	}
	if (err == nil || client.Refused(err)) && f.config.Registry.AwaitRead(ctx) {
		return verdict
	}
	return nil
}

// claimed returns the bytes of a disputed output, if the dispute is this gateway's.
func (l *link) claimed(claim *proof.Receipt) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range l.tasks {
		if i := slices.IndexFunc(t.evidence, func(out *scheduler.Output) bool { return out.Receipt == *claim }); i >= 0 {
			return t.evidence[i].Data
		}
	}
	return nil
}

func (f *Fleet) countVerdict(cheat proof.Key, change int) {
	f.post(func() {
		if f.verdicts[cheat] += change; f.verdicts[cheat] == 0 {
			delete(f.verdicts, cheat)
		}
		f.update(f.member(cheat))
	})
}
