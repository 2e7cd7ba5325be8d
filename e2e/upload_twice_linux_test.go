package e2e

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// startHeldUpload gives the first gateway's workers all of an upload, and so they earn their pay. send sends it again, and returns the status, as answer does for the first time.
func startHeldUpload(t *testing.T) (n *network, held *hold, send func(*cluster.Node) int, answer chan int) {
	n, engine := startWithSureWins(t)
	path := "/live/" + n.addAccount("retried", plenty).StreamKey("retried") + "/0.ts"
	piece, _ := bookFiller()
	held, send = engine.hold("retried"), func(g *cluster.Node) int {
		response, err := http.Post(g.URL()+path, "video/mp2t", bytes.NewReader(piece))
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	answer = make(chan int, 1)
	go func() { answer <- send(n.Gateways[0]) }()
	<-held.reached
	return n, held, send, answer
}

func TestUploadIsBoughtOnceThoughItIsSentAgainWhileItsGatewayWorksOnIt(t *testing.T) {
	t.Parallel()
	n, held, send, _ := startHeldUpload(t)
	second, answer := n.Gateways[1], make(chan int, 1)
	go func() { answer <- send(second) }()
	waiting := regexp.MustCompile(`\ntombola_playlist_opens_held_total [1-9]`)
	eventually(t, "the retry to wait, or to go on", func() bool {
		return len(answer) > 0 || n.attempts(second, "first") > 0 || slices.ContainsFunc(n.Ledgers, func(l *cluster.Node) bool {
			_, metrics := httpGet(t, l.OpsURL()+"/metrics")
			return waiting.Match(metrics)
		})
	})
	held.open()
	status := <-answer
	require.Zero(t, n.attempts(second, "first"), "the retry was bought too")
	require.Equal(t, send(n.Gateways[0]), status)
}

func TestUploadIsChargedOnceThoughItsGatewayStaysPausedAndItIsSentAgain(t *testing.T) {
	t.Parallel()
	n, held, send, _ := startHeldUpload(t)
	first, second := n.Gateways[0], n.Gateways[1]
	require.NoError(t, n.FillFund(bounded(t), plenty))
	eventually(t, "each rendition to be with a worker", func() bool { return held.renditions.Load() >= 4 })
	first.Pause()
	held.open()
	var status int
	eventually(t, "the retry to be answered", func() bool { status = send(second); return status == http.StatusOK || status == http.StatusGone })
	first.Resume()

	prizes, state := n.prizesOf("retried"), n.inspect()
	// The ledger hears only of winners, and the gateways count the losers too.
	uncharged := n.metric(first, `billed_total{charge="flagged"}`) + n.metric(first, `billed_total{charge="refunded"}`)
	require.GreaterOrEqual(t, uncharged, 498, "the first gateway's workers are paid for all four renditions")
	require.Zero(t, n.metric(first, `billed_total{charge="charged"}`), "the gateway that did not list it charged it too")
	require.Equal(t, status == http.StatusOK, n.metric(second, `billed_total{charge="charged"}`) > 0)
	lister := state.Gateways[slices.IndexFunc(state.Gateways, func(g *tombolav1.Gateway) bool { return g.Name == second.Name })]
	left := uint64(plenty)
	for _, b := range prizes[tombolav1.Book_CHARGE_CHARGED] {
		require.Equal(t, lister.Run, b.Run, "the gateway that did not list it charged it too")
		left -= b.Prize
	}
	account := n.accountNamed("retried")
	require.Equal(t, left, account.Deposit+account.Escrow+account.Owed)
}

func TestAnUploadThatItsOwnRetryHasOvertakenIsNotToldThatItWasReplaced(t *testing.T) {
	t.Parallel()
	n, held, send, answer := startHeldUpload(t)
	first, second := n.Gateways[0], n.Gateways[1]
	first.Pause()
	held.open()
	status := send(second)
	first.Resume()
	if again := <-answer; status == http.StatusOK {
		require.Equal(t, status, again)
	} else {
		require.NotEqual(t, http.StatusConflict, again)
	}
}
