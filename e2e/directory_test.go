package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChannelsSayWhenTheyStartedAndKeepThePlatformsMeta(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	api := n.serveAPI()
	c := n.createChannel("news", "--meta", `{"title": "Q&A; a=b, née\n<b>"}`)
	meta := object{"title": "Q&A; a=b, née\n<b>"}
	require.Equal(t, meta, api.call(200, `PATCH /v1/channels/news {"max_kbps": 9000}`)["meta"])
	require.NotContains(t, api.call(200, "GET /v1/channels/news"), "started_at")

	before := time.Now().Truncate(time.Millisecond)
	live := n.broadcastClip(c)
	listed := api.call(200, "GET /v1/channels?state=live")
	news := listed["channels"].([]any)[0].(object)
	started, err := time.Parse(time.RFC3339, news["started_at"].(string))
	require.NoError(t, err)
	require.WithinRange(t, started, before, time.Now())
	require.Equal(t, meta, news["meta"])
	var printed object
	n.tombola("channel", "list", "--json").into(&printed)
	require.Equal(t, listed, printed)
	require.Regexp(t, `(?s)Started +`+started.Format(time.RFC3339)+`.*Meta +{"game":"chess"}`, n.tombola("channel", "set", "news", "--meta", `{"game": "chess"}`).ok())
	live.end()
	require.NotContains(t, api.call(200, "GET /v1/channels/news"), "started_at")

	ofBytes := func(size int) string {
		return `PATCH /v1/channels/news {"meta": {"a": "` + strings.Repeat("&", size-len(`{"a":""}`)) + `"}}`
	}
	api.call(200, ofBytes(1024))
	require.Contains(t, api.call(422, ofBytes(1025))["detail"], "meta is 1025 bytes")
	api.call(422, `PATCH /v1/channels/news {"meta": {"viewers": 7}}`)
	n.tombola("channel", "set", "news", "--meta", "title=News").fails(2, "JSON object of strings")
	require.Equal(t, object{}, api.call(200, `PATCH /v1/channels/news {"meta": {}}`)["meta"])
	api.call(200, ofBytes(10))
	api.call(204, "DELETE /v1/channels/news")
	n.createChannel("news")
	require.Equal(t, object{}, api.call(200, "GET /v1/channels/news")["meta"])
}
