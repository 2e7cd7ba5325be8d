package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/enrolment"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/proof"
)

type setupCommands struct {
	Ledger  setupLedger  `cmd:"" help:"One of a new network's first ledger nodes. A later one is set up with 'ledger add'."`
	Gateway setupGateway `cmd:"" help:"A gateway, and the ingest process beside it."`
	Referee setupReferee `cmd:"" help:"A referee."`
	Worker  setupWorker  `cmd:"" help:"A worker. This posts its bond."`
}

// Folders holds the flags that say where a machine's files go. The systemd units expect the defaults.
type Folders struct {
	Etc  string `help:"Folder for configs and keys." default:"/etc/tombola" type:"path" placeholder:"DIR"`
	Data string `help:"Folder for data." default:"/var/lib/tombola" type:"path" placeholder:"DIR"`
	Output
}

// Addresses holds the flags of a machine that others call.
type Addresses struct {
	Host   string `help:"This machine's name or address, as others reach it." required:""`
	Public string `help:"The address on which it listens for them." default:"0.0.0.0" env:"TOMBOLA_PUBLIC" placeholder:"IP"`
	Monitored
}

// Monitored holds the flag of a machine that has a private port.
type Monitored struct {
	Private string `help:"Its address on your private network, for metrics and health checks." default:"127.0.0.1" placeholder:"IP"`
}

// Enrolled holds the flags of a machine that joins with a token.
type Enrolled struct {
	Token   string        `help:"From 'enrolment create'. It is not kept." required:"" env:"TOMBOLA_ENROL_TOKEN"`
	Name    string        `help:"The node's name. Without it, the first part of --host, or of the machine's name." env:"TOMBOLA_ENROL_NAME"`
	Timeout time.Duration `help:"How long to wait for the ledger." default:"1m"`
}

// settings is a config file, or a section of one.
type settings = map[string]any

// A nodeFile is the config of one process.
type nodeFile struct {
	role, path string
	settings   settings
}

func (f Folders) nodeFile(role string, s settings) nodeFile {
	return nodeFile{role, filepath.Join(f.Etc, role+".yaml"), s}
}

// keep leaves a file that is there, since staff may have edited it, and reads it.
func (n nodeFile) keep() (*config.File, error) {
	if _, err := os.Lstat(n.path); err != nil {
		text, _ := yaml.Marshal(n.settings) // It has only text.
		if err := durable.Create(n.path, func(draft string) error { return durable.WriteFile(draft, text, 0o600) }); err != nil {
			return nil, err
		}
	}
	return Configured{n.path}.load()
}

type setupResult struct {
	Configs []string `json:"config_files"`
}

func (r setupResult) Print(w io.Writer) {
	for _, path := range r.Configs {
		lines(w, "Config", path)
	}
}

// enrolAll is safe to repeat, with the same token or another.
func (e Enrolled) enrolAll(ctx context.Context, nodes ...nodeFile) (result setupResult, _ error) {
	if _, err := enrolment.ParseToken(e.Token); err != nil {
		return result, usageError{err}
	}
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	for _, n := range nodes {
		file, err := n.keep()
		if err != nil {
			return result, err
		}
		file.Enrol = enrolment.Config{Token: e.Token, Name: e.Name}
		if err := enrol(ctx, n.role, file); err != nil {
			return result, err
		}
		result.Configs = append(result.Configs, n.path)
	}
	return result, nil
}

type setupGateway struct {
	Enrolled
	Addresses
	TLSCert string `help:"Serve HTTPS on port 8443, and RTMPS on 1936, with this certificate chain. Without it, put a proxy in front of port 8080." and:"tls" type:"path" placeholder:"FILE"`
	TLSKey  string `help:"Its private key." and:"tls" type:"path" placeholder:"FILE"`
	URL     string `help:"Where viewers reach this gateway. Without it, https:// and --host." env:"TOMBOLA_URL"`
	Folders
}

func (c setupGateway) Run(ctx context.Context, w io.Writer) error {
	c.Name = cmp.Or(c.Name, nameOfHost(c.Host))
	gateway := settings{
		"dir": filepath.Join(c.Data, "gateway"), "http": net.JoinHostPort(c.Private, "8080"), "rtmp": "", "srt": "",
		"link": net.JoinHostPort(c.Public, "7200"), "advertise_link": net.JoinHostPort(c.Host, "7200"),
	}
	ingest := settings{"host": c.Host, "rtmp": net.JoinHostPort(c.Public, "1935"), "srt": net.JoinHostPort(c.Public, "8890")}
	if c.TLSCert == "" {
		gateway["url"] = cmp.Or(c.URL, "https://"+strings.TrimSuffix(net.JoinHostPort(c.Host, ""), ":"))
		gateway["forwarded_for_from"] = []string{c.Private}
	} else {
		gateway["url"], gateway["https"] = cmp.Or(c.URL, "https://"+net.JoinHostPort(c.Host, "8443")), net.JoinHostPort(c.Public, "8443")
		ingest["rtmps"] = net.JoinHostPort(c.Public, "1936")
		for _, section := range []settings{gateway, ingest} {
			section["tls_cert"], section["tls_key"] = c.TLSCert, c.TLSKey
		}
	}
	result, err := c.enrolAll(ctx,
		c.nodeFile("gateway", settings{"ops": net.JoinHostPort(c.Private, "9470"), "gateway": gateway}),
		c.nodeFile("ingest", settings{"ops": net.JoinHostPort(c.Private, "9471"), "ingest": ingest}))
	return c.printOrFail(w, result, err)
}

func nameOfHost(host string) string {
	if net.ParseIP(host) != nil {
		host = strings.NewReplacer(".", "-", ":", "-").Replace(host)
	}
	first, _, _ := strings.Cut(host, ".")
	return strings.ToLower(first)
}

type setupReferee struct {
	Enrolled
	Monitored
	Folders
}

func (c setupReferee) Run(ctx context.Context, w io.Writer) error {
	section := settings{"key": "referee.key", "dir": filepath.Join(c.Data, "referee")}
	result, err := c.enrolAll(ctx, c.nodeFile("referee", settings{"ops": net.JoinHostPort(c.Private, "9470"), "worker": section}))
	return c.printOrFail(w, result, err)
}

type setupWorker struct {
	Enrolled
	Folders
}

func (c setupWorker) Run(ctx context.Context, w io.Writer) error {
	path := filepath.Join(c.Data, "worker", "tombola.yaml") // As after `worker join`.
	result, err := c.enrolAll(ctx, nodeFile{"worker", path, settings{"ops": "", "worker": settings{"dir": "data"}}})
	return c.printOrFail(w, result, err)
}

type setupLedger struct {
	Addresses
	From    string            `help:"Folder that has network.json and network.key." default:"." type:"path" placeholder:"DIR"`
	Archive string            `help:"Folder for its archive, on a second disk." default:"/srv/tombola/archive" type:"path" placeholder:"DIR"`
	Rule    map[string]uint64 `help:"A rule to change from its default, for good. Give the same ones on each." placeholder:"NAME=N" mapsep:","`
	Folders
}

// Run names the nodes ledger1, ledger2 and so on, in the order of the network file.
func (c setupLedger) Run(w io.Writer) error {
	from := cluster.Folder(c.From)
	network, err := identity.LoadNetwork(from.NetworkFile())
	if err != nil {
		return fmt.Errorf("%w; copy it here from the folder of `network init`, or name its folder with --from", err)
	}
	root, err := identity.Load(from.NetworkKey())
	if err != nil {
		return err
	} else if root.Key() != network.Key {
		return fmt.Errorf("%s is not the secret key of the network in %s", from.NetworkKey(), from.NetworkFile())
	}
	var members []member
	for i, address := range network.Ledgers {
		members = append(members, member{Name: fmt.Sprint("ledger", i+1), Address: address})
	}
	self := slices.IndexFunc(members, func(m member) bool {
		return m.Address == c.Host || strings.HasPrefix(m.Address, net.JoinHostPort(c.Host, ""))
	})
	if self < 0 {
		return misuse("--host is %s, but the ledger nodes in %s are %s", c.Host, from.NetworkFile(), strings.Join(network.Ledgers, ", "))
	}
	if _, err := changeRules(c.Rule); err != nil {
		return usageError{err}
	}
	_, port, _ := net.SplitHostPort(members[self].Address)
	node := c.nodeFile("ledger", settings{
		"ops":    net.JoinHostPort(c.Private, "9470"),
		"ledger": settings{"listen": net.JoinHostPort(c.Public, port), "dir": filepath.Join(c.Data, "ledger"), "archive": c.Archive},
	})
	file, err := node.keep()
	if err != nil {
		return err
	}
	// A node that has had a key may have voted. It must not be created again.
	if _, err := os.Lstat(file.Ledger.Key); err == nil {
		return fmt.Errorf("%s exists, so this ledger node is set up already; if its disk is lost, just start it", file.Ledger.Key)
	}
	if err := cmp.Or(network.Save(file.Ledger.Network), root.Save(file.Ledger.NetworkKey)); err != nil {
		return err
	}
	if err := identity.Issue(root.Signer, proof.RoleLedger, members[self].Name).SaveNew(file.Ledger.Key); err != nil {
		return err
	}
	return ledgerCreate{Configured: Configured{node.path}, Member: members, Rule: c.Rule, Output: c.Output}.Run(w)
}
