package lab

import (
	"os"
	"path/filepath"
	"strconv"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// mutedFileVariable names a file that has the number of the muted group, and is absent while none is.
const mutedFileVariable = "LAB_MUTED_GROUP_FILE"

// muteGroupEdit has a ledger node drop one Raft group's messages. No cut can do that, since all groups share one link.
func muteGroupEdit(module string) sourceEdit {
	const receive = "c.groups[m.Group].receive(m)\n"
	return sourceEdit{
		file: filepath.Join(module, "internal", "raft", "core", "core.go"), line: receive, replacement: "if !labMutes(int(m.Group)) {\n" + receive + "}\n",
		support: `package core

import (
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

var labMuted atomic.Value

func labMutes(group int) bool { return labMuted.Load() == strconv.Itoa(group) }

func init() {
	if file := os.Getenv("` + mutedFileVariable + `"); file != "" {
		go func() {
			for range time.Tick(10 * time.Millisecond) {
				group, _ := os.ReadFile(file)
				labMuted.Store(string(group))
			}
		}()
	}
}
`}
}

// allowMuting has the ledger nodes run the program with that edit from their first start.
func (s *Setup) allowMuting() {
	for _, n := range s.Cluster.Ledgers {
		n.Binary, n.Env = filepath.Join(s.Dir, faultBuildDir, "tombola"), append(n.Env, mutedFileVariable+"="+s.mutedFile(n))
	}
}

func (s *Setup) mutedFile(n *cluster.Node) string {
	return filepath.Join(s.Dir, faultBuildDir, n.Name+".muted")
}

// muteGroup holds the fault until wait returns.
func (s *Setup) muteGroup(n *cluster.Node, group int, wait func()) error {
	if err := os.WriteFile(s.mutedFile(n), []byte(strconv.Itoa(group)), 0o644); err != nil {
		return err
	}
	wait()
	return os.Remove(s.mutedFile(n))
}
