package lab

import (
	"os"
	"path/filepath"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

const (
	// mutedFileVariable names a file that has the number of the muted group, or moneyCalls. It is absent while nothing is muted.
	mutedFileVariable = "LAB_MUTED_GROUP_FILE"
	moneyCalls        = "calls"
)

// muteGroupEdit has a ledger node drop one Raft group's messages. No cut can do that, since all groups share one link.
func muteGroupEdit(module string) sourceEdit {
	return sourceEdit{
		file: filepath.Join(module, "internal", "raft", "core", "core.go"), line: "mutes: cfg.Mutes", replacement: "mutes: labMutes",
		support: `package core

import (
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

var labMuted atomic.Value

func labMutes(group GroupID) bool { return labMuted.Load() == strconv.Itoa(int(group)) }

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

// hideMoneyEdit has a ledger node hold back the calls that would cross a partition between the money group and its cell.
// The admin's pass, so that the lab sees the draws, and so do those among the money group's own nodes.
func hideMoneyEdit(module string) sourceEdit {
	const serve = "reads.serve(methods, w, r)\n"
	return sourceEdit{
		file: filepath.Join(module, "internal", "ledger", "handler.go"), line: serve, replacement: "if labPasses(r, peer.Role) {\n" + serve + "}\n",
		support: `package ledger

import (
	"net/http"
	"os"
	"path"
	"strings"
	"time"

	"github.com/tombola-live/tombola/proof"
)

func labPasses(r *http.Request, role proof.Role) bool {
	service, method := path.Split(r.URL.Path)
	toMoney := strings.HasSuffix(service, ".LedgerService/") && role != proof.RoleAdmin && method != "GetNode" && method != "AwaitArchive"
	between := role == proof.RoleLedger && (method == "RaiseFloor" || method == "ReportCell" || method == "ExchangeStandby")
	for toMoney || between {
		if muted, _ := os.ReadFile(os.Getenv("` + mutedFileVariable + `")); string(muted) != "` + moneyCalls + `" {
			break
		}
		select {
		case <-r.Context().Done():
			return false
		case <-time.After(100 * time.Millisecond):
		}
	}
	return true
}
`}
}

// allowMuting has the ledger nodes run the program with those edits from their first start.
func (s *Setup) allowMuting() {
	for _, n := range s.Cluster.Ledgers {
		n.Binary, n.Env = filepath.Join(s.Dir, faultBuildDir, "tombola"), append(n.Env, mutedFileVariable+"="+s.mutedFile(n))
	}
}

func (s *Setup) mutedFile(n *cluster.Node) string {
	return filepath.Join(s.Dir, faultBuildDir, n.Name+".muted")
}

// mute holds the fault until wait returns.
func (s *Setup) mute(n *cluster.Node, what string, wait func()) error {
	if err := os.WriteFile(s.mutedFile(n), []byte(what), 0o644); err != nil {
		return err
	}
	wait()
	return os.Remove(s.mutedFile(n))
}
