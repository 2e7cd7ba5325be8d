package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
)

// lastRestore returns playlink.Server.LastRestore. Until its money group has served, a node may be replaying the log from before a restore.
func (s *service) lastRestore() func() *playlink.Restore {
	hasServed := false
	return func() *playlink.Restore {
		hasServed = hasServed || s.node.Status(moneyGroup).Serving
		dates := s.machine.Dates()
		if !hasServed || !dates.Settled {
			return nil
		}
		return &playlink.Restore{Restored: playlist.Restored{Epoch: dates.Restored, Founded: dates.Founded}, Leaps: dates.PlaylistsLeap}
	}
}

// RestoreFile is Restore, for a backup in a file. It leaves a note beside that, since the outcome of a replay is whole only the first time that it is loaded.
func RestoreFile(dir, self string, members []raft.Member, path string) error {
	backup, err := os.ReadFile(path)
	if err == nil {
		err = Restore(dir, self, members, backup)
	}
	if err != nil {
		return err
	}
	note, sum := path+".loaded-by-"+self, proof.Sum(backup).String()
	if noted, _ := os.ReadFile(note); string(noted) == sum {
		return durable.WriteFile(loadedAgainFile(dir), nil, 0o600)
	}
	_ = durable.WriteFile(note, []byte(sum), 0o600) // The backup's disk may be read-only.
	return nil
}

// NoteLoad follows RestoreFile. It leaves notes beside the node's folder and in its archive, which tell of any copy of the file.
func NoteLoad(cfg Config, self, path string) error {
	backup, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	name, again := fmt.Sprintf("%.16s.loaded-by-%s", proof.Sum(backup).String(), self), false
	notes := []string{filepath.Join(cfg.Dir, "..", name), filepath.Join(cfg.archiveDir(), name)}
	for _, note := range notes {
		if _, err := os.Stat(note); err == nil {
			again = true
		}
	}
	for _, note := range notes {
		_ = durable.WriteFile(note, nil, 0o600) // Either folder may be read-only, or missing.
	}
	if again {
		return durable.WriteFile(loadedAgainFile(cfg.Dir), nil, 0o600)
	}
	return nil
}

func loadedAgainFile(dir string) string { return filepath.Join(dir, "loaded-again") }

// loadedAgain leaves the disk alone once the ledger is released.
func (s *service) loadedAgain() bool {
	if !s.machine.WithdrawalsHeld() && s.machine.Dates().Settled {
		return false
	}
	_, err := os.Stat(loadedAgainFile(s.dir))
	return !os.IsNotExist(err)
}

// pauseIfLoadedAgain comes before a restored ledger's first draw. An earlier ledger went on from the same file, so entries are missing.
func (s *service) pauseIfLoadedAgain(ctx context.Context) error {
	if s.machine.Dates().Settled || s.machine.Stats().Paused {
		return nil
	}
	// It may only be replaying its log.
	if err := s.readIndex(ctx); err != nil || s.machine.Dates().Settled || !s.anyLoadedAgain(ctx) {
		return err
	}
	slog.Warn("this backup has been loaded before, and lacks all that came since; the ledger pauses until `tombola ledger release`")
	_, err := s.propose(ctx, &moneyv1.Command{Change: &moneyv1.Command_Restore{Restore: &moneyv1.Restore{Replay: &moneyv1.Replay{}}}})
	return err
}

// anyLoadedAgain asks the members too, since a new machine cannot know. No node leads before more than half of all have answered it.
func (s *service) anyLoadedAgain(ctx context.Context) bool {
	const patience = 3 * time.Second
	return s.loadedAgain() || slices.ContainsFunc(s.peers(), func(address string) bool {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		node, _ := s.leader.Node(address).GetNode(ctx, &pb.GetNodeRequest{})
		return node.GetLoadedAgain()
	})
}
