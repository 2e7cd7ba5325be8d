package status

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// BenchmarkSummary has 100,000 accounts with a channel each, of which 6,000 are on air at 20 gateways.
func BenchmarkSummary(b *testing.B) {
	const all, live, gateways = 100_000, 6000, 20
	state, reports := &tombolav1.InspectResponse{Rules: money.DefaultRules()}, map[string]*vitals.Report{}
	held, playlists := &tombolav1.InspectCellResponse{Standby: map[string]uint64{}}, []playlist.Summary{}
	for i := range gateways {
		state.Gateways = append(state.Gateways, &tombolav1.Gateway{Name: fmt.Sprint("g", i)})
		reports[fmt.Sprint("g", i)] = &vitals.Report{Feeds: map[string]vitals.FeedSummary{}, Unspent: map[string]uint64{}, Total: vitals.Traffic{Seconds: 1000}}
	}
	for i := range all {
		name := fmt.Sprintf("a%06d", i)
		state.Accounts = append(state.Accounts, &tombolav1.Account{Name: name, Funded: 1 << 30, Deposit: 1 << 30, RateCap: 100})
		state.Channels, held.Standby[name] = append(state.Channels, &tombolav1.Channel{Name: name, Account: name}), 1<<29
		if i%(all/live) == 0 {
			r := reports[fmt.Sprint("g", rand.IntN(gateways))]
			r.Feeds[name], r.Unspent[name] = vitals.FeedSummary{Next: 5, Ms: 2000, Price: uint64(100 + rand.IntN(100))}, 1000
			playlists = append(playlists, playlist.Summary{Channel: name, Live: true, OnAir: true, Next: 5})
		}
	}
	for b.Loop() {
		s := join(state, playlists)
		s.addReports(reports)
		s.addStandby(held, false)
		s.diagnose(nil)
		s.WriteText(io.Discard, 10)
	}
}
