package ledger

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/restore"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/zones"
)

// Config is a ledger node's settings.
type Config struct {
	// Network is the path of the network file.
	Network string `yaml:"network"`
	// Key is the path of this node's key file.
	Key string `yaml:"key"`
	// NetworkKey is the path of the network's secret key file, which signs books and certificates.
	NetworkKey string `yaml:"network_key"`
	// Dir is the folder of this node's data. With an empty one, the node copies all from the others.
	Dir string `yaml:"dir"`
	// Archive is the folder from which a lost ledger is restored. Empty means "archive" in Dir.
	Archive string `yaml:"archive"`
	// ArchiveBackups is how many hourly backups the archive keeps, with the entries after them.
	ArchiveBackups int `yaml:"archive_backups"`
	// ArchiveMayShareDisk ends the alert for an archive on the disk of Dir. It is for a trial, or an archive that is copied away.
	ArchiveMayShareDisk bool `yaml:"archive_may_share_disk"`
	// ChangeLog is where an earlier release kept its change log. Without Archive, the archive is beside that.
	ChangeLog string `yaml:"change_log"`
	// Listen is the host:port for the API, gateways' playlist links and the other ledger nodes.
	Listen string `yaml:"listen"`
	// SpreadKBS is the KiB of log a second from which a playlist group moves to a leader of its own, or automatic.
	SpreadKBS int `yaml:"spread_kb_s"`

	// RequireArchiveDisk refuses to start with an archive on the disk of Dir, unless ArchiveMayShareDisk is set. The systemd unit sets it.
	RequireArchiveDisk bool `yaml:"-"`
	// Location is where it runs.
	Location zones.Location `yaml:"-"`
	// Ready, if set, is called once, when every group can first be served.
	Ready func() `yaml:"-"`
	// Health, if set, is given a cheap check of whether that still holds.
	Health func(check func() error) `yaml:"-"`
	// Wall, if set, stands in for this machine's clock in telling the date.
	Wall func() time.Time `yaml:"-"`
	// Mutes, if set, says which Raft groups' messages the node drops. It is for tests of faults.
	Mutes func(raft.GroupID) bool `yaml:"-"`
}

const (
	automatic             = -1
	defaultArchiveBackups = 24
)

func (c Config) spreadRate() *int {
	if c.SpreadKBS == automatic {
		return nil
	}
	return new(c.SpreadKBS << 10)
}

// Defaults returns the settings of a node on loopback, with its files in the current folder.
func Defaults() Config {
	return Config{
		Network: "network.json", Key: "ledger.key", NetworkKey: "network.key", Dir: "ledger-data", Listen: "127.0.0.1:7400",
		SpreadKBS: automatic, ArchiveBackups: defaultArchiveBackups,
	}
}

func (c Config) check() error {
	for _, setting := range [][2]string{
		{"network", c.Network}, {"key", c.Key}, {"network_key", c.NetworkKey}, {"dir", c.Dir}, {"listen", c.Listen},
	} {
		if setting[1] == "" {
			return fmt.Errorf("ledger.%s is not set", setting[0])
		}
	}
	if c.ArchiveBackups < 1 {
		return fmt.Errorf("ledger.archive_backups is %d; it must be at least 1", c.ArchiveBackups)
	}
	if c.SpreadKBS < automatic || c.SpreadKBS > math.MaxInt32 {
		return fmt.Errorf("ledger.spread_kb_s is %d; give -1, or a rate from 0 to %d", c.SpreadKBS, math.MaxInt32)
	}
	return nil
}

// A node's folder holds its log, and the rules that it proposes if it leads a new network.
// Once they are in the log, the file no longer matters.
func logDir(dir string) string    { return filepath.Join(dir, "log") }
func rulesFile(dir string) string { return filepath.Join(dir, "founding-rules.v1.json") }

// Create prepares the folder of one of a new network's first ledger nodes. Without rules, it is one of a new cell's.
func Create(dir, self string, members []raft.Member, network *identity.Network, rules *pb.Rules) error {
	if rules == nil && identity.CellOf(self) != 0 {
		return createLog(dir, self, members, network)
	}
	if err := money.CheckRules(rules); err != nil {
		return err
	}
	text, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(rules)
	if err != nil {
		return err
	}
	if err := createLog(dir, self, members, network); err != nil {
		return err
	}
	return durable.WriteFile(rulesFile(dir), text, 0o600)
}

func createLog(dir, self string, members []raft.Member, network *identity.Network) error {
	if network.PlaylistGroups < 1 {
		return errors.New("the network needs at least one playlist group")
	}
	if err := os.MkdirAll(logDir(dir), 0o700); err != nil {
		return err
	}
	return raft.Create(logDir(dir), self, members, 1+network.PlaylistGroups)
}

// Restore is like Create, but the network carries on from a backup, with withdrawals held.
func Restore(dir, self string, members []raft.Member, file []byte) error {
	restored, err := restore.Unpack(file)
	if err != nil {
		return err
	}
	backup, err := cell.ExtendBackup(restored.Backup)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(logDir(dir), 0o700); err != nil {
		return err
	}
	if err := raft.Restore(logDir(dir), self, members, backup, money.RestoreCommand(restored.Backup)); err != nil {
		return err
	}
	return restoreEvidenceRecords(dir, restored)
}

func foundingRules(dir string) (*pb.Rules, error) {
	text, err := os.ReadFile(rulesFile(dir))
	if err != nil {
		return nil, fmt.Errorf("this node leads a new network but lacks its rules; stop it, so that another leads: %w", err)
	}
	var rules pb.Rules
	if err := protojson.Unmarshal(text, &rules); err != nil {
		return nil, fmt.Errorf("%s: %w", rulesFile(dir), err)
	}
	return &rules, nil
}
