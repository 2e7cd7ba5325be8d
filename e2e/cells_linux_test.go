package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// startCells starts two cells on nodes of their own, each with three gateways.
func startCells(t *testing.T, spec cluster.Spec) *network {
	spec.Cells, spec.Gateways, spec.Referees, spec.Workers, spec.Rules = 2, 6, 2, 6, money.DefaultRules()
	spec.Rules.ProbationJobs = 0
	n := startNetwork(t, spec)
	require.NoError(t, cluster.Start(bounded(t), slices.Concat(n.Ingests, n.Recorders)...))
	return n
}

func (n *network) gatewaysIn(cell uint32) []*cluster.Node { return cluster.InCell(cell, n.Gateways) }

// accountIn is addAccount, for a channel in that cell.
func (n *network) accountIn(cell uint32, name string) *cluster.Account {
	account := &cluster.Account{Name: name, Deposit: plenty, Channels: []cluster.Channel{{Name: name, Cell: &cell}}}
	require.NoError(n.t, n.AddAccounts(bounded(n.t), account))
	return account
}

// createInCell2 makes a channel of one rung, and returns its stream key. more has further members of the request.
func (api backend) createInCell2(name, more string) string {
	request := fmt.Sprintf(`POST /v1/channels {"name": %q, "account": "demo", "cell": 2, "ladder": ["240p:240:400"] %s}`, name, more)
	return api.call(http.StatusCreated, request)["stream_key"].(string)
}

// awaitStandby returns once a cell has standby money of these accounts.
func (n *network) awaitStandby(cell uint32, accounts ...string) {
	eventually(n.t, "standby money", func() bool {
		held, _ := n.Admin.InCell(cell).Cell.InspectCell(bounded(n.t), new(tombolav1.InspectCellRequest))
		return !slices.ContainsFunc(accounts, func(account string) bool { return held.GetStandby()[account] == 0 })
	})
}

// awaitGatewaysRead returns once every gateway has all that the money group had at the call. A channel that one lacks waits for an outage's end.
func (n *network) awaitGatewaysRead() {
	called := time.Now()
	for _, g := range n.Gateways {
		eventually(n.t, g.Name+" to read the money group", func() bool {
			passed := time.Since(called)
			return time.Duration(n.metric(g, "money_silence_seconds")+1)*time.Second <= passed // The gauge is rounded down.
		})
	}
}

func (n *network) sendClip(format, url string) *cluster.Process {
	return background(n.t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", clipFile(n.t, 150), "-c", "copy", "-f", format, url))
}

func (n *network) segmentsAt(g *cluster.Node, path string) int {
	_, playlist := httpGet(n.t, g.URL()+path+"/240p.m3u8")
	return bytes.Count(playlist, []byte("#EXTINF"))
}

func TestCellsOnTheirOwnNodesOutlastEveryMoneyNode(t *testing.T) {
	t.Parallel()
	hooks, spec := startHooks(t)
	spec.Ingests, spec.Recorders = 1, 2
	n := startCells(t, spec)
	east, west := n.gatewaysIn(1), n.gatewaysIn(2)
	n.sendClip("flv", n.Ingests[0].RTMPURL(n.serveAPI().createInCell2("recorded", `, "recording": {"mode": "automatic"}`)))
	recording := n.awaitNewestRecording("recorded", func(r manage.Recording) bool { return r.Segments > 0 })
	news, rogue := n.broadcasterOf(n.accountIn(1, "news"), east...), n.broadcasterOf(n.accountIn(2, "rogue"), west[0])
	cheated, idle := n.broadcasterOf(n.accountIn(1, "cheated"), east[1]), n.accountIn(2, "idle")
	stopNews := news.stream()
	rogue.stream()
	n.awaitStandby(1, "news", "cheated")
	n.awaitStandby(2, "demo", "rogue", "idle")
	n.awaitGatewaysRead()

	killAll(n.Ledgers)
	time.Sleep(8 * time.Second) // Every lease from the money group lapses.
	n.broadcasterOf(idle, east[0]).requireListed()
	hooks.await("broadcast.started/idle/1")
	n.fileWithCell(1, cheated.workersReceipt())
	n.tombola("channel", "suspend", "rogue").ok()
	rogue.requireRefused("suspended")
	west[0].Kill()
	n.CellNodes(1)[0].Kill()
	news.awaitListed(10)
	require.NoError(t, cluster.Start(bounded(t), n.CellNodes(1)[0]))
	grown := n.segmentsAt(east[0], "/vod/"+recording.ID) + 3
	eventually(t, "the recording to grow", func() bool { return n.segmentsAt(east[0], "/vod/"+recording.ID) > grown })

	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	eventually(t, "the suspension and the conviction", func() bool { return n.channelState("rogue") == "suspended" && len(n.inspect().Convictions) == 1 })
	eventually(t, "both cells' books", func() bool {
		books := n.inspect().Books
		handedOver := func(account string) bool {
			return slices.ContainsFunc(books, func(b *tombolav1.Book) bool { return b.Account == account && b.HandedOver > 0 })
		}
		return handedOver("news") && handedOver("idle")
	})
	news.awaitListed(10)
	stopNews()
	news.requireAllListed()
	require.Zero(t, n.awaitNewestRecording("recorded", func(r manage.Recording) bool { return int(r.Segments) > grown }).LostSegments)
	n.tombola("channel", "resume", "rogue").ok()
	n.broadcasterOf(rogue.account, west[1]).requireListed()
}

func TestAnyGatewayServesAnyChannelAndACellsLossStopsNoOther(t *testing.T) {
	t.Parallel()
	n := startCells(t, cluster.Spec{Ingests: 1})
	east, west, api := n.gatewaysIn(1), n.gatewaysIn(2), n.serveAPI()
	n.sendClip("flv", east[0].RTMPURL(api.createInCell2("rtmp", "")))
	n.sendClip("mpegts", n.Ingests[0].SRTURL(api.createInCell2("srt", `, "playback_policy": "signed"`)))
	background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", clipFile(t, 150), "-c", "copy",
		"-f", "hls", "-hls_time", "2", "-method", "PUT", east[1].URL()+"/live/"+api.createInCell2("upload", "")+"/index.m3u8"))
	pushed, lost := n.broadcasterOf(n.accountIn(2, "pushed"), east[0]), n.broadcasterOf(n.accountIn(1, "lost"), west[0])
	stop := pushed.stream()
	token := api.call(http.StatusCreated, `POST /v1/playback-tokens {"channel": "srt", "seconds": 600}`)["token"]
	paths := []string{"/hls/rtmp", "/hls/upload", fmt.Sprint("/t/", token, "/hls/srt")}
	playAll := func(g *cluster.Node) {
		for _, path := range paths {
			had := n.segmentsAt(g, path)
			eventually(t, path+" to play", func() bool { return n.segmentsAt(g, path) > had+1 })
		}
	}
	playAll(east[1])
	require.Zero(t, n.segmentsAt(east[0], "/hls/srt"))
	sealer := n.viewer("lost").confirm(lost.requireListed())[0].Gateway.Name
	require.EqualValues(t, 1, n.Node(sealer).Cell)
	api.call(http.StatusNoContent, `POST /v1/channels/rtmp/metadata {"data": "goal"}`)
	require.Contains(t, n.describeChannel("rtmp").Gateways, west[0].URL())
	require.NotContains(t, n.describeChannel("rtmp").Gateways, east[0].URL())

	killAll(n.CellNodes(1))
	killedIn := n.inspect().Round
	playAll(east[0])
	require.Equal(t, "unknown", n.channelState("lost"))
	require.Equal(t, "live", n.channelState("rtmp"))
	eventually(t, "the ledger to miss the cell, which takes four rounds", func() bool { return n.inspect().Round > killedIn+4 })
	require.EqualValues(t, 2, n.describeChannel(n.createChannel("placed").Name).Cell)
	n.tombola("channel", "delete", "upload").ok()
	status, _ := httpGet(t, east[0].URL()+"/hls/upload/240p.m3u8")
	require.Equal(t, http.StatusNotFound, status)
	stop()
	pushed.requireAllListed()
	require.NotZero(t, n.firstUsage("pushed").Seconds)
}
