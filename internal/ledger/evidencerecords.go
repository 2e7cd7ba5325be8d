package ledger

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/ledger/history"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

// This file keeps the node's disputes and evidence in its archive, and puts them back in a restore.

const (
	// Most disputes are ruled on within evidenceRecordsEvery, and their evidence is then never copied.
	evidenceRecordsEvery = time.Second
	// evidenceRecordPatience is how long a referee, or a node that stops, waits for the archive's disk.
	evidenceRecordPatience = 2 * time.Second
)

func evidenceDir(dir string) string { return filepath.Join(dir, "evidence") }
func disputesDir(dir string) string { return filepath.Join(dir, "disputes") }

func (s *service) runEvidenceRecords(ctx context.Context) {
	runOnArchiveDisk(ctx, s.archiveEvidenceRecords)
}

// runOnArchiveDisk does not let a disk that hangs keep the node from stopping.
func runOnArchiveDisk(ctx context.Context, loop func(context.Context)) {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		loop(ctx)
	}()
	<-ctx.Done()
	select {
	case <-stopped:
	case <-time.After(evidenceRecordPatience):
	}
}

func (s *service) archiveEvidenceRecords(ctx context.Context) {
	for failing := false; ; {
		done := make(chan struct{})
		select {
		case <-ctx.Done():
			return
		case <-time.After(evidenceRecordsEvery):
		case done = <-s.evidenceRecordsDue:
		}
		// A node that has lost its folder, or was restored from too little, may have the only copies in its archive.
		areAll := s.serving() == nil && !s.machine.WithdrawalsHeld()
		err := s.archive.KeepEvidenceRecords(s.evidenceRecords(), areAll)
		if err != nil && !failing {
			slog.Error("could not copy disputes and evidence to the archive", "error", err)
		}
		failing = err != nil
		close(done)
	}
}

func (s *service) awaitEvidenceRecords(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, evidenceRecordPatience)
	defer cancel()
	done := make(chan struct{})
	select {
	case s.evidenceRecordsDue <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
}

func (s *service) evidenceRecords() archive.EvidenceRecords {
	all := s.disputes.EvidenceRecords()
	for _, c := range slices.Concat(s.waitingConvictions(), s.machine.Held()) { // In this order, so one that is just being made is in either.
		kept, _ := s.evidence.kept(c.Id)
		for _, part := range kept {
			all[fmt.Sprintf("%x.%s", c.Id, part)] = func() (*moneyv1.EvidenceRecord, error) {
				e := &pb.Evidence{Conviction: c.Id}
				data, err := os.ReadFile(s.evidence.path(c.Id, part))
				return &moneyv1.EvidenceRecord{Evidence: e}, cmp.Or(err, proto.UnmarshalOptions{Merge: true}.Unmarshal(data, e))
			}
		}
	}
	return all
}

// waitingConvictions returns those that a restore carried over, whose workers the ledger lacks.
func (s *service) waitingConvictions() (waiting []*pb.Conviction) {
	for _, d := range s.machine.Waiting() {
		if c := money.CommandOf(d).GetConvict(); c != nil {
			waiting = append(waiting, c)
		}
	}
	return waiting
}

func restoreEvidenceRecords(dir string, restored *moneyv1.Restored) error {
	if len(restored.EvidenceRecords) == 0 {
		return nil
	}
	evidence := &evidenceFolder{dir: evidenceDir(dir)}
	store, err := disputes.OpenStore(disputesDir(dir), proof.Key(restored.Network), func(uint64) bool { return true })
	err = cmp.Or(err, os.MkdirAll(evidence.dir, 0o700))
	broadcasts := history.NewStore(historyFile(dir))
	for _, e := range restored.EvidenceRecords {
		switch {
		case err != nil:
		case e.Dispute != nil:
			err = store.Restore(e)
		case e.Evidence != nil:
			err = evidence.write(e.Evidence)
		default:
			err = broadcasts.Save(e.Broadcasts, time.Now())
		}
	}
	if err = cmp.Or(err, broadcasts.Close()); err != nil {
		return fmt.Errorf("could not load the backup's disputes, evidence and broadcasts; remove %s before you try again: %w", dir, err)
	}
	return nil
}
