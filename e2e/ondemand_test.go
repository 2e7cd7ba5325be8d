package e2e

import (
	"bytes"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// awaitOnlyTheLowest waits until so many of the newest segments have had one job each. It asks only for what wakes no rung.
func (n *network) awaitOnlyTheLowest(c channel, segments int) {
	n.t.Helper()
	awaitPlaylist(n.t, c.PlaylistURL, "240p", "the rungs to rest", func(m *m3u8.Media) bool {
		for i := len(m.Segments) - segments; i < len(m.Segments); i++ {
			if i < 0 || m.Segments[i].Gap || !slices.Equal(n.jobsAt(c, m.MediaSequence+i), []string{"240p"}) {
				return false
			}
		}
		return true
	})
}

// jobsAt names the renditions that workers made of a listed position.
func (n *network) jobsAt(c channel, position int) (names []string) {
	_, body := httpGet(n.t, beside(c.PlaylistURL, fmt.Sprint(position, ".proof")))
	p, err := proof.Parse(body)
	require.NoError(n.t, err, "%s", body)
	for _, receipt := range p.Receipts {
		names = append(names, receipt.Job.Profile.Name)
	}
	return names
}

// pushUntil pushes segments until workers make just these rungs of one.
func (b *broadcaster) pushUntil(rungs ...string) {
	b.n.t.Helper()
	c := channel{PlaylistURL: b.n.Gateways[0].PlaylistURL(b.channel)}
	eventually(b.n.t, fmt.Sprint("a segment of ", rungs), func() bool {
		s := b.push(b.next())
		return s.outcome == push.Listed && slices.Equal(b.n.jobsAt(c, int(s.Position)), rungs)
	})
}

func TestAnAccountMakesOnDemandTheDefaultOfItsNewChannels(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: -1})
	root := n.serveAPI()
	hasIt := func(name string) any { return root.call(200, "GET /v1/channels/"+name)["on_demand"] }
	n.createChannel("before")

	owner := n.AccountKey("demo")
	require.Regexp(t, "New channels +on demand", n.tombola("account", "defaults", "demo", "--on-demand", "--key", owner).ok())
	n.tombola("account", "suspend", "demo", "--key", owner).fails(1, "admin")
	n.tombola("account", "defaults", "demo").fails(2, "--on-demand")
	n.createChannel("after")
	n.createChannel("whole", "--no-on-demand")
	require.Equal(t, []any{false, true, false}, []any{hasIt("before"), hasIt("after"), hasIt("whole")})
	require.Regexp(t, "On demand +true", n.tombola("channel", "set", "before", "--on-demand").ok())

	root.call(201, `POST /v1/accounts {"name": "acme"}`)
	tenant := root.withToken(`{"name": "acme", "scopes": ["read", "channels"], "account": "acme"}`)
	tenant.call(403, `PATCH /v1/accounts/demo/defaults {"on_demand": false}`)
	tenant.call(422, `PATCH /v1/accounts/acme/defaults {}`)
	require.Equal(t, object{"on_demand": true}, tenant.call(200, `PATCH /v1/accounts/acme/defaults {"on_demand": true}`))
	require.EqualValues(t, object{"on_demand": true}, tenant.call(200, "GET /v1/accounts/acme")["defaults"])
	require.Equal(t, true, tenant.call(201, `POST /v1/channels {"name": "show", "account": "acme"}`)["on_demand"])
	require.Equal(t, false, tenant.call(200, `PATCH /v1/channels/show {"on_demand": false}`)["on_demand"])
}

func TestARequestAtAnyGatewayWakesOneRungAndLeavesTheIndexAsItWas(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Engine: engine.FFmpeg})
	c := n.createChannel("news", "--on-demand", "--ladder", "top:144:300:0,middle:108:200,240p:72:100")
	file := contents(t, samples.Encode(t, "0.ts", "-f lavfi -i testsrc2=s=320x144:r=60 -t 2 -c:v libx264 -preset ultrafast -pix_fmt yuv420p"))
	position := -1
	upload := func(accept string) (contentType string, reply []byte) {
		position++
		return put(t, c.PushURL, fmt.Sprint(position, ".ts"), file, accept)
	}
	uploadUntil := func(rungs ...string) {
		eventually(t, fmt.Sprint("a segment of ", rungs), func() bool { upload(""); return slices.Equal(n.jobsAt(c, position), rungs) })
	}
	newest := func(g *cluster.Node, rung string) string {
		media := awaitPlaylist(t, g.PlaylistURL(c.Name), rung, "a playlist", func(*m3u8.Media) bool { return true })
		return strings.TrimPrefix(media.Segments[len(media.Segments)-1].URI, rung)
	}
	// The first segments are whole if the ledger's leader is new, and would stand for their rungs in the index.
	uploadUntil("240p")
	c, position = n.createChannel("show", "--on-demand", "--ladder", "top:144:300:0,middle:108:200,240p:72:100"), -1
	uploadUntil("240p")
	resting := string(n.sameAtEveryGateway(c, "index.m3u8"))
	require.Contains(t, resting, "RESOLUTION=320x144,FRAME-RATE=60.000")
	require.Regexp(t, "Resting rungs +top, middle", n.tombola("channel", "health", c.Name).ok())
	uploadUntil("240p") // The index wakes nothing.

	require.Equal(t, newest(n.Gateways[0], "240p"), newest(n.Gateways[1], "middle"))
	uploadUntil("middle", "240p")
	middle := newest(n.Gateways[1], "middle")
	require.NotEqual(t, newest(n.Gateways[0], "240p"), middle)
	require.Equal(t, middle, newest(n.Gateways[2], "top"), "the nearest lower rung stands in")
	uploadUntil("top", "middle", "240p")
	require.Equal(t, resting, string(n.sameAtEveryGateway(c, "index.m3u8")))

	report := n.tombola("verify", c.PlaylistURL, "--segments", fmt.Sprint(position+1)).ok()
	require.Regexp(t, `top #0 .*, as 240p`, report)
	require.Regexp(t, `top #\d+ .*, as middle`, report)

	// A cache cannot pass a rung that was made for one that rested.
	_, lowest := httpGet(t, beside(c.PlaylistURL, "240p"+newest(n.Gateways[0], "240p")))
	cdn, meddler := meddlingProxy(t, n.Gateways[0].URL(), fmt.Sprintf("/top/%d-", position))
	meddler.Store(new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(lowest) })))
	n.tombola("verify", cdn+"/hls/show/top.m3u8", "--segments", "1").fails(1, `swapped for those of rendition "240p"`)

	// A sender who asks for the renditions gets them, and no stand-ins.
	c, position = n.createChannel("transcoder", "--on-demand", "--ladder", "top:144:300:0,240p:72:100"), -1
	uploadUntil("240p")
	contentType, reply := upload("multipart/mixed")
	require.Equal(t, []string{"top", "240p"}, n.jobsAt(c, position))
	_, parameters, err := mime.ParseMediaType(contentType)
	require.NoError(t, err)
	top, err := multipart.NewReader(bytes.NewReader(reply), parameters["boundary"]).NextPart()
	require.NoError(t, err)
	data, err := io.ReadAll(top)
	require.NoError(t, err)
	require.Contains(t, newest(n.Gateways[0], "top"), proof.Sum(data).String())
}

func TestARecordedRungIsAlwaysMadeAndARestingOneCostsNothing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	begin := func(name string, flags ...string) *broadcaster {
		account := n.addAccount(name, plenty)
		n.tombola(append([]string{"channel", "set", name, "--account", name}, flags...)...).ok()
		return n.broadcasterOf(account, n.Gateways...)
	}
	begin("recorded", "--on-demand", "--recording", "automatic", "--recorded-renditions", "480p").pushUntil("480p", "240p")

	prices := map[string]float64{}
	for name, flags := range map[string][]string{"whole": {"--no-on-demand"}, "resting": {"--on-demand"}, "all": {"--on-demand", "--recording", "automatic"}} {
		b := begin(name, flags...)
		b.push(b.next())
		b.requireAllListed()
		var u usage
		eventually(t, "some usage", func() bool {
			n.tombola("channel", "usage", name, "--account", name, "--json").into(&u)
			return u.Seconds > 0
		})
		prices[name] = u.Price
	}
	require.Equal(t, prices["whole"], prices["all"])
	require.Less(t, prices["resting"], prices["whole"])
}

func TestARungThatIsWokenInMidSegmentKeepsItsStandInsPartsAtTheNextGateway(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	account := n.lowLatencyChannel("news", n.Gateways[0])
	n.tombola("channel", "set", "news", "--account", "news", "--on-demand").ok()
	b, v := n.broadcasterOf(account, n.Gateways...), n.viewer("news")
	b.pushUntil("240p")

	a := b.arrivingWithMarks()
	answer := a.sendBy(b.sender)
	a.writeUntil(1000)
	eventually(t, "two parts", func() bool { return n.earlyParts(n.Gateways[0]) == 2 })
	require.Len(t, v.parts(n.Gateways[1], a.Position), 2) // This wakes the top rung.
	n.Gateways[0].Kill()
	n.Gateways = n.Gateways[1:]
	a.finish()
	require.Equal(t, push.Listed, (<-answer).outcome)
	v.requireWholeInParts(n.Gateways[0], a.Position)
	require.Equal(t, []string{"240p"}, n.jobsAt(channel{PlaylistURL: n.Gateways[0].PlaylistURL("news")}, int(a.Position)))
	b.pushUntil("720p", "240p")
	n.requireNobodyConvicted()
}
