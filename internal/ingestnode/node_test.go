package ingestnode

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
)

func TestAProcessIsUnreadyOnlyIfAnotherWouldDoBetter(t *testing.T) {
	silence := errors.New("no gateway could be reached")
	unready := ingest.RefusalFrom("unavailable", "no other gateway takes its copies")
	for name, c := range map[string]struct {
		// present gives the gateways that the ledger lists in each second of the trouble, or -1 if it does not answer.
		present  func(second int) int
		gateways error
		cause    string
	}{
		"the ledger is down":             {func(int) int { return -1 }, nil, ""},
		"every gateway is down":          {func(second int) int { return max(31-second, 0) }, silence, ""},
		"one gateway is left":            {func(second int) int { return max(31-second, 1) }, unready, ""},
		"it reaches only an unready one": {func(int) int { return 3 }, unready, "that the ledger hears"},
		"it is cut off from all":         {func(int) int { return -1 }, silence, "cut off"},
		"it is cut off from gateways":    {func(int) int { return 3 }, silence, "that the ledger hears"},
	} {
		var second int
		r := reach{awake: func() time.Duration { return time.Duration(second) * time.Second }}
		require.ErrorContains(t, r.health(), "not reached a gateway yet")
		r.noteGateways(nil)
		for second = range 60 {
			if present := c.present(second); present >= 0 {
				r.noteLedger(present)
			}
			if r.noteGateways(c.gateways); c.cause == "" {
				require.NoError(t, r.health(), name)
			}
		}
		if c.cause != "" {
			require.ErrorContains(t, r.health(), c.cause, name)
		}
		r.noteGateways(nil)
		require.NoError(t, r.health(), name)
	}
}

func TestAWrongSettingIsNamed(t *testing.T) {
	for words, change := range map[string]func(*Config){
		"are all empty":       func(c *Config) { c.RTMP, c.SRT = "", "" },
		"set ingest.host":     func(c *Config) { c.RTMP = "0.0.0.0:1935" },
		"must be a host:port": func(c *Config) { c.RTMP = "1935" },
		"give a host alone":   func(c *Config) { c.Host = "rtmp://in.example.com" },
		"needs a certificate": func(c *Config) { c.RTMPS = ":1936" },
		"which is not set":    func(c *Config) { c.TLSCert = "chain.pem" },
		"at least 128":        func(c *Config) { c.MemoryMB = -1 },
	} {
		config := Defaults()
		change(&config)
		require.ErrorContains(t, config.complete(), words)
	}
}
