// Package scenario reads scenario files, and turns each into the workload that its seed stands for.
//
// Times are in seconds from the end of the warm-up, so the warm-up is negative.
package scenario

// A Scenario is one file, with what it extends. defaults.yaml explains each key.
type Scenario struct {
	Name      string  `yaml:"name"`
	Seed      uint64  `yaml:"seed"`
	WarmupS   float64 `yaml:"warmup_s"`
	DurationS float64 `yaml:"duration_s"`
	SettleS   float64 `yaml:"settle_s"`
	WindowS   float64 `yaml:"window_s"`
	CPUFloor  bool    `yaml:"cpu_floor"`

	Scratch           string `yaml:"scratch"`
	WorkersPerProcess int    `yaml:"workers_per_process"`
	MergedSegments    int    `yaml:"merged_segments"`

	Network  Network        `yaml:"network"`
	Gateway  map[string]any `yaml:"gateway"`
	Ledger   map[string]any `yaml:"ledger"`
	Service  Service        `yaml:"service"`
	Settings Settings       `yaml:"settings"`
	Video    Video          `yaml:"video"`

	Accounts  map[string]Accounts `yaml:"accounts"`
	Channels  map[string]Channels `yaml:"channels"`
	Operators Operators           `yaml:"operators"`
	Workers   map[string]Workers  `yaml:"workers"`
	Viewers   Viewers             `yaml:"viewers"`
	Observer  Observer            `yaml:"observer"`
	Faults    map[string]Faults   `yaml:"faults"`
	Links     map[string]Links    `yaml:"links"`
	Sites     map[string]Site     `yaml:"sites"`
	Sweep     Sweep               `yaml:"sweep"`
	CPUs      map[string]CPUs     `yaml:"cpus"`
	Squeeze   Squeeze             `yaml:"squeeze"`
	Targets   map[string]Target   `yaml:"targets"`
}

// Network is the system under test.
type Network struct {
	Gateways       int `yaml:"gateways"`
	Ingests        int `yaml:"ingests"`
	Ledgers        int `yaml:"ledgers"`
	PlaylistGroups int `yaml:"playlist_groups"`
	Referees       int `yaml:"referees"`
	RefereeSlots   int `yaml:"referee_slots"`
	// Cells is how many have nodes of their own, CellNodes each.
	Cells     int `yaml:"cells"`
	CellNodes int `yaml:"cell_nodes"`
	// Recorders record every channel, in a Store that is Folder or S3.
	Recorders int    `yaml:"recorders"`
	Store     string `yaml:"store"`
	// GatewayCores is each gateway's GOMAXPROCS. 0 leaves it the whole machine.
	GatewayCores int `yaml:"gateway_cores"`
	// LocalAudience puts each broadcaster and viewer beside the gateway that it dials, and a channel's observer in its site.
	LocalAudience bool `yaml:"local_audience"`
	// MTU is the largest packet, where links are shaped.
	MTU int `yaml:"mtu"`
	// Congestion is TCP's algorithm, such as cubic. Empty leaves it to the machine.
	Congestion string `yaml:"congestion"`
	// Fund is what the network's fund begins with.
	Fund uint64 `yaml:"fund"`
	// Rules has fields of the ledger's Rules message.
	Rules map[string]any `yaml:"rules"`
}

// Service is how long a job takes on a healthy worker of normal speed.
type Service struct {
	Ms         []float64 `yaml:"ms"`
	Sigma      float64   `yaml:"sigma"`
	SlowShare  float64   `yaml:"slow_share"`
	SlowFactor float64   `yaml:"slow_factor"`
	Starved    bool      `yaml:"starved"`
}

// Accounts is a group of accounts. Funds are in seconds of each account's own channels, at the default rate.
type Accounts struct {
	Count    int     `yaml:"count"`
	Skew     float64 `yaml:"skew"`
	DepositS float64 `yaml:"deposit_s"`
	ReserveS float64 `yaml:"reserve_s"`
	RateCap  uint32  `yaml:"rate_cap"`
	TopUps   []struct {
		AtS      float64 `yaml:"at_s"`
		DepositS float64 `yaml:"deposit_s"`
		ReserveS float64 `yaml:"reserve_s"`
	} `yaml:"top_ups"`
}

// Channels is a group of channels.
type Channels struct {
	Count      int     `yaml:"count"`
	Accounts   string  `yaml:"accounts"`
	ArriveS    Dist    `yaml:"arrive_s"`
	LifeS      Dist    `yaml:"life_s"`
	AwayS      Dist    `yaml:"away_s"`
	LeaveS     Dist    `yaml:"leave_s"`
	SuspendAtS Dist    `yaml:"suspend_at_s"`
	Phase      Dist    `yaml:"phase"`
	Bytes      Dist    `yaml:"bytes"`
	SegmentMs  Dist    `yaml:"segment_ms"`
	Cost       Dist    `yaml:"cost"`
	Gateways   []int   `yaml:"gateways"`
	Send       Sending `yaml:"send"`
	External   bool    `yaml:"external"`
	// KeepSources has the lab's own broadcaster offer those of its gaps. One that sends video is a real one, which always does.
	KeepSources bool `yaml:"keep_sources"`
	Encoder     `yaml:",inline"`
	Mishaps     `yaml:",inline"`
}

// Operators own the workers.
type Operators struct {
	Count int     `yaml:"count"`
	Skew  float64 `yaml:"skew"`
}

// Workers is a group of workers.
type Workers struct {
	Count       int      `yaml:"count"`
	Slots       Dist     `yaml:"slots"`
	Cores       Dist     `yaml:"cores"`
	Speed       Dist     `yaml:"speed"`
	RoundTripMs Dist     `yaml:"round_trip_ms"`
	Rate        Dist     `yaml:"rate"`
	Operators   int      `yaml:"operators"`
	Cell        int      `yaml:"cell"`
	Strategy    Strategy `yaml:"strategy"`
	Owns        string   `yaml:"owns"`
	Share       float64  `yaml:"share"`
	FromS       Dist     `yaml:"from_s"`
	UntilS      Dist     `yaml:"until_s"`
	RampS       Dist     `yaml:"ramp_s"`
	Rendition   string   `yaml:"rendition"`
	AfterJobs   int      `yaml:"after_jobs"`
	NewKeys     int      `yaml:"new_keys"`
}

// A Strategy is how a worker behaves.
type Strategy string

// The strategies. docs/internals/lab.md describes them.
const (
	Honest     Strategy = "honest"
	Garbage    Strategy = "garbage"
	Wrong      Strategy = "wrong"
	Instant    Strategy = "instant"
	Replay     Strategy = "replay"
	Idle       Strategy = "idle"
	SecondCopy Strategy = "second-copy"
	Collude    Strategy = "collude"
	Guess      Strategy = "guess"
	Oversized  Strategy = "oversized"
	Endless    Strategy = "endless"
	Bluff      Strategy = "bluff"
	Probe      Strategy = "probe"
	Timing     Strategy = "timing"
	Overstate  Strategy = "boast"
	Squat      Strategy = "squat"
	Drain      Strategy = "drain"
	Watch      Strategy = "watch"
	Delay      Strategy = "delay"
	Bait       Strategy = "bait"
)

var strategies = []Strategy{
	Honest, Garbage, Wrong, Instant, Replay, Idle, SecondCopy, Collude, Guess, Oversized, Endless, Bluff, Probe, Timing, Overstate, Squat, Drain,
	Watch, Delay, Bait,
}

// Viewers watch channels. Each is a player, with a probe beside it.
type Viewers struct {
	Count       int     `yaml:"count"`
	Skew        float64 `yaml:"skew"`
	HotShare    float64 `yaml:"hot_share"`
	ProofShare  float64 `yaml:"proof_share"`
	OldestShare float64 `yaml:"oldest_share"`
	FetchAll    bool    `yaml:"fetch_all"`
	ByChannel   bool    `yaml:"by_channel"`
	// Crowd is how many more players come at CrowdFromS, with no probes, to watch the top rendition of the first channel.
	Crowd      int     `yaml:"crowd"`
	CrowdFromS float64 `yaml:"crowd_from_s"`
	// PrivateChannels is how many of the first channels have an intruder.
	PrivateChannels int      `yaml:"private_channels"`
	Platform        Platform `yaml:"platform"`
}

// Observer is how the lab follows playlists.
type Observer struct {
	Scatter bool `yaml:"scatter"`
	// RedialS is how long it bears a gateway's silence once a segment is due. With 0 it is as patient as a player.
	RedialS float64 `yaml:"redial_s"`
	WakeAtS Dist    `yaml:"wake_at_s"`
}

// Faults is one fault, or a series of them.
type Faults struct {
	Do        []Action `yaml:"do"`
	On        []string `yaml:"on"`
	AtS       float64  `yaml:"at_s"`
	ForS      Dist     `yaml:"for_s"`
	EveryS    Dist     `yaml:"every_s"`
	GapS      Dist     `yaml:"gap_s"`
	UntilS    Dist     `yaml:"until_s"`
	InTurnS   float64  `yaml:"in_turn_s"`
	SkewS     Dist     `yaml:"skew_s"`
	RaftGroup int      `yaml:"raft_group"`

	From      []string  `yaml:"from"`
	Direction Direction `yaml:"direction"`
}

// An Action is what a fault does to a node.
type Action string

// The actions.
const (
	Kill       Action = "kill"
	Stop       Action = "stop"
	Pause      Action = "pause"
	CutOff     Action = "cut-off"
	Cut        Action = "cut"
	Wipe       Action = "wipe"
	OldDisk    Action = "old-disk"
	WrongClock Action = "wrong-clock"
	Upgrade    Action = "upgrade"
	Downgrade  Action = "downgrade"
	Finalize   Action = "finalize"
	// MuteGroup has a ledger node drop the messages of one Raft group.
	MuteGroup Action = "mute-group"
	// HideMoney has a ledger node hold back all calls to the money group but the admin's.
	HideMoney Action = "hide-money"
	// LoseCell kills a cell's nodes for good. Staff empty it when the fault ends.
	LoseCell Action = "lose-cell"
	// Slow and Errors are for the store.
	Slow   Action = "slow"
	Errors Action = "errors"
)

var actions = []Action{Kill, Stop, Pause, CutOff, Cut, Wipe, OldDisk, WrongClock, Upgrade, Downgrade, Finalize, MuteGroup, HideMoney, LoseCell, Slow, Errors}
