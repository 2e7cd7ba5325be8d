package e2e

import (
	"fmt"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestStaffCanSeeWhyASegmentWasLate(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 2})
	root := n.serveAPI()
	encoder := encode(t, n.createChannel("news").RTMPURL, smallPicture, withSound)
	health := func() (h manage.Health) {
		n.tombola("channel", "health", "news", "--json").into(&h)
		return h
	}
	// freeze stops processes for longer than a segment, once the channel flows, and returns the record with this cause.
	freeze := func(cause string, processes ...*cluster.Process) (found manage.Incident) {
		began := time.Now()
		eventually(t, "two segments on time", func() bool {
			feed := health().Feed
			return feed != nil && len(feed.Recent) >= 2 && time.Duration(feed.Recent[len(feed.Recent)-2].AgeMs)*time.Millisecond < time.Since(began)
		})
		for _, p := range processes {
			p.Signal(syscall.SIGSTOP)
		}
		time.Sleep(3500 * time.Millisecond)
		for _, p := range processes {
			p.Signal(syscall.SIGCONT)
		}
		defer func() {
			if t.Failed() {
				t.Log(n.tombola("channel", "health", "news").stdout)
			}
		}()
		eventually(t, cause, func() bool {
			for _, found = range health().Incidents {
				if found.Time.After(began) && regexp.MustCompile(cause).MatchString(found.Cause) {
					return true
				}
			}
			return false
		})
		return found
	}

	freeze("the gateway was paused", n.Gateways[0].Process())
	require.Zero(t, health().Feed.StallMs, "the uplink is not to blame")
	require.Contains(t, n.Gateways[0].LogTail(200), "a segment was slow or incomplete")
	freeze("the ledger.* took", n.Ledgers[0].Process())
	freeze("check the encoder and its uplink", encoder)
	stalled := freeze("a worker stopped answering|no worker had room", n.Workers[0].Process(), n.Workers[1].Process())
	require.Regexp(t, "^operator-[12]$", stalled.Runs[0].Operator)
	require.Regexp(t, fmt.Sprintf(`segment %d, \w+ at gateway-1: .*\n +It came .* rescue \d+, .*\n +first +[0-9a-f]{16} +operator-`, stalled.Position),
		n.tombola("channel", "health", "news").ok())

	require.Contains(t, fmt.Sprint(root.call(200, "GET /v1/channels/news/health")), "operator-")
	customer := fmt.Sprint(root.withToken(`{"name": "own", "scopes": ["read"], "account": "demo"}`).call(200, "GET /v1/channels/news/health"))
	require.Contains(t, customer, "the gateway was paused")
	require.NotContains(t, customer, "operator-")

	p := page{t, openBrowser(t, n.startConsole())}
	p.do(chromedp.EmulateViewport(1280, 1300))
	p.click(`a[href="#channel=news"]`)
	p.shows("#channel-incidents", `first: [0-9a-f]{16} of operator-.* The ledger.* The gateway was paused`)
	p.photograph("console-incidents")
}
