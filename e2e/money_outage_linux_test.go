package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A silenceable is a network whose ledger nodes have the lab's faults in them.
type silenceable struct {
	*network
	faultFile string
}

// These are what the lab writes for its faults mute-group and hide-money.
const moneyIsDead, moneyIsOutOfReach = "0", "calls"

func startSilenceable(t *testing.T, spec cluster.Spec) *silenceable {
	dir, plan := t.TempDir(), &scenario.Plan{Faults: []scenario.Fault{{Do: scenario.MuteGroup}, {Do: scenario.HideMoney}}}
	require.NoError(t, lab.BuildFaults(t.Context(), plan, ".", dir))
	s := &silenceable{faultFile: filepath.Join(dir, "muted")}
	spec.Rules = money.DefaultRules()
	spec.Rules.ProbationJobs = 0
	spec.Customize = func(n *cluster.Node) {
		if n.Role == cluster.Ledger {
			n.Binary, n.Env = filepath.Join(dir, "fault-build", "tombola"), append(n.Env, "LAB_MUTED_GROUP_FILE="+s.faultFile)
		}
	}
	s.network = startNetwork(t, spec)
	return s
}

// silence returns once every lease from the money group has lapsed.
func (s *silenceable) silence(how string) {
	time.Sleep(2 * time.Second) // The cell learns of the newest accounts' standby money.
	require.NoError(s.t, os.WriteFile(s.faultFile, []byte(how), 0o644))
	time.Sleep(6 * time.Second)
}

func (s *silenceable) endSilence() { require.NoError(s.t, os.Remove(s.faultFile)) }

func (b *broadcaster) requireListed() *segment {
	b.n.t.Helper()
	s := b.push(b.next())
	require.Equal(b.n.t, push.Listed, s.outcome, "%s", s)
	return s
}

func (b *broadcaster) requireRefused(cause string) {
	b.n.t.Helper()
	require.NotEqual(b.n.t, push.Listed, b.next().pushTo(b.n.t, b.sender).outcome)
	_, err := b.via(b.n.Gateways...).Start(bounded(b.n.t))
	require.ErrorContains(b.n.t, err, cause)
}

func (n *network) channelState(name string) string {
	var shown struct{ State string }
	n.tombola("channel", "show", name, "--json").into(&shown)
	return shown.State
}

// fileWithCell gives a cell a new referee's verdict against a receipt.
func (n *network) fileWithCell(cell uint32, receipt proof.Receipt) {
	secret, err := identity.Load(n.NetworkKey())
	require.NoError(n.t, err)
	referee := identity.Issue(secret.Signer, proof.RoleReferee, "passing")
	ledger := client.New(n.Network, referee)
	defer ledger.Close()
	verdict := proof.Receipt{Job: receipt.Job, Worker: referee.Key()}
	referee.Sign(n.Network.Key, &verdict)
	_, err = ledger.InCell(cell).Cell.FileVerdict(bounded(n.t), &tombolav1.ConvictRequest{
		Receipt: canon.Marshal(&receipt), Verdict: canon.Marshal(&verdict), RefereeCertificate: canon.Marshal(referee.Certificate),
	})
	require.NoError(n.t, err)
}

// workersReceipt pushes until a listed rendition is not the referee's.
func (b *broadcaster) workersReceipt() (receipt proof.Receipt) {
	eventually(b.n.t, "a worker's receipt", func() bool {
		s := b.requireListed()
		receipt = b.n.viewer(b.channel).confirm(s)[s.Position].Receipts[0]
		return !b.n.byReferee(receipt)
	})
	return receipt
}

func TestBroadcastsGoOnStartMoveAndAreStoppedWithoutTheMoneyGroup(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]string{"dead": moneyIsDead, "out of reach": moneyIsOutOfReach} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startSilenceable(t, cluster.Spec{Gateways: 3})
			news, rogue, ended := n.broadcaster("news", n.Gateways...), n.broadcaster("rogue", n.Gateways[1]), n.broadcaster("ended", n.Gateways[1])
			idle, api := n.addAccount("idle", plenty), n.serveAPI()
			n.addAccount("barred", plenty)
			rogue.stream()
			news.requireListed()
			n.silence(how)

			news.requireListed()
			n.Gateways[0].Kill()
			news.requireListed()
			n.broadcasterOf(idle, n.Gateways[2]).requireListed()

			require.Equal(t, "suspended", api.call(http.StatusOK, "POST /v1/channels/rogue/suspend")["state"])
			rogue.requireRefused("suspended")
			require.Regexp(t, `State +suspended`, n.tombola("channel", "suspend", "barred").ok())
			ended.requireListed()
			n.tombola("channel", "end", "ended").ok()
			require.NotEqual(t, push.Listed, ended.next().pushTo(t, ended.sender).outcome)
			again := n.broadcasterOf(ended.account, n.Gateways[2])
			again.stream()
			again.awaitListed(2)

			n.endSilence()
			n.tombola("channel", "resume", "rogue").ok()
			again.awaitListed(10)
			again.requireAllListed()
			require.Equal(t, "suspended", n.channelState("barred"))
			n.broadcasterOf(rogue.account, n.Gateways[1]).requireListed()
			n.tombola("channel", "end", "ended").ok()
			require.NotEqual(t, push.Listed, again.next().pushTo(t, again.sender).outcome)
		})
	}
}

func TestAnEndThatAGatewayLearnsOfLateDoesNotEndTheNextBroadcast(t *testing.T) {
	t.Parallel()
	n := startSilenceable(t, cluster.Spec{Gateways: 2})
	late, key := n.Gateways[0], n.addAccount("news", plenty).StreamKey("news")
	n.awaitStandby(0, "news")
	n.awaitGatewaysRead()
	late.Pause()
	n.tombola("channel", "end", "news").ok()
	n.silence(moneyIsOutOfReach)
	late.Resume()
	require.NoError(t, late.WaitReady(bounded(t)))

	encoder := n.sendClip("flv", late.RTMPURL(key))
	seen := map[string]bool{}
	listed := func() int {
		_, playlist := httpGet(t, n.Gateways[1].URL()+"/hls/news/240p.m3u8")
		for _, file := range regexp.MustCompile(`(?m)^[^#].*\.ts.*$`).FindAll(playlist, -1) {
			seen[string(file)] = true
		}
		return len(seen)
	}
	eventually(t, "the broadcast", func() bool { return listed() > 0 })
	n.endSilence()
	n.awaitGatewaysRead()
	healed := listed()
	eventually(t, "it to go on, or its encoder to be dropped", func() bool { return encoder.State() != nil || listed() > healed+2 })
	require.Nil(t, encoder.State(), "the encoder was dropped")
}

func TestEncodersViewersRecordersAndWebhooksGoOnWithoutTheMoneyGroup(t *testing.T) {
	t.Parallel()
	hooks, spec := startHooks(t)
	spec.Gateways, spec.Ingests, spec.Recorders = 3, 1, 2
	n := startSilenceable(t, spec)
	require.NoError(t, cluster.Start(bounded(t), slices.Concat(n.Ingests, n.Recorders)...))
	send := func(format, url string) {
		background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", clipFile(t, 150), "-c", "copy", "-f", format, url))
	}
	recorded := n.createChannel("recorded", "--recording", "automatic", "--ladder", "240p:240:400")
	private := n.createChannel("private", "--playback-policy", "signed", "--ladder", "240p:240:400")
	token := n.serveAPI().call(http.StatusCreated, `POST /v1/playback-tokens {"channel": "private", "seconds": 600}`)["token"]
	send("flv", n.Ingests[0].RTMPURL(recorded.StreamKey))
	recording := n.awaitNewestRecording("recorded", func(r manage.Recording) bool { return r.Segments > 0 })
	steady := n.sendSteadily(n.Ingests[0], "rtmp", 16)
	n.silence(moneyIsDead)

	failed := steady.nextSigner(n.Gateways[0])
	left := n.gatewayOtherThan(failed)
	failed.Kill()
	send("mpegts", n.Ingests[0].SRTURL(private.StreamKey))
	hooks.await("broadcast.started/private/1")
	segments := func(path string) int {
		_, playlist := httpGet(t, left.URL()+path+"/240p.m3u8")
		return bytes.Count(playlist, []byte("#EXTINF"))
	}
	eventually(t, "the private channel to play", func() bool { return segments(fmt.Sprint("/t/", token, "/hls/private")) > 0 })
	require.Zero(t, segments("/hls/private"))
	steady.requireEveryFrame(left)
	eventually(t, "the recording to grow", func() bool { return segments("/vod/"+recording.ID) > int(recording.Segments)+15 })

	n.endSilence()
	require.Zero(t, n.awaitNewestRecording("recorded", func(r manage.Recording) bool { return r.Segments > recording.Segments+15 }).LostSegments)
}

// The referee tells nobody but the cell, and is gone before the money group is back.
func TestAVerdictThatOnlyTheCellHasBansAtOnceAndConvictsLater(t *testing.T) {
	t.Parallel()
	n := startSilenceable(t, cluster.Spec{})
	b, other := n.broadcaster("news", n.Gateways[0]), n.addAccount("other", plenty)
	n.silence(moneyIsDead)
	receipt := b.workersReceipt()
	n.fileWithCell(0, receipt)
	time.Sleep(10 * time.Second)
	for _, g := range n.Gateways {
		b = n.broadcasterOf(other, g)
		for range 10 {
			require.NotEqual(t, receipt.Worker, b.workersReceipt().Worker)
		}
	}
	n.endSilence()
	eventually(t, "the conviction", func() bool { return len(n.inspect().Convictions) == 1 })
	require.Equal(t, receipt.Worker[:], n.inspect().Convictions[0].Worker)
}

func TestARestoreKeepsTheSuspensionAndTheBanThatOnlyTheCellHad(t *testing.T) {
	t.Parallel()
	n := startSilenceable(t, cluster.Spec{})
	b := n.broadcaster("news", n.Gateways[0])
	n.silence(moneyIsDead)
	receipt := b.workersReceipt()
	n.fileWithCell(0, receipt)
	n.tombola("channel", "suspend", "news").ok()
	together(n.Ledgers, func(node *cluster.Node) bool { node.Kill(); return true })
	n.endSilence()

	backup := filepath.Join(t.TempDir(), "restored.backup")
	restore, create := []string{"ledger", "restore", "--out", backup}, []string{"ledger", "create", "--from-backup", backup}
	for _, node := range n.Ledgers {
		restore, create = append(restore, node.DataDir()), append(create, "--member", node.Name+"="+node.Link())
	}
	n.tombola(restore...).ok()
	for _, node := range n.Ledgers {
		require.NoError(t, os.RemoveAll(node.DataDir()))
		tombola(t, append(create, "--config", node.ConfigFile())...).ok()
	}
	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	eventually(t, "the suspension and the conviction", func() bool { return n.channelState("news") == "suspended" && len(n.inspect().Convictions) == 1 })
	require.Equal(t, receipt.Worker[:], n.inspect().Convictions[0].Worker)
}

func TestLedgerNodesRestartInTurnWithoutTheMoneyGroup(t *testing.T) {
	t.Parallel()
	n := startSilenceable(t, cluster.Spec{})
	b := n.broadcaster("news", n.Gateways[0])
	b.stream()
	n.silence(moneyIsDead)
	for _, node := range n.Ledgers {
		node.Kill()
		require.NoError(t, node.Start()) // It is not ready until the money group is.
		b.awaitListed(10)
	}
	n.tombola("channel", "suspend", "news").ok() // It needs their archives.
}

func TestNoTakedownIsConfirmedWhileTheCellIsOutOfReach(t *testing.T) {
	t.Parallel()
	n := startSilenceable(t, cluster.Spec{})
	b := n.broadcaster("news", n.Gateways[0])
	b.stream()
	n.silence(moneyIsOutOfReach)
	n.tombola("channel", "rotate-key", "news").fails(3, "the cell has not confirmed it")
	n.endSilence()
	n.tombola("channel", "rotate-key", "news").ok()
}
