package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// MaxSlots bounds Config.Slots.
const MaxSlots = 4096

// Config sets up a worker or a referee.
type Config struct {
	// Network is the path of the network file.
	Network string `yaml:"network"`
	// Key is the path of the worker's key file. A referee's key makes the process a referee.
	Key string `yaml:"key"`
	// Cell is the one that a referee serves. The ledger chooses a worker's.
	Cell uint32 `yaml:"cell"`
	// Dir is the folder for the worker's tickets, or for a referee's verdicts. No two workers may share one.
	Dir string `yaml:"dir"`
	// Slots is how many cores the worker may keep busy. 0 means all that it has.
	Slots int `yaml:"slots"`
	// DrainTimeout is how long a stop waits for the tasks in hand.
	DrainTimeout time.Duration `yaml:"drain_timeout"`
	// Unconfined lets it run ffmpeg on a kernel that has no sandbox for it.
	Unconfined bool `yaml:"unconfined"`

	// Enrol, if set, is called once the worker has found that it can work, and before it first needs its bond.
	Enrol func() error `yaml:"-"`
	// Ready, if set, is called once, when the first gateway has admitted the worker.
	Ready func() `yaml:"-"`
	// Health, if set, is given a check that fails while no gateway has admitted the worker.
	Health func(check func() error) `yaml:"-"`
	// Engine, if set, does the jobs in place of this machine's own, whose ID they still carry.
	Engine engine.Engine `yaml:"-"`
	// WrapLink and WrapLedger, if set, stand between the worker and its peers.
	WrapLink   func(gateway string, conn *transport.Conn) Link `yaml:"-"`
	WrapLedger func(Ledger) Ledger                             `yaml:"-"`

	patience patience
	// search, if set, stands in for engine.Doubt.
	search func(context.Context, engine.Engine, *validate.Expectation) error
}

// A patience is how long a worker waits for a gateway, or for its engine.
type patience struct {
	greeting time.Duration
	// silence is how long a source may stop coming before it holds no credit, and source how long before it is given up.
	silence, source time.Duration
	// mark is how long a referee's engine may take over a part, before it is taken to want more input.
	mark time.Duration
}

// After two missed chunks a gateway is silent. An honest source may have a single frame, and be a second behind.
var usualPatience = patience{greeting: 5 * time.Second, silence: 2 * segment.LongestChunkMs * time.Millisecond, source: work.SourceTimeout, mark: 15 * time.Second}

// A Link is what a worker uses of a transport.Conn. Send must not block.
type Link interface {
	Next() (transport.Frame, error)
	ReadPayload(part []byte) error
	Send(kind transport.Kind, head canon.Value, payload ...[]byte) error
	Ready(wake func()) bool
	Heard() time.Time
	AfterReading(f func())
	Finish()
	Close()
}

// A Ledger is what a worker or a referee uses of the ledger's client.
type Ledger interface {
	Poll(context.Context, *pb.PollRequest) (*pb.PollResponse, error)
	Redeem(context.Context, *pb.RedeemRequest) (*pb.Payment, error)
	Convict(context.Context, *pb.ConvictRequest) (*pb.Conviction, error)
	WithdrawOutput(context.Context, *pb.WithdrawOutputRequest) (*pb.WithdrawOutputResponse, error)
	Deposit(context.Context, *pb.Evidence) error
	ApproveEngine(context.Context, *pb.ApproveEngineRequest) (*pb.Engine, error)
}

// Defaults returns the settings that a config file may leave out.
func Defaults() Config {
	return Config{Network: "network.json", Key: "worker.key", Dir: "worker-data", DrainTimeout: 10 * time.Second}
}

// load checks the settings, and reads the files that they name.
func (c *Config) load() (*identity.Network, *identity.Identity, error) {
	if c.Slots < 0 || c.Slots > MaxSlots {
		return nil, nil, fmt.Errorf("worker.slots is %d; it must be from 0 to %d", c.Slots, MaxSlots)
	}
	if c.DrainTimeout < 0 {
		return nil, nil, fmt.Errorf("worker.drain_timeout is %v; it must not be negative", c.DrainTimeout)
	}
	network, err := identity.LoadNetwork(c.Network)
	if err != nil {
		return nil, nil, fmt.Errorf("worker.network: %w", err)
	}
	id, err := identity.Load(c.Key)
	if err == nil && id.Certificate != nil {
		id, err = identity.LoadAs(c.Key, network.Key, proof.RoleReferee)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("worker.key: %w", err)
	}
	if c.Dir == "" {
		return nil, nil, errors.New("worker.dir is empty; a worker needs a folder for its tickets, and a referee for its verdicts")
	}
	if err := engine.CheckSandbox(network.Engine); err != nil && !c.Unconfined {
		return nil, nil, fmt.Errorf("%w. To take that risk, set worker.unconfined", err)
	}
	return network, id, nil
}
