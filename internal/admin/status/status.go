// Package status condenses what the ledger and the gateways know into what staff need to see.
package status

import (
	"cmp"
	"slices"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// A Summary describes a network. Each list starts with what most needs attention.
type Summary struct {
	// State is that of the worst alert, but for those about a customer.
	State  State   `json:"state"`
	Alerts []Alert `json:"alerts"`
	// Unread says that the ledger has not answered, so only the states of its nodes are known.
	Unread bool `json:"ledger_unread,omitempty"`
	// FundsUnread says that only cells have answered, which know of no account, operator or worker.
	FundsUnread bool `json:"funds_unread,omitempty"`
	// RecordersUnread says that no ledger node could say which recorders there are.
	RecordersUnread bool   `json:"recorders_unread,omitempty"`
	Round           uint64 `json:"round"`
	Totals          Totals `json:"totals"`
	// Standby is nil unless a gateway is working without the money group, or the cell holds something for it.
	Standby *Standby `json:"standby,omitempty"`
	// LastMinute covers the gateways that answered.
	LastMinute  vitals.Figures `json:"last_minute"`
	Ledgers     []LedgerNode   `json:"ledger_nodes"`
	Cells       []Cell         `json:"cells"`
	Gateways    []Gateway      `json:"gateways"`
	Ingests     []Ingest       `json:"ingests"`
	Referees    []Referee      `json:"referees"`
	Recorders   []Recorder     `json:"recorders"`
	Zones       []Zone         `json:"zones"`
	Channels    []Channel      `json:"channels"`
	Accounts    []Account      `json:"accounts"`
	Operators   []Operator     `json:"operators"`
	Workers     []Worker       `json:"workers"`
	Engines     []Engine       `json:"engines"`
	Convictions []Conviction   `json:"convictions"`
	Versions    Versions       `json:"versions"`

	restore restoreState
	// leftGateways are not among Gateways, and have only their names and cells.
	leftGateways []Gateway
	// answering has the cells whose playlists were read this time.
	answering map[uint32]bool
	// playlistsUnread says that no node served all playlist groups, while the cell stood in for the money group.
	playlistsUnread bool
	// recordedChannels counts those that have been on air lately.
	recordedChannels uint32
	// frozen names the accounts and operators that are.
	frozen  []string
	roundMs uint64
	// costs has the last that was measured of each live channel's. It may be nil, or kept from one summary to the next.
	costs map[string]vitals.FeedSummary
}

// Totals are counts over the whole network.
type Totals struct {
	Live      int    `json:"live_channels"`
	WithGaps  int    `json:"live_channels_with_gaps"`
	Unknown   int    `json:"unknown_channels"`
	Workers   int    `json:"active_workers"`
	Gaps      int    `json:"gaps_in_live_playlists"`
	Connected int    `json:"connected_workers"`
	Funded    uint64 `json:"funded"`
	Paid      uint64 `json:"paid"`
	Burnt     uint64 `json:"burnt"`
	// Held is the sum of the convicts' bonds that an overturn would give back.
	Held uint64 `json:"held"`
	Fund
}

// A Channel is a channel and its current playlist.
type Channel struct {
	Name    string `json:"name"`
	Account string `json:"account"`
	Cell    uint32 `json:"cell"`
	Live    bool   `json:"live"`
	// Unknown says that its cell did not answer. Live is then false, and its positions are old.
	Unknown bool           `json:"unknown,omitempty"`
	Next    proof.Position `json:"next_position"`
	Viewers uint32         `json:"viewers"`
	// Listed counts the positions in the playlist, and Gaps those of them with nothing to play.
	Listed uint64 `json:"listed"`
	Gaps   uint32 `json:"gaps"`
	// Trouble is nil unless a gateway had a gap or a refusal for it in the last 10 minutes.
	Trouble *vitals.Trouble `json:"trouble"`
	// Silent says that it is live to viewers, but that its encoder has sent nothing for 12 s.
	Silent    bool `json:"silent"`
	Private   bool `json:"private"`
	Suspended bool `json:"suspended"`
	// StallMs is how far its uplink has lately fallen behind, if by a second or more.
	StallMs int64 `json:"stall_ms"`
	// Conditions says in a few words all that is wrong with it now. Condition is the first of those, if there is any.
	Condition  string   `json:"condition"`
	Conditions []string `json:"conditions"`

	// troubles has each gateway's newest of each kind, newest first.
	troubles []vitals.Trouble
	// order is what it buys, and feedSummary the sum of what the gateways that answered say of it.
	order       order
	feedSummary vitals.FeedSummary
	// stoppedAt follows its newest position that a gateway which answered has decided, however long ago.
	stoppedAt proof.Position
	// stranded says that its newest segments were at a gateway that has failed since.
	stranded bool
	// gatewayFailed says that its playlist's gaps may be from a gateway that has failed, though it has moved on.
	gatewayFailed bool
	// lostMs is how long it has been silent, if its broadcast timed out.
	lostMs uint64
	// pausedAt names the gateway whose pause is in feedSummary.
	pausedAt string
	// lostIngest names the process that had its encoder, if that has failed since.
	lostIngest string
}

// first is the first position in its playlist.
func (c *Channel) first() proof.Position { return c.Next - proof.Position(c.Listed) }

// State is what its row shows, while the network is up.
func (c Channel) State() string {
	if c.Suspended {
		return "suspended"
	}
	return cmp.Or(either(c.Unknown, Unknown, c.Condition), either(c.Live, "live", "off air"))
}

// An Account is a broadcaster's balances, and how fast they fall.
type Account struct {
	Name    string `json:"name"`
	Live    int    `json:"live_channels"`
	Deposit uint64 `json:"deposit"`
	Reserve uint64 `json:"reserve"`
	Escrow  uint64 `json:"escrow"`
	Paid    uint64 `json:"paid"`
	// Repaid and Owed are its refunds from the network's fund.
	Repaid uint64 `json:"repaid"`
	Owed   uint64 `json:"owed"`
	// PerHour is the price of what its live channels last listed, with their re-runs. Prizes are too lumpy to measure it by.
	// It leaves out the Unmeasured ones, which are not known to have listed anything.
	PerHour    uint64 `json:"cost_per_hour"`
	Unmeasured int    `json:"unmeasured_channels"`
	// LastsSeconds is how long the deposit and the unspent part of the escrow cover that. It is nil if that is 0.
	LastsSeconds *uint64 `json:"lasts_seconds"`
	// Standby is the part of the deposit that the cell can still spend without the money group, and StandbySeconds how long that covers its cost.
	// Both are nil if the cell has not said, and the second also if the cost is 0.
	Standby        *uint64 `json:"standby"`
	StandbySeconds *uint64 `json:"standby_seconds"`
	// Dry says that it has channels and can no longer pay for them, whether or not they are live.
	Dry bool `json:"dry"`
	// Unfunded says that it has never had money. It is not Dry then.
	Unfunded  bool   `json:"unfunded"`
	Suspended bool   `json:"suspended"`
	RateCap   uint32 `json:"rate_cap"`
	// OnDemand says that its new channels have that setting.
	OnDemand bool `json:"on_demand_default"`
	// PricedOut says that every worker asks more than RateCap.
	PricedOut bool `json:"priced_out"`

	// perSecond is PerHour's. needs adds a guess for each unmeasured channel, or for one if none is live. It is 0 with no channel.
	perSecond, needs float64
	// unspent is the part of the escrow that the gateways which answered have not issued as tickets.
	unspent uint64
	// rate is the mean of the workers that it can afford.
	rate ticket.Rate
	// refused says that a gateway has lately refused a segment of its for lack of funds.
	refused bool
}

// State says why it buys nothing, if it cannot.
func (a Account) State() string {
	return either(a.Suspended, "suspended", either(a.Dry, "dry", either(a.Unfunded, "not funded", "")))
}

// cannotPay reports whether its channels are refused, or would be.
func (a *Account) cannotPay() bool { return a.Dry || a.Unfunded }

// An Operator is the sum of its workers. Active says that they are bonded, not that they run.
// Bonded leaves out the bonds of convicts, which are Held.
type Operator struct {
	Name      string `json:"name"`
	Active    int    `json:"active"`
	Connected int    `json:"connected"`
	Probation int    `json:"on_probation"`
	Retired   int    `json:"retired"`
	Banned    int    `json:"banned"`
	Bonded    uint64 `json:"bonded"`
	Held      uint64 `json:"held"`
	Won       uint64 `json:"won"`
	Balance   uint64 `json:"balance"`
}

// A Worker is one key's record.
type Worker struct {
	Key      proof.Key `json:"key"`
	Operator string    `json:"operator"`
	Cell     uint32    `json:"cell"`
	// Standing is active, retired or banned.
	Standing string `json:"standing"`
	// Gateways counts those that it is connected to.
	Gateways  int    `json:"gateways"`
	Probation uint32 `json:"probation_jobs"`
	Rate      uint32 `json:"rate"`
	Bond      uint64 `json:"bond"`
	Won       uint64 `json:"won"`
	// Engine and Release are known only while it is connected. IdleCause says why it gets few jobs or none, if staff can tell.
	Engine    string `json:"engine,omitempty"`
	Release   string `json:"release,omitempty"`
	IdleCause string `json:"idle_cause,omitempty"`
	// BondHeld says that it is banned, and that the conviction can still be overturned.
	BondHeld bool `json:"bond_held"`
}

// State is what its row shows, if gateways answer.
func (w Worker) State() string {
	switch {
	case w.Standing != "active":
		return w.Standing
	case w.Gateways == 0:
		return "not connected"
	}
	return cmp.Or(w.IdleCause, "connected")
}

// urgency is lowest for the workers that staff should look at first.
func (w Worker) urgency() int {
	return slices.Index([]bool{w.BondHeld, w.Standing == "active" && w.Gateways == 0, w.IdleCause != "", w.Standing == "banned", w.Standing == "active", true}, true)
}

// A Conviction is a ban, with the job on which the worker and the referee differed.
type Conviction struct {
	// ID is empty in convictions from before bonds were held.
	ID string `json:"id"`
	// State is held, forfeited or overturned.
	State    string `json:"state"`
	Worker   string `json:"worker"`
	Operator string `json:"operator"`
	Round    uint64 `json:"round"`
	// AgeSeconds is reckoned from rounds, which stop while the ledger does.
	AgeSeconds uint64         `json:"age_seconds"`
	Referee    proof.Key      `json:"referee"`
	Source     proof.Hash     `json:"source"`
	Engine     string         `json:"engine"`
	Channel    string         `json:"channel"`
	Position   proof.Position `json:"position"`
	Rendition  string         `json:"rendition"`
	Wrong      proof.Hash     `json:"worker_output"`
	Right      proof.Hash     `json:"referee_output"`
	// Receipt and Verdict are the two signed statements.
	Receipt  []byte `json:"receipt"`
	Verdict  []byte `json:"verdict"`
	Refunded uint64 `json:"refunded"`
	Burnt    uint64 `json:"burnt"`
	// While it is held: the bond, the prizes that the worker has won since, and the time left to overturn it.
	Held        uint64 `json:"held"`
	HeldWins    uint64 `json:"held_wins"`
	SecondsLeft uint64 `json:"seconds_left"`
}
