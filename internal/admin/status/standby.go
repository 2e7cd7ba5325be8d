package status

import (
	"fmt"
	"io"
	"slices"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/witness"
)

// Standby describes a network that goes on without its money group.
type Standby struct {
	// Gateways work on the cell's leases. The first of them stops in SecondsLeft.
	Gateways    []string `json:"gateways"`
	SecondsLeft uint64   `json:"seconds_left"`
	// The cell has yet to hand these over. Orders are staff's ends and suspensions, and the bytes are books, tickets and voids.
	Verdicts    uint32 `json:"verdicts"`
	Orders      int    `json:"orders"`
	QueuedBytes uint64 `json:"queued_bytes"`
}

// OnStandby reports whether some gateway is working without the money group. What is known of channels is then current, though the ledger was not read.
func (s *Summary) OnStandby() bool { return s.Standby != nil && len(s.Standby.Gateways) > 0 }

// moneySilence is 0 while a gateway's lease from the money group lasts, or if it has not answered.
func (g *Gateway) moneySilence() time.Duration {
	if g.Report == nil || g.Report.MoneySilentMs <= witness.Lease.Milliseconds() {
		return 0
	}
	return time.Duration(g.Report.MoneySilentMs) * time.Millisecond
}

// addStandby follows addReports. The cell's answer may be nil.
// If the money group has no quorum, the gateways of a cell that answers are on standby though their last leases from it have yet to lapse.
func (s *Summary) addStandby(cell *tombolav1.InspectCellResponse, moneyIsOut bool) {
	standby := &Standby{Gateways: []string{}, Verdicts: cell.GetVerdicts(), Orders: len(cell.GetOrders()), QueuedBytes: cell.GetQueuedBytes()}
	var longest time.Duration
	for _, g := range s.Gateways {
		if silence := g.moneySilence(); g.Answered && g.Report.Leased && (silence > 0 || moneyIsOut && s.answering[g.Cell]) {
			standby.Gateways, longest = append(standby.Gateways, g.Name), max(longest, silence)
			standby.SecondsLeft = uint64(max(deadlines.MoneyOutage-longest, 0).Seconds())
		}
	}
	if len(standby.Gateways)+standby.Orders > 0 || standby.Verdicts > 0 {
		s.Standby = standby
	}
	if cell == nil {
		return
	}
	for i := range s.Accounts {
		a := &s.Accounts[i]
		if a.Standby = new(cell.Standby[a.Name]); a.perSecond > 0 {
			a.StandbySeconds = new(uint64(float64(*a.Standby+a.unspent) / a.perSecond))
		}
	}
	for _, order := range cell.Orders {
		if i := slices.IndexFunc(s.Channels, func(c Channel) bool { return c.Name == order.Request.GetName() }); i >= 0 && (order.Suspended || order.Request.GetSuspended()) {
			s.Channels[i].Suspended = true
		}
	}
}

// diagnoseStandby is given why the ledger was not read, if it was not. It reports whether its alerts explain that.
func (s *Summary) diagnoseStandby(ledger error) (explained bool) {
	mend := howToMendNodes(s.Ledgers)
	if ledger == nil {
		mend = "It answers staff, so check the links from those gateways to its leader."
	}
	if !s.OnStandby() {
		expired := namesOf(s.Gateways, func(g Gateway) (string, bool) { return g.Name, g.moneySilence() >= deadlines.MoneyOutage })
		if len(expired) > 0 {
			s.alert(Down, "ledger", fmt.Sprintf("The ledger's money group has been silent to %s for over %.0f s, which is the limit.", list(expired), deadlines.MoneyOutage.Seconds()),
				"Segments are refused until it is back.", mend)
		}
		return false
	}
	left := s.Standby.SecondsLeft
	s.alert(AtRisk, "ledger", fmt.Sprintf("The ledger's money group is silent, so %s working on the cell's standby money.", are(s.Standby.Gateways, "is", "are")),
		fmt.Sprintf("Video goes on for %d s more. Until the group is back, staff can only end or suspend a channel, and no gateway, worker or ingest process can start.", left),
		mend+" Restart no gateway, worker or ingest process.")
	if short := namesOf(s.Accounts, func(a Account) (string, bool) { return a.Name, a.StandbySeconds != nil && *a.StandbySeconds < left }); len(short) > 0 {
		s.alert(Customer, "accounts", accountsThat(short, "runs", "run")+" out of standby money before then.",
			"Segments are then refused until the money group is back.", "Half of a deposit is standby money, so add to it afterwards.")
	}
	if s.playlistsUnread {
		s.alert(Degraded, "ledger", "No ledger node serves all of the playlist groups.", leaderlessEffect, checkLinks)
	}
	return ledger != nil
}

func (s *Summary) writeStandby(w io.Writer) {
	if b := s.Standby; b != nil {
		fmt.Fprintf(w, "The cell holds for the money group: %d verdicts, %d orders of staff's, and %d KiB of tickets.\n", b.Verdicts, b.Orders, b.QueuedBytes>>10)
	}
}

// describeStandby says how long an account can go on without the money group.
func (a *Account) describeStandby() string {
	switch {
	case a.Standby == nil:
		return "-"
	case a.StandbySeconds == nil:
		return fmt.Sprint(*a.Standby)
	}
	return fmt.Sprintf("%d, for %s", *a.Standby, span(a.StandbySeconds))
}
