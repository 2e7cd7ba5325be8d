// Package fleet runs the lab's workers and referees: the real worker, with an engine that waits
// or cheats, and with taps on its links that record all that it is sent and all that it answers.
package fleet

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// A Part is all that one process needs of the plan, so that thousands of them need not each draw the whole.
type Part struct {
	scenario.Worker
	// RunDir holds the scenario and the record.
	RunDir                    string
	Network, Key, Disk, Ops   string
	OperatorName, OperatorKey string
	Gateways                  []string
}

// NewPart describes the node that plays one of the plan's workers.
func NewPart(dir string, plan *scenario.Plan, c *cluster.Cluster, n *cluster.Node, index int) Part {
	p := Part{
		Worker: plan.Workers[index], RunDir: dir, Network: c.NetworkFile(), Key: n.KeyFile(), Disk: n.DataDir(),
		Ops: strings.TrimPrefix(n.OpsURL(), "http://"), Gateways: plan.Nodes(scenario.RoleGateway),
	}
	if p.Cell = n.Cell; !p.Referee {
		p.OperatorName = plan.Operators[p.Operator]
		p.OperatorKey = c.OperatorKey(p.OperatorName)
	}
	return p
}

// Save writes the part for LoadPart.
func (p Part) Save(path string) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// LoadPart reads what Save wrote.
func LoadPart(path string) (p Part, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return p, err
	}
	return p, json.Unmarshal(text, &p)
}

// Numbered returns the path of a worker's key file or disk after it has changed its key n times.
func Numbered(path string, n int) string {
	if n == 0 {
		return path
	}
	return fmt.Sprint(path, ".", n)
}
