package restream

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestURLsAsServicesGiveThem(t *testing.T) {
	for url, want := range map[string]Target{
		"rtmp://a.example/live2/abcd-efgh":                  {Scheme: "rtmp", Host: "a.example", Port: "1935", App: "live2", StreamKey: "abcd-efgh"},
		"RTMPS://A.example/rtmp//FB-1?s_bl=1&a=b/c":         {Scheme: "rtmps", Host: "a.example", Port: "443", App: "rtmp", StreamKey: "FB-1?s_bl=1&a=b/c"},
		"rtmp://[::1]:99/app/instance/k#1":                  {Scheme: "rtmp", Host: "::1", Port: "99", App: "app/instance", StreamKey: "k#1"},
		"rtmp://a.example/show?user=u&pass=p":               {Scheme: "rtmp", Host: "a.example", Port: "1935", App: "show?user=u&pass=p"},
		"rtmp://b.example/live2?backup=1/abcd":              {Scheme: "rtmp", Host: "b.example", Port: "1935", App: "live2?backup=1", StreamKey: "abcd"},
		"rtmp://b.example/live?u=a&p=b//k?s=c/d":            {Scheme: "rtmp", Host: "b.example", Port: "1935", App: "live?u=a&p=b", StreamKey: "k?s=c/d"},
		"rtmp://b.example/live/?name=a&key=b":               {Scheme: "rtmp", Host: "b.example", Port: "1935", App: "live", StreamKey: "?name=a&key=b"},
		"rtmp://b.example/live/key/":                        {Scheme: "rtmp", Host: "b.example", Port: "1935", App: "live", StreamKey: "key"},
		"srt://a.example:9000?streamid=#!::r=a+b,m=publish": {Scheme: "srt", Host: "a.example", Port: "9000", StreamID: "#!::r=a+b,m=publish"},
		"srt://a.example:9000/?streamid=%23x&passphrase=0123456789&latency=500&mode=caller&pkt_size=1316": {
			Scheme: "srt", Host: "a.example", Port: "9000", StreamID: "#x", Passphrase: "0123456789", Latency: 500 * time.Millisecond,
		},
	} {
		got, err := Parse(" " + url + "\r\n")
		require.NoError(t, err, url)
		require.Equal(t, want, got)
	}
}

func TestABadURLIsRefusedWithoutRepeatingIt(t *testing.T) {
	for url, cause := range map[string]string{
		"SECRET":                                       "must begin with",
		"https://a.example/SECRET":                     "must begin with",
		"rtmp://a.example":                             "no path",
		"rtmp:///live/SECRET":                          "no valid host",
		"rtmp://a.example:SECRET/live":                 "no valid host",
		"rtmp://a.example:70000/SECRET":                "needs a port",
		"rtmp://u:SECRET@a.example/live":               "user and password",
		"rtmp://a.example/live/ SECRET":                "has a space",
		"rtmp://a.example/live/SECRET\x00":             "has a space",
		"srt://a.example?streamid=SECRET":              "needs a port",
		"srt://a.example:1/SECRET":                     "no path",
		"srt://a.example:1?SECRET":                     "an option other than",
		"srt://a.example:1?passphrase=SECRET":          "from 10 to 79",
		"srt://a.example:1?streamid=SECRET%":           "%25",
		"srt://a.example:1?latency=200000":             "microseconds",
		"srt://a.example:1?mode=listener":              "caller",
		"rtmp://a/" + strings.Repeat("SECRET", 1024/6): "the most is 1024",
	} {
		_, err := Parse(url)
		require.ErrorContains(t, err, cause, url)
		require.NotContains(t, err.Error(), "SECRET")
	}
}
