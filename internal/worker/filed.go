package worker

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// No archive has a playlist group's commands, so a restore loses the withdrawals since its backup. A referee therefore keeps
// a small file for each, and repeats it to a ledger with another life. See journal/bugs/checks/restore-loses-a-verdict.md.

const (
	// Such a file is an encoded pb.FiledVerdict.
	filedSuffix = ".filed.v1"
	// A cheat has a few verdicts before its ban, so maxFiled is for some thousand bonds.
	maxFiled = 10_000
)

// fileWithdrawal reports false if the referee has stopped first, or cannot keep the file.
func (w *worker) fileWithdrawal(claim *proof.Receipt, filed *pb.FiledVerdict, right rightParts) (kept bool) {
	if !w.sendWithdrawal(claim, filed, right) {
		return false
	}
	data, _ := proto.Marshal(filed) // Bytes always encode.
	if err := writeVerdict(w.fileOfClaim(filed.Receipt, filedSuffix), data, 0o600); err != nil {
		slog.Warn("could not note that the ledger has a verdict; it is filed again at the next start", "worker", claim.Worker, "error", err)
		return false
	}
	if err := keepNewestFiled(w.cfg.Dir, maxFiled); err != nil {
		slog.Warn("could not remove old verdicts", "dir", w.cfg.Dir, "error", err)
	}
	return true
}

// sendWithdrawal touches no disk, since the cheat's other withdrawals in that channel wait for it.
func (w *worker) sendWithdrawal(claim *proof.Receipt, filed *pb.FiledVerdict, right rightParts) (answered bool) {
	lock := w.withdrawalLock(claim)
	lock.Lock()
	defer lock.Unlock()
	filed.LifeUnixMs = w.life.Load()
	return w.askLedger("withdraw a wrong output", claim.Worker, func(ctx context.Context) error {
		_, err := w.ledger.WithdrawOutput(ctx, &pb.WithdrawOutputRequest{
			Receipt: filed.Receipt, Broadcast: filed.Broadcast, RightPartHashes: right.plain, RightPartHashesWithTrack: right.withMetadataTrack,
		})
		return err
	})
}

// refileWithdrawals repeats those that the ledger took in another life. It repeats no conviction, since staff may have overturned that.
func (w *worker) refileWithdrawals() {
	files, err := listFiled(w.cfg.Dir)
	for _, file := range files {
		filed, claim := new(pb.FiledVerdict), new(proof.Receipt)
		data, failure := os.ReadFile(filepath.Join(w.cfg.Dir, file.Name()))
		failure = errors.Join(failure, proto.Unmarshal(data, filed), canon.Unmarshal(filed.Receipt, claim))
		if failure == nil && filed.LifeUnixMs != w.life.Load() && w.alive.Err() == nil {
			w.fileWithdrawal(claim, filed, rightParts{}) // No part outlasts a restore.
		}
		err = errors.Join(err, failure)
	}
	if err != nil {
		slog.Error("could not read a verdict of an earlier run", "dir", w.cfg.Dir, "error", err)
	}
}

func listFiled(dir string) ([]fs.DirEntry, error) {
	files, err := os.ReadDir(dir)
	return slices.DeleteFunc(files, func(file fs.DirEntry) bool { return !strings.HasSuffix(file.Name(), filedSuffix) }), err
}

func keepNewestFiled(dir string, count int) error {
	files, err := listFiled(dir)
	if len(files) <= count {
		return err
	}
	var dated []fs.FileInfo
	for _, file := range files {
		if info, err := file.Info(); err == nil { // Another verdict's goroutine may have removed it.
			dated = append(dated, info)
		}
	}
	slices.SortFunc(dated, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, old := range dated[min(count, len(dated)):] {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, old.Name())))
	}
	return err
}
