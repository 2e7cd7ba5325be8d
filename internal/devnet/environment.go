package devnet

import (
	"regexp"
	"strings"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

var (
	nodeSetting = regexp.MustCompile(`^TOMBOLA_(LEDGER|GATEWAY|INGEST|RECORDER|WORKER)_`)
	// layoutSetting matches those that would send all nodes to one port, key or disk.
	layoutSetting = regexp.MustCompile(`^TOMBOLA_[A-Z]+_(NETWORK|KEY|NETWORK_KEY|CELL|DIR|ARCHIVE|CHANGE_LOG|LISTEN|HTTPS?|RTMPS?|SRT|LINK|ADVERTISE_LINK|URL)$`)
)

// passOnSettings gives the nodes each TOMBOLA_<SECTION>_<KEY> that they can share.
func passOnSettings(c *cluster.Cluster, environment []string, tell func(Event)) {
	for _, variable := range environment {
		switch name, _, _ := strings.Cut(variable, "="); {
		case !nodeSetting.MatchString(name):
		case layoutSetting.MatchString(name):
			tell(notice("%s is not passed on, since each node needs its own; set it in the node's tombola.yaml", name))
		default:
			for _, n := range c.Nodes() {
				n.Env = append(n.Env, variable)
			}
		}
	}
}
