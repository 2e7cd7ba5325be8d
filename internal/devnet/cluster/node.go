package cluster

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"go.yaml.in/yaml/v4"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A Role is a kind of node.
type Role string

// The roles, in the order in which they start.
const (
	Ledger   Role = "ledger"
	Cell     Role = "cell"
	Gateway  Role = "gateway"
	Ingest   Role = "ingest"
	Recorder Role = "recorder"
	Referee  Role = "referee"
	Worker   Role = "worker"
)

// Command returns the tombola command that runs a node of this role.
func (r Role) Command() string {
	if r == Cell {
		return string(Ledger)
	}
	return string(r)
}

// A node's ports follow its first, in this order.
const (
	opsPort = iota
	linkPort
	httpPort
	rtmpPort
	srtPort
)

// Ports says how many consecutive ports a node of this role takes.
func (r Role) Ports() int {
	switch r {
	case Ledger, Cell, Recorder:
		return linkPort + 1
	case Gateway, Ingest:
		return srtPort + 1
	default:
		return opsPort + 1
	}
}

// Settings are keys of a role's section in the config file.
type Settings map[string]any

// A Node is one process of a cluster, running or not.
type Node struct {
	Role Role `json:"role"`
	// Index counts from 0 within the role, and Name from 1: gateway-1 has index 0.
	Index int       `json:"index"`
	Name  string    `json:"name"`
	Key   proof.Key `json:"key"`
	// Cell is the one that it is a node of, or serves. A worker's is only for whoever registers it.
	Cell uint32 `json:"cell,omitempty"`
	// Host is where others reach the node.
	Host string `json:"host"`
	// Bind is where it listens, if that is not Host.
	Bind string `json:"bind,omitempty"`
	// Port is the first of its Role.Ports.
	Port int `json:"port"`
	// WHIP says that an ingest process takes that too.
	WHIP bool `json:"whip,omitempty"`
	// Settings go into its config file, over those of the Spec.
	Settings Settings `json:"settings,omitempty"`

	// These apply from the next Start, and are not saved.

	// Binary is the program to run in place of the cluster's.
	Binary string `json:"-"`
	// Args replace the usual "ROLE --config FILE".
	Args []string `json:"-"`
	// Launcher is a command that replaces itself with the program, such as taskset.
	Launcher []string `json:"-"`
	// Env is added to the environment.
	Env         []string             `json:"-"`
	SysProcAttr *syscall.SysProcAttr `json:"-"`

	cluster *Cluster
	mu      sync.Mutex
	process *Process
}

// Dir is the folder of the node's files.
func (n *Node) Dir() string { return n.cluster.path("nodes", n.Name) }

// ConfigFile is the path of the node's config.
func (n *Node) ConfigFile() string { return filepath.Join(n.Dir(), "tombola.yaml") }

// KeyFile is the path of the node's key.
func (n *Node) KeyFile() string { return filepath.Join(n.Dir(), "node.key") }

// DataDir is the node's disk.
func (n *Node) DataDir() string { return filepath.Join(n.Dir(), "data") }

// LogFile collects the output of all the node's runs.
func (n *Node) LogFile() string { return filepath.Join(n.Dir(), "log") }

// OpsURL is the base URL of /metrics, /readyz and /debug/pprof.
func (n *Node) OpsURL() string { return "http://" + n.address(opsPort) }

// Link is the host:port of a ledger node's or a gateway's mutual TLS port.
func (n *Node) Link() string { return n.address(linkPort) }

// URL is a gateway's public base URL.
func (n *Node) URL() string { return "http://" + n.address(httpPort) }

// RTMPURL is where an encoder sends RTMP to this ingest process or gateway.
func (n *Node) RTMPURL(streamKey string) string {
	return "rtmp://" + n.address(rtmpPort) + "/live/" + streamKey
}

// SRTURL is where an encoder sends SRT to this ingest process or gateway.
func (n *Node) SRTURL(streamKey string) string {
	return srt.URL(n.address(srtPort), streamKey)
}

// PlaylistURL is a channel's multivariant playlist at this gateway.
func (n *Node) PlaylistURL(channel string) string {
	return n.URL() + "/hls/" + channel + "/index.m3u8"
}

func (n *Node) address(port int) string { return net.JoinHostPort(n.Host, strconv.Itoa(n.Port+port)) }

func (n *Node) listen(port int) string {
	if n.Bind == "" {
		return n.address(port)
	}
	return net.JoinHostPort(n.Bind, strconv.Itoa(n.Port+port))
}

func (n *Node) create(network *proof.Signer) (err error) {
	if err := os.MkdirAll(n.Dir(), 0o700); err != nil {
		return err
	}
	id := identity.New()
	roles := map[Role]proof.Role{Ledger: proof.RoleLedger, Gateway: proof.RoleGateway, Ingest: proof.RoleIngest, Recorder: proof.RoleRecorder, Referee: proof.RoleReferee}
	if role, ok := roles[n.Role]; ok {
		id = identity.Issue(network, role, n.Name)
	} else if n.Role == Cell {
		if id, err = identity.IssueCell(network, n.Name); err != nil {
			return err
		}
	}
	n.Key = id.Key()
	if err := id.Save(n.KeyFile()); err != nil {
		return err
	}
	return n.WriteConfig()
}

// WriteConfig writes the node's config file again, after a change to its Settings.
func (n *Node) WriteConfig() error {
	name, section := n.Role, Settings{"network": "../../network.json", "key": "node.key"}
	switch n.Role {
	case Ledger:
		maps.Copy(section, Settings{"network_key": "../../network.key", "dir": "data", "listen": n.listen(linkPort), "archive_may_share_disk": true})
	case Cell:
		name = Ledger
		maps.Copy(section, Settings{"dir": "data", "listen": n.listen(linkPort), "archive_may_share_disk": true})
	case Gateway:
		maps.Copy(section, Settings{
			"dir": "data", "link": n.listen(linkPort), "advertise_link": n.Link(),
			"http": n.listen(httpPort), "url": n.URL(),
			"rtmp": n.listen(rtmpPort), "srt": n.listen(srtPort),
		})
	case Ingest:
		maps.Copy(section, Settings{"host": n.Host, "rtmp": n.listen(rtmpPort), "srt": n.listen(srtPort)})
		if n.WHIP {
			section["whip"] = n.listen(httpPort)
		}
	case Recorder:
		maps.Copy(section, Settings{"dir": "data", "store": "../../recordings", "link": n.listen(linkPort), "advertise_link": n.Link()})
	default:
		name, section["dir"] = Worker, "data"
		if !engine.HasSandbox() {
			section["unconfined"] = true // A network on one machine decodes only its own user's video.
		}
	}
	if n.Cell != 0 && (n.Role == Gateway || n.Role == Recorder || n.Role == Referee) {
		section["cell"] = n.Cell
	}
	maps.Copy(section, n.Settings)
	text, err := yaml.Marshal(map[Role]any{"ops": n.listen(opsPort), name: section})
	if err != nil {
		return fmt.Errorf("settings of %s: %w", n.Name, err)
	}
	return os.WriteFile(n.ConfigFile(), text, 0o644)
}
