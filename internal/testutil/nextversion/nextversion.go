// Package nextversion builds the program as a next release might be, to try upgrades with. It is for tests only.
package nextversion

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/version"
)

const (
	// Version is the highest that the program knows.
	Version = version.Newest + 1
	// Release is its name.
	Release = "next"
)

// A ledger node logs these when it first applies each command that came with Version, and when it reads the new field of a snapshot.
const (
	AppliedPlaylist = "applied a playlist command of the next version"
	AppliedMoney    = "applied a money command of the next version"
	ReadSnapshot    = "read a snapshot field of the next version"
)

// Build returns a folder with the programs of these names. They have a new command of each kind of group, which leaders propose once Version
// is active, and a new field in money's snapshot. Whatever their peers know, they end every head on a versioned link with a new field,
// and send ledger nodes and gateways frames of a new kind.
func Build(t testing.TB, programs ...string) string {
	t.Helper()
	dir := t.TempDir()
	for _, name := range programs {
		require.NoError(t, os.Rename(mutant.Build(t, "./cmd/"+name, edits()...), filepath.Join(dir, name)))
	}
	return dir
}

// BuildSkipping returns the program of the release after the next, which has no version in common with this one.
func BuildSkipping(t testing.TB) string {
	t.Helper()
	return mutant.Build(t, "./cmd/tombola", named, set("Newest", version.Newest, Version+1), set("Oldest", version.Oldest, Version))
}

var named = mutant.Edit{File: "internal/version/release.go", Old: "var release string", New: fmt.Sprintf("var release = %q", Release)}

func set(constant string, from, to int) mutant.Edit {
	return mutant.Edit{File: "internal/version/newest.go", Old: fmt.Sprint(constant, " = ", from), New: fmt.Sprint(constant, " = ", to)}
}

// newField is an empty message in field 999, as Go source.
const newField = "[]byte{0xba, 0x3e, 0}"

func edits() []mutant.Edit {
	before := func(file, anchor, code string) mutant.Edit {
		return mutant.Edit{File: "internal/" + file, Old: anchor, New: code + "\n" + anchor}
	}
	return []mutant.Edit{
		named, set("Newest", version.Newest, Version),
		before("transport/send.go", "headBytes, payloadBytes :=", `if c.version != 0 && head != nil { tail = append(tail, "new field"...) }`),
		before("raft/links.go", "_ = conn.Send(kindPing, nil)", "_ = conn.Send(250, nil, []byte{1})"),
		before("ledger/playlink/server.go", "s.writeBatcher.hold(conn, kindHeartbeat, b)", "s.writeBatcher.hold(conn, 250, nil, []byte{1})"),
		before("ledger/playlink/link.go", "r.client.writeBatcher.send(r.conn, kindEcho,", "r.client.writeBatcher.send(r.conn, 250, nil, []byte{1})"),
		before("ledger/playlink/proposer.go", "id := e.id", fmt.Sprintf(`if batch.Version >= %d {
			next := new(pb.Command)
			next.ProtoReflect().SetUnknown(%s)
			batch.Commands = append(slices.Clip(commands), next)
		}`, Version, newField)),
		before("ledger/playlist/machine.go", "channels   map[string]*channel", "appliedNext bool"),
		before("ledger/playlist/machine.go", "if !Valid(cmd) {", fmt.Sprintf(`if m.version >= %d && len(cmd.ProtoReflect().GetUnknown()) > 0 && !m.appliedNext {
			m.appliedNext = true
			println(%q)
		}`, Version, AppliedPlaylist)),

		before("ledger/rounds.go", "s.machine.KeepBonds(", fmt.Sprintf(`if active := s.machine.ActiveVersion(); active >= %d {
			s.node.Propose(moneyGroup, append(money.Encode(&moneyv1.Command{Version: active}), %s...), func(any, error) {})
		}`, Version, newField)),
		before("ledger/money/common.go", "rules       *pb.Rules", "appliedNext bool"),
		before("ledger/money/machine.go", "if tooOld := version.Check(cmd.Version);", fmt.Sprintf(`if cmd.Version == %d && cmd.Change == nil {
			m.mu.Lock()
			defer m.mu.Unlock()
			if !m.appliedNext {
				println(%q)
			}
			m.appliedNext = true
			return Result{}
		}`, Version, AppliedMoney)),
		before("ledger/money/snapshot.go", "live.Forgetting, live.FirstEnds,", fmt.Sprintf(`if m.appliedNext {
			live.ProtoReflect().SetUnknown(%s)
		}`, newField)),
		before("ledger/money/snapshot.go", "s.format = max(s.format, snap.Version)", fmt.Sprintf(`if s.appliedNext = len(snap.ProtoReflect().GetUnknown()) > 0; s.appliedNext {
			println(%q)
		}`, ReadSnapshot)),
	}
}
