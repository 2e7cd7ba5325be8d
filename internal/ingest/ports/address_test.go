package ports

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestURLsHaveThePublicPorts(t *testing.T) {
	all := Config{Section: "ingest", RTMP: "0.0.0.0:1935", RTMPS: ":1936", SRT: "[::]:8890"}
	for _, c := range []struct {
		listening   Config
		given, want Address
	}{
		{all, Address{Host: "a.example"}, Address{"a.example", 1935, 1936, 8890}},
		{all, Address{}, Address{"", 1935, 1936, 8890}},
		{all, Address{"a.example", 31935, 443, 31890}, Address{"a.example", 31935, 443, 31890}},
		{all, Address{Host: "a.example:31935", SRT: 31890}, Address{"a.example", 31935, 1936, 31890}},
		{all, Address{Host: "[2001:db8::1]:31935"}, Address{"2001:db8::1", 31935, 1936, 8890}},
		{all, Address{Host: "[2001:db8::1]"}, Address{"2001:db8::1", 1935, 1936, 8890}},
		{all, Address{Host: "2001:db8::1"}, Address{"2001:db8::1", 1935, 1936, 8890}},
		{Config{SRT: ":8890"}, Address{Host: "a.example:9000"}, Address{Host: "a.example", SRT: 9000}},
	} {
		got, err := c.listening.Advertise("host", c.given)
		require.NoError(t, err)
		require.Equal(t, c.want, got)
	}
}

func TestAPublicAddressThatCannotWorkIsRefusedByItsSetting(t *testing.T) {
	rtmp := Config{Section: "ingest", RTMP: ":1935"}
	for cause, given := range map[string]Address{
		`ingest.host is "rtmp://a.example"`:                       {Host: "rtmp://a.example"},
		`ingest.host is "a.example/live"`:                         {Host: "a.example/live"},
		`ingest.host is "a.example:70000"`:                        {Host: "a.example:70000"},
		`ingest.host is ":1935"`:                                  {Host: ":1935"},
		"ingest.public_rtmp_port is 70000":                        {RTMP: 70000},
		"ingest.public_srt_port is set, but ingest.srt is turned": {SRT: 9000},
		"has port 1, and ingest.public_rtmp_port is 2":            {Host: "a.example:1", RTMP: 2},
	} {
		_, err := rtmp.Advertise("host", given)
		require.ErrorContains(t, err, cause)
	}
	_, err := Config{Section: "gateway"}.Advertise("ingest_host", Address{Host: "a.example:443"})
	require.ErrorContains(t, err, "gateway.ingest_host has a port")
}
