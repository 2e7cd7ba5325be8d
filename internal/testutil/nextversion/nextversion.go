// Package nextversion builds the program as a next release might be, to try upgrades with. It is for tests only.
package nextversion

import (
	"fmt"
	"testing"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/version"
)

const (
	// Version is the highest that the program knows.
	Version = version.Newest + 1
	// Applied is what a ledger node logs when it first applies the playlist command that came with Version.
	Applied = "applied a command of the next version"
)

// Build returns the program's path. It has a new playlist command, which leaders add to each batch once Version is active.
// Whatever its peers know, it ends every head on a versioned link with a new field, and sends ledger nodes and gateways frames of a new kind.
func Build(t testing.TB) string {
	t.Helper()
	before := func(file, anchor, code string) mutant.Edit {
		return mutant.Edit{File: "internal/" + file, Old: anchor, New: code + "\n" + anchor}
	}
	return mutant.Build(t, "./cmd/tombola",
		mutant.Edit{File: "internal/version/newest.go", Old: fmt.Sprint("Newest = ", version.Newest), New: fmt.Sprint("Newest = ", Version)},
		before("transport/send.go", "headBytes, payloadBytes :=", `if c.version != 0 && head != nil { tail = append(tail, "new field"...) }`),
		before("raft/links.go", "_ = conn.Send(kindPing, nil)", "_ = conn.Send(250, nil, []byte{1})"),
		before("ledger/playlink/server.go", "s.writeBatcher.hold(conn, kindHeartbeat, b)", "s.writeBatcher.hold(conn, 250, nil, []byte{1})"),
		before("ledger/playlink/link.go", "r.client.writeBatcher.send(r.conn, kindEcho,", "r.client.writeBatcher.send(r.conn, 250, nil, []byte{1})"),
		// The command is an empty message in field 99.
		before("ledger/playlink/proposer.go", "id := e.id", fmt.Sprintf(`if batch.Version >= %d {
			next := new(pb.Command)
			next.ProtoReflect().SetUnknown([]byte{0x9a, 0x06, 0})
			batch.Commands = append(slices.Clip(commands), next)
		}`, Version)),
		before("ledger/playlist/machine.go", "channels   map[string]*channel", "appliedNext bool"),
		before("ledger/playlist/machine.go", "if !Valid(cmd) {", fmt.Sprintf(`if m.version >= %d && len(cmd.ProtoReflect().GetUnknown()) > 0 && !m.appliedNext {
			m.appliedNext = true
			println(%q)
		}`, Version, Applied)),
	)
}
