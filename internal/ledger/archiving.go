package ledger

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/internal/raft"
)

// archiveDir keeps the archive of a node that was set up for a change log on that log's disk.
func (c Config) archiveDir() string {
	if c.Archive == "" && c.ChangeLog != "" {
		return filepath.Join(filepath.Dir(c.ChangeLog), "archive")
	}
	return cmp.Or(c.Archive, filepath.Join(c.Dir, "archive"))
}

// openArchive needs the service's machines, and its node only once the archive runs.
func (s *service) openArchive(cfg Config) (err error) {
	s.archive, err = archive.Open(archive.Config{
		FS: vfs.Default, Dir: cfg.archiveDir(), Node: s.name, Key: archive.NewKey(s.secret), Backups: cfg.ArchiveBackups,
		Members: s.memberNames, Freeze: s.freeze, Usage: s.recentUsage(),
	})
	s.archives = archive.NewQuorum(s.memberNames, s.awaitArchiveOf)
	s.cellArchives = archive.NewQuorum(s.memberNames, s.awaitCellArchiveOf)
	s.playlists.UploaderEnded, s.playlists.Adopted = s.archiveEndedUploader, s.archiveAdoption
	if s.archiveSharesDisk = !cfg.ArchiveMayShareDisk && isOneDisk(cfg.Dir, cfg.archiveDir()); s.archiveSharesDisk {
		if cfg.RequireArchiveDisk {
			return fmt.Errorf("%s is on the same disk as ledger.dir, so one failure would lose both; mount a second disk there, "+
				"or set ledger.archive_may_share_disk if a tool copies the archive away", cfg.archiveDir())
		}
		slog.Warn("the archive is on the disk whose loss it must cover; set ledger.archive to a folder on another", "archive", cfg.archiveDir())
		archiveSharesDiskGauge.Set(1)
	}
	return err
}

func isOneDisk(a, b string) bool {
	first, errA := os.Stat(a)
	second, errB := os.Stat(b)
	return errA == nil && errB == nil && first.Sys().(*syscall.Stat_t).Dev == second.Sys().(*syscall.Stat_t).Dev
}

// groupsHaveLoaded is false while a machine may lack its snapshot, or be replaying its log.
// A node that starts while the money group is silent needs a backup too, or its archive could not take the cell's entries.
func (s *service) groupsHaveLoaded() bool {
	for g := range raft.GroupID(1 + s.network.PlaylistGroups) {
		if !s.node.Status(g).Serving && (g != moneyGroup || !s.cellVouches()) {
			return false
		}
	}
	return true
}

// freeze takes the playlist groups first, so that none has an order that the money group has yet to give.
func (s *service) freeze() *archive.Frozen {
	if !s.groupsHaveLoaded() {
		return nil
	}
	groups := []func(io.Writer) error{nil}
	for _, m := range s.cell.Machine.Share(s.playlists.Machines()) {
		groups = append(groups, m.Freeze())
	}
	state := &archive.Frozen{Groups: groups}
	state.Head, groups[moneyGroup] = s.machine.FreezeWithHead()
	state.Head.PlaylistGroups = uint32(s.network.PlaylistGroups)
	return state
}

func (s *service) memberNames() (names []string) {
	for _, m := range s.node.Members() {
		names = append(names, m.Name)
	}
	return names
}

// recentUsage returns archive.Config.Usage. Until a restored ledger's first draw, the node has one life's name and another's totals.
func (s *service) recentUsage() func() (int64, []*moneyv1.Batch_Usage) {
	hasLoaded := false // It stays true through an outage, which is when the last samples matter.
	return func() (life int64, totals []*moneyv1.Batch_Usage) {
		if hasLoaded = hasLoaded || s.groupsHaveLoaded() && s.machine.Dates().Settled; !hasLoaded {
			return 0, nil
		}
		s.playlists.RecentUsage(func(channel, account string, u playlist.Usage) {
			totals = append(totals, &moneyv1.Batch_Usage{Channel: channel, Account: account, Hour: u.Hour, Ms: u.Ms, Price: u.Price})
		})
		return s.machine.Stats().Life, totals
	}
}

func (s *service) archiveDelivered(t outbox.DeliveredEvent) {
	event := &moneyv1.Batch_Delivered{Channel: t.Channel, Broadcast: t.Broadcast, Resumes: t.Times, OnAir: t.OnAir, Convicted: t.Convicted}
	s.archive.AppendNews(&moneyv1.Batch{Delivered: []*moneyv1.Batch_Delivered{event}})
}

func (s *service) archiveStart(channel string) {
	s.archive.AppendNews(&moneyv1.Batch{Started: []string{channel}})
}

func (s *service) archiveSession(shown playlist.Session) {
	session := &moneyv1.Batch_Session{Channel: shown.Channel, Id: shown.ID, Connection: shown.Connection}
	s.archive.AppendNews(&moneyv1.Batch{Sessions: []*moneyv1.Batch_Session{session}})
}

func (s *service) archiveEndedUploader(news playlist.EndedUploaderNews) {
	s.archive.AppendNews(&moneyv1.Batch{EndedUploaders: []*moneyv1.Batch_EndedUploader{{Channel: news.Channel, Uploader: news.Encode()}}})
}

func (s *service) archiveAdoption(a playlist.Adoption) {
	s.archive.AppendNews(&moneyv1.Batch{Adoptions: []*moneyv1.Batch_Adoption{{Channel: a.Channel, Adopt: pbconv.Append(nil, a.Adopt)}}})
}

// archiveNotices looks each second, so most notices are delivered before it sees them.
func (s *service) archiveNotices(ctx context.Context) {
	waiting := map[outbox.Notice]bool{}
	pace.Repeat(ctx, time.Second, func() {
		before := waiting
		waiting = s.playlists.WaitingNotices()
		s.archive.AppendNews(&moneyv1.Batch{Waiting: encodeOthers(waiting, before), Settled: encodeOthers(before, waiting)})
	})
}

func encodeOthers(notices, than map[outbox.Notice]bool) (encoded [][]byte) {
	for n := range notices {
		if !than[n] {
			encoded = append(encoded, n.Encode())
		}
	}
	return encoded
}

func (s *service) describeArchive() *pb.GetNodeResponse_Archive {
	status := s.archive.Status()
	described := &pb.GetNodeResponse_Archive{SharesDisk: s.archiveSharesDisk, BackupAgeSeconds: uint64(status.BackupAge.Seconds())}
	if status.Failure != nil {
		described.Failure = status.Failure.Error()
	}
	return described
}

// logUnlocked tells staff what to pay. After a restart or a restore, it may repeat an id.
func logUnlocked(u *moneyv1.Unlock) {
	slog.Info("withdrawal unlocked", "account", u.GetAccount(), "operator", u.GetOperator(), "id", u.RequestId, "amount", u.Amount)
}
