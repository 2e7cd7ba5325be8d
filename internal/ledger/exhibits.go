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
	"github.com/tombola-live/tombola/internal/ledger/docket"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

// This file keeps the node's disputes and evidence in its archive, and puts them back in a restore.

const (
	// Most disputes are ruled on within exhibitsEvery, and their evidence is then never copied.
	exhibitsEvery = time.Second
	// exhibitPatience is how long a referee, or a node that stops, waits for the archive's disk.
	exhibitPatience = 2 * time.Second
	// An earlier release's restore would take such files for damaged ones.
	exhibitsVersion = 7
)

func evidenceDir(dir string) string { return filepath.Join(dir, "evidence") }
func disputesDir(dir string) string { return filepath.Join(dir, "disputes") }

// runExhibits does not let a disk that hangs keep the node from stopping.
func (s *service) runExhibits(ctx context.Context) {
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.archiveExhibits(ctx)
	}()
	<-ctx.Done()
	select {
	case <-stopped:
	case <-time.After(exhibitPatience):
	}
}

func (s *service) archiveExhibits(ctx context.Context) {
	for failing := false; ; {
		done := make(chan struct{})
		select {
		case <-ctx.Done():
			return
		case <-time.After(exhibitsEvery):
		case done = <-s.exhibitsDue:
		}
		if s.machine.ActiveVersion() >= exhibitsVersion {
			// A node that has lost its folder, or was restored from too little, may have the only copies in its archive.
			areAll := s.serving() == nil && !s.machine.WithdrawalsHeld()
			err := s.archive.KeepExhibits(s.exhibits(), areAll)
			if err != nil && !failing {
				slog.Error("could not copy disputes and evidence to the archive", "error", err)
			}
			failing = err != nil
		}
		close(done)
	}
}

func (s *service) awaitExhibits(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, exhibitPatience)
	defer cancel()
	done := make(chan struct{})
	select {
	case s.exhibitsDue <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
}

func (s *service) exhibits() archive.Exhibits {
	all := s.docket.Exhibits()
	for _, c := range slices.Concat(s.waitingConvictions(), s.machine.Held()) { // In this order, so one that is just being made is in either.
		kept, _ := s.evidence.kept(c.Id)
		for _, part := range kept {
			all[fmt.Sprintf("%x.%s", c.Id, part)] = func() (*moneyv1.Exhibit, error) {
				e := &pb.Evidence{Conviction: c.Id}
				data, err := os.ReadFile(s.evidence.path(c.Id, part))
				return &moneyv1.Exhibit{Evidence: e}, cmp.Or(err, proto.UnmarshalOptions{Merge: true}.Unmarshal(data, e))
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

func restoreExhibits(dir string, restored *moneyv1.Restored) error {
	if len(restored.Exhibits) == 0 {
		return nil
	}
	evidence := &evidenceFolder{dir: evidenceDir(dir)}
	disputes, err := docket.OpenStore(disputesDir(dir), proof.Key(restored.Network), func(uint64) bool { return true })
	err = cmp.Or(err, os.MkdirAll(evidence.dir, 0o700))
	for _, e := range restored.Exhibits {
		switch {
		case err != nil:
		case e.Dispute != nil:
			err = disputes.Restore(e)
		case e.Evidence != nil:
			err = evidence.write(e.Evidence)
		}
	}
	if err != nil {
		return fmt.Errorf("could not load the backup's disputes and evidence; remove %s before you try again: %w", dir, err)
	}
	return nil
}
