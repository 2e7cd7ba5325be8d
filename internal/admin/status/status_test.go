package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestDepositLastsByLiveChannelsAndAffordableWorkers(t *testing.T) {
	const active = tombolav1.Worker_STANDING_ACTIVE
	ladder := []proof.Profile{{Name: "720p", Height: 720}, {Name: "360p", Height: 360}}
	s := Summarize(&tombolav1.InspectResponse{
		Accounts: []*tombolav1.Account{
			{Name: "idle", RateCap: 200, Deposit: 16_000},
			{Name: "rich", RateCap: 200, Deposit: 1e9},
			{Name: "short", RateCap: 200, Deposit: 10_000, Escrow: 9000, Reserve: 1e6},
		},
		Channels: []*tombolav1.Channel{
			{Name: "a", Account: "idle"},
			{Name: "b", Account: "rich", Settings: &tombolav1.ChannelSettings{CheckPercent: new(uint32(100))}},
			{Name: "c", Account: "short"},
		},
		Operators: []*tombolav1.Operator{{Name: "o"}},
		Workers: []*tombolav1.Worker{
			{Operator: "o", Standing: active, Rate: 50, Probation: 7}, {Operator: "o", Standing: active, Rate: 150},
			{Operator: "o", Standing: active, Rate: 900}, {Operator: "o", Standing: tombolav1.Worker_STANDING_BANNED, Rate: 1},
		},
	}, []playlist.Summary{
		{Channel: "a", Ladder: ladder},
		{Channel: "b", Live: true, Ladder: append([]proof.Profile{{Name: proof.SourceRendition}}, ladder...)},
		{Channel: "c", Live: true, Ladder: ladder},
	})

	// The mean rate is 100, and re-runs cost 8% more.
	segment, _ := work.Basis{Width: 1280, Height: 720, Jobs: 2, FrameRate: 30_000, Ms: 2000}.Prices(100, ladder)
	perSecond := 1.08 * float64(segment) / 2
	require.Equal(t, "short", s.Accounts[2].Name)
	require.InDelta(t, perSecond, s.Accounts[2].needs, 0.001)
	require.Nil(t, s.Accounts[2].LastsSeconds, "a guess is not shown")
	feedSummary := vitals.FeedSummary{Price: uint64(segment), Ms: 2000}
	report := &vitals.Report{Feeds: map[string]vitals.FeedSummary{"b": feedSummary, "c": feedSummary}}
	addFeeds(s.reportedChannels(map[string]*vitals.Report{"g": report}), "g", report)
	s.Accounts[2].unspent = 6300
	s.assess()
	require.Equal(t, "short", s.Accounts[0].Name)
	require.InDelta(t, perSecond*3600, s.Accounts[0].PerHour, 1)
	require.EqualValues(t, uint64(16_300/perSecond), *s.Accounts[0].LastsSeconds)
	require.InDelta(t, 2.03*float64(segment)/2*3600, s.Accounts[1].PerHour, 1, "every job is checked, and the source is free")
	require.Equal(t, "idle", s.Accounts[2].Name)
	require.Nil(t, s.Accounts[2].LastsSeconds)
	require.Equal(t, []Operator{{Name: "o", Active: 3, Probation: 1, Banned: 1}}, s.Operators)
}

func TestTroubleShowsOnOneScreenAmongThousands(t *testing.T) {
	receipt := proof.Receipt{Job: proof.Job{Channel: "ch-17", Position: 9, Profile: proof.Profile{Name: "480p"}}, Output: proof.Hash{0xba, 0xd0}}
	state := &tombolav1.InspectResponse{Convictions: []*tombolav1.Conviction{{Worker: make([]byte, 32), Receipt: canon.Marshal(&receipt)}}}
	var playlists []playlist.Summary
	for i := range 6000 {
		name := fmt.Sprint("ch-", i)
		state.Channels = append(state.Channels, &tombolav1.Channel{Name: name, Account: name})
		state.Accounts = append(state.Accounts, &tombolav1.Account{Name: name, Funded: 1e9, RateCap: 200, Deposit: 1e9})
		playlists = append(playlists, playlist.Summary{Channel: name, Live: true, Next: 15, Ladder: proof.DefaultLadder()})
	}
	playlists[5555].Gaps = 3
	state.Accounts[4444].Deposit = 0

	var text strings.Builder
	Summarize(state, playlists).WriteText(&text, 10)
	require.Less(t, strings.Count(text.String(), "\n"), 40)
	require.Contains(t, text.String(), "6000 of 6000, 1 with gaps")
	require.Regexp(t, `GAPS\nch-5555 .* 3\n`, text.String())
	require.Regexp(t, `LASTS\nch-4444 .* dry\n`, text.String())
	require.Regexp(t, `ch-17/480p/9 +bad0`, text.String())
	require.Contains(t, text.String(), "and 5990 more")
}

func TestHeldBondsAndOverturnedConvictionsAreToldApart(t *testing.T) {
	s := Summarize(&tombolav1.InspectResponse{
		Round: 100, Rules: &tombolav1.Rules{RoundMs: 2000}, Operators: []*tombolav1.Operator{{Name: "o"}},
		Workers: []*tombolav1.Worker{
			{Key: []byte{1}, Operator: "o", Standing: tombolav1.Worker_STANDING_BANNED, Bond: 400, HeldUntil: 130, HeldWins: 7},
			{Key: []byte{2}, Operator: "o", Standing: tombolav1.Worker_STANDING_ACTIVE, Bond: 500},
		},
		Convictions: []*tombolav1.Conviction{
			{Worker: []byte{3}, Round: 10, Burnt: 300},
			{Worker: []byte{1}, Round: 20, Held: 400, HeldUntil: 130},
			{Worker: []byte{2}, Round: 30, Overturned: true},
		},
	}, nil)
	require.Equal(t, []uint64{400, 400, 500, 7}, []uint64{s.Totals.Held, s.Operators[0].Held, s.Operators[0].Bonded, s.Convictions[0].HeldWins})
	var text strings.Builder
	s.WriteText(&text, 10)
	require.Regexp(t, `(?s)Convictions: 3, 1 overturned.*held, 60 s left +400 +0 +0 .*overturned +0 +0 +0 .*forfeited +0 +0 +300`, text.String())
}
