package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	refileWait = 250 * time.Millisecond
	// A verdict waits this long for the disk. Its ban must hold in 10 s, and its segment be listed in 6.
	diskPatience = 500 * time.Millisecond
	// A verdict's file is an encoded pb.KeptVerdict, named for the hash of its claim.
	verdictSuffix = ".verdict.v1"
)

// writeVerdict is a variable so that a test can stall it.
var writeVerdict = durable.WriteFile

// checkVerdictFolder makes a referee's folder, and fails if that cannot be written.
func checkVerdictFolder(dir string) error {
	if err := durable.MakeFolder(dir); err != nil {
		return fmt.Errorf("worker.dir: a referee keeps its verdicts in %s; name a folder that it can write, such as /var/lib/tombola/referee: %w", dir, err)
	}
	return nil
}

func (w *worker) verdictFile(verdict *work.Verdict) string {
	return w.fileOfClaim(canon.Marshal(&verdict.Claim), verdictSuffix)
}

func (w *worker) fileOfClaim(receipt []byte, suffix string) string {
	id := proof.Sum(receipt)
	return filepath.Join(w.cfg.Dir, fmt.Sprintf("%x%s", id[:], suffix))
}

// deliverVerdict puts a verdict on the disk before anybody hears of it, so that no restart frees a cheat that was caught.
// A disk that stalls must not free it either, so the write then goes on behind the announcement.
func (w *worker) deliverVerdict(verdict *work.Verdict, evidence *pb.Evidence) {
	data, _ := proto.Marshal(&pb.KeptVerdict{Verdict: canon.Marshal(verdict), Evidence: evidence}) // Bytes always encode.
	written := make(chan struct{})
	go func() {
		defer close(written)
		if err := writeVerdict(w.verdictFile(verdict), data, 0o600); err != nil {
			slog.Error("could not keep a verdict on the disk; it is announced all the same", "worker", verdict.Claim.Worker, "error", err)
		}
	}()
	select {
	case <-written:
	case <-time.After(diskPatience):
		slog.Warn("the disk is slow, so a verdict is announced before it is kept", "worker", verdict.Claim.Worker, "dir", w.cfg.Dir)
	}
	w.announce(verdict, evidence, func() { <-written })
}

// announceKept announces the verdicts that an earlier run could not file.
func (w *worker) announceKept() {
	files, err := os.ReadDir(w.cfg.Dir)
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), verdictSuffix) {
			continue
		}
		kept, verdict := new(pb.KeptVerdict), new(work.Verdict)
		data, failure := os.ReadFile(filepath.Join(w.cfg.Dir, file.Name()))
		if failure = errors.Join(failure, proto.Unmarshal(data, kept), canon.Unmarshal(kept.Verdict, verdict)); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", file.Name(), failure))
		} else if verdict.Finding.Worker == w.id.Key() && verdict.Finding.Worker.Signs(w.network.Key, &verdict.Finding) && kept.Evidence != nil {
			w.announce(verdict, kept.Evidence, func() {})
		}
	}
	if err != nil {
		slog.Error("could not read a verdict of an earlier run", "dir", w.cfg.Dir, "error", err)
	}
}

// announce tells every gateway of a verdict, and the ledger. Any of them that hears it is enough for a conviction.
// Its file stays until the ledger has answered about the conviction, its evidence and the withdrawal.
// awaitFile returns once the verdict's file is no longer being written.
func (w *worker) announce(verdict *work.Verdict, evidence *pb.Evidence, awaitFile func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unfiled[verdict] = struct{}{}
	for l := range w.links {
		l.sendVerdict(verdict)
	}
	w.background.Go(func() {
		answered := w.tellLedger(verdict, evidence)
		awaitFile()
		if !answered {
			return
		}
		if err := os.RemoveAll(w.verdictFile(verdict)); err != nil {
			slog.Warn("could not remove a verdict that the ledger has", "error", err)
		}
	})
}

// tellLedger has the worker convicted and its output withdrawn. It reports false if the referee has stopped first.
func (w *worker) tellLedger(verdict *work.Verdict, evidence *pb.Evidence) (answered bool) {
	// A withdrawal needs only the channel's cell, so it does not wait for the money group.
	withdrawalAnswered := make(chan bool, 1)
	go func() { withdrawalAnswered <- w.withdrawOutput(&verdict.Claim, evidence) }()

	conviction := w.convict(verdict)
	w.mu.Lock()
	delete(w.unfiled, verdict)
	w.mu.Unlock()

	var depositErr error
	// A worker that is banned already has a conviction for another job.
	if bytes.Equal(conviction.GetVerdict(), canon.Marshal(&verdict.Finding)) {
		evidence.Conviction = conviction.Id
		depositErr = w.ledger.Deposit(w.alive, evidence)
	}
	if !<-withdrawalAnswered || depositErr != nil {
		return false
	}
	return conviction != nil || w.alive.Err() == nil // While the referee runs, no conviction means a refusal.
}

func (l *link) sendVerdict(verdict *work.Verdict) {
	_ = l.conn.Send(work.KindVerdict, verdict) // The link that replaces a broken one is told again.
}

// A caseFile is what the ledger has answered to a referee's verdicts against one worker.
type caseFile struct {
	// mu is held while a verdict is filed, so that an outage has one call for each cheat to retry.
	mu pace.LongMutex
	// withdrawing has a lock that is held likewise for each channel, since one's cell may be down and another's not. worker.mu guards the map.
	withdrawing map[string]*pace.LongMutex
	// answers is by money.ConvictionID, which is the same for all renditions of a segment.
	answers map[string]*pb.Conviction
	// last is the ID of the conviction in the last answer.
	last []byte
}

func (w *worker) caseOf(cheat proof.Key) *caseFile {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cases[cheat] == nil {
		w.cases[cheat] = &caseFile{answers: map[string]*pb.Conviction{}, withdrawing: map[string]*pace.LongMutex{}}
	}
	return w.cases[cheat]
}

func (w *worker) withdrawalLock(claim *proof.Receipt) *pace.LongMutex {
	c, channel := w.caseOf(claim.Worker), claim.Job.Channel
	w.mu.Lock()
	defer w.mu.Unlock()
	if c.withdrawing[channel] == nil {
		c.withdrawing[channel] = new(pace.LongMutex)
	}
	return c.withdrawing[channel]
}

// convict returns the cheat's conviction, or nil if there is none. It files one verdict for each segment.
func (w *worker) convict(verdict *work.Verdict) *pb.Conviction {
	claim := &verdict.Claim
	c, id := w.caseOf(claim.Worker), string(money.ConvictionID(claim))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answers[id] != nil {
		return c.answers[id]
	}
	conviction := w.file(verdict)
	if conviction == nil {
		return nil
	}
	// Each further verdict on a convict gets the same answer.
	if conviction.Referee == w.id.Certificate.Name && !bytes.Equal(c.last, conviction.Id) {
		slog.Info("convicted a worker", "worker", claim.Worker, "channel", claim.Job.Channel, "position", claim.Job.Position)
		convictions.Inc()
	}
	c.answers[id], c.last = conviction, conviction.Id
	return conviction
}

// file returns nil if the ledger refuses the verdict, or the referee stops first.
func (w *worker) file(verdict *work.Verdict) (conviction *pb.Conviction) {
	w.askLedger("convict a worker of a wrong output", verdict.Claim.Worker, func(ctx context.Context) (err error) {
		conviction, err = w.ledger.Convict(ctx, verdict.Request())
		return err
	})
	return conviction
}

// withdrawOutput is for every verdict, since only the ledger knows whether the output was shown.
func (w *worker) withdrawOutput(claim *proof.Receipt, evidence *pb.Evidence) (answered bool) {
	filed := &pb.FiledVerdict{Receipt: canon.Marshal(claim)}
	if source, _, ok := proof.ParseInput(w.network.Key, &claim.Job, evidence.SourceStatement); ok {
		filed.Broadcast = source.Broadcast
	}
	return w.fileWithdrawal(claim, filed, w.rightParts(&claim.Job, evidence))
}

// rightParts has the hashes of a referee's first parts in both forms that a gateway may have served. Only the gateway knew which.
type rightParts struct{ plain, withMetadataTrack [][]byte }

// rightParts cuts the referee's output of a whole rendition as a gateway would. It returns none for a verdict on a part.
func (w *worker) rightParts(job *proof.Job, evidence *pb.Evidence) (right rightParts) {
	source, part, err := engine.ExpectEvidence(w.network, job, evidence.SourceStatement, evidence.Source)
	if err != nil || part != nil {
		return right
	}
	for _, media := range source.EarlyParts(job.Profile, evidence.RefereeOutput) {
		plain, withTrack := proof.Sum(media), proof.Sum(mpegts.WithID3(media, nil, true))
		right.plain, right.withMetadataTrack = append(right.plain, plain[:]), append(right.withMetadataTrack, withTrack[:])
	}
	return right
}

// askLedger repeats a call about a verdict until the ledger answers, or the referee has stopped.
func (w *worker) askLedger(toDo string, cheat proof.Key, call func(context.Context) error) (answered bool) {
	for {
		ctx, cancel := context.WithTimeout(w.alive, callTimeout)
		err := call(ctx)
		cancel()
		switch {
		case err == nil:
			return true
		case client.Refused(err):
			slog.Error("could not "+toDo, "worker", cheat, "error", err)
			return true
		case !pace.Sleep(w.alive, refileWait):
			slog.Warn("the ledger has yet to take a verdict; it is filed at the next start", "worker", cheat, "error", err)
			return false
		}
	}
}
