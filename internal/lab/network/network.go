package network

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// A Node is one process.
type Node struct {
	// Ops is its first port, and also the mark of the connections that it opens. What is sent to that port is never touched.
	Ops int
	// Link is the port for other nodes, or 0. Public has those for the audience.
	Link   int
	Public []int
	Shape  scenario.Link
	// Role is what its traffic is counted under.
	Role string
}

// Audience stands for whoever is no node, and connects to a public port.
var Audience = Node{Ops: 1, Role: "audience"}

// firstGroup plus a node's first port is its group.
const firstGroup = 1 << 20

// Group returns the id of the group in which the node's process must run.
func (n Node) Group() uint32 { return uint32(firstGroup + n.Ops) }

func (n Node) ports() []int {
	if n.Link == 0 {
		return n.Public
	}
	return append([]int{n.Link}, n.Public...)
}

// A Network is the loopback of this process's namespace.
type Network struct {
	// LocalAudience puts the audience in every site.
	LocalAudience bool

	nodes []Node
	mu    sync.Mutex
	cuts  map[*cut]bool
}

type cut struct{ rules []string }

const markRules = `
table ip lab {
	map groups { type gid : mark; }
	set public { type inet_service; }
	chain cuts { type filter hook input priority 10; }
	chain out {
		type filter hook output priority 0;
		ct state new meta l4proto { tcp, udp } th dport @public ct mark set 1
		ct state new ct mark set meta skgid map @groups
	}
}`

// Open brings the loopback up, and starts to mark the nodes' connections. The process must be Isolated.
func Open(ctx context.Context, nodes []Node) (*Network, error) {
	if !Isolated() {
		return nil, errors.New("the lab cuts and shapes links only inside a network namespace of its own")
	}
	rules := []string{markRules}
	for _, n := range nodes {
		rules = append(rules, fmt.Sprintf("add element ip lab groups { %d : %d }", n.Group(), n.Ops))
		for _, port := range n.Public {
			rules = append(rules, fmt.Sprintf("add element ip lab public { %d }", port))
		}
	}
	if err := errors.Join(command(ctx, "", "ip", "link", "set", "lo", "up"), nft(ctx, strings.Join(rules, "\n"))); err != nil {
		return nil, err
	}
	tuneConntrack()
	return &Network{nodes: nodes, cuts: map[*cut]bool{}}, nil
}

// UseCongestion makes new connections use one of TCP's algorithms, unless a program chooses another once it is connected.
func (n *Network) UseCongestion(ctx context.Context, algorithm string) error {
	for _, to := range []string{"127.0.0.0/8", "127.0.0.1"} {
		err := command(ctx, "", "ip", "route", "change", "table", "local", "local", to, "dev", "lo", "src", "127.0.0.1", "congctl", algorithm)
		if err != nil {
			return fmt.Errorf("network.congestion must be one of net.ipv4.tcp_available_congestion_control: %w", err)
		}
	}
	return nil
}

// Cut drops packets between two sides until heal is called: both ways, or only those that the first sends.
// With no second side, that is everyone. Packets are dropped as they arrive, so the sender sees only silence.
func (n *Network) Cut(ctx context.Context, side, others []Node, oneWay bool) (heal func() error, err error) {
	rules := dropRules(side, others)
	if !oneWay {
		rules = append(rules, dropRules(others, side)...)
	}
	c := &cut{rules}
	heal = func() error {
		return n.changeCuts(context.WithoutCancel(ctx), func() { delete(n.cuts, c) })
	}
	return heal, n.changeCuts(ctx, func() { n.cuts[c] = true })
}

// changeCuts refills one chain, all at once. A chain for each cut would not do: the kernel
// drops every packet that it holds for the Shaper when a chain leaves a hook.
func (n *Network) changeCuts(ctx context.Context, change func()) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
	script := []string{"flush chain ip lab cuts"}
	for c := range n.cuts {
		for _, rule := range c.rules {
			script = append(script, "add rule ip lab cuts "+rule)
		}
	}
	return nft(ctx, strings.Join(script, "\n"))
}

// dropRules drops what some nodes send to others, whichever of them opened the connection.
func dropRules(from, to []Node) (rules []string) {
	add := func(direction string, clients, servers []Node) {
		rule := "meta l4proto { tcp, udp } ct direction " + direction
		if len(clients) > 0 {
			rule += " ct mark " + set(marksOf(clients))
		}
		if ports := portsOf(servers); len(ports) > 0 {
			rule += map[string]string{"original": " th dport ", "reply": " th sport "}[direction] + set(ports)
		} else if len(servers) > 0 {
			return // Workers accept no connections.
		}
		rules = append(rules, rule+" drop")
	}
	add("original", from, to)
	add("reply", to, from)
	return rules
}

func marksOf(nodes []Node) (marks []int) {
	for _, n := range nodes {
		marks = append(marks, n.Ops)
	}
	return marks
}

func portsOf(nodes []Node) (ports []int) {
	for _, n := range nodes {
		ports = append(ports, n.ports()...)
	}
	return ports
}

func set(numbers []int) string {
	texts := make([]string, len(numbers))
	for i, number := range numbers {
		texts[i] = strconv.Itoa(number)
	}
	return "{ " + strings.Join(texts, ", ") + " }"
}
