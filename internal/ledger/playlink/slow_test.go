package playlink

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/segment"
)

func TestASlowLedgerIsSentNoOpenBehindADecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The client does not run, so no call is answered.
		c, src, ended := NewClient(&identity.Network{PlaylistGroups: 1}, identity.New()), source("c", 1, 0), time.Now()
		waiting := func() int {
			time.Sleep(2 * openAfter)
			synctest.Wait()
			c.groups[0].mu.Lock()
			defer c.groups[0].mu.Unlock()
			return len(c.groups[0].calls)
		}
		claim := c.Claim(t.Context(), new(src.Header()), ended, nil)
		defer claim.Close()
		claim.asked = ended // As if it were leased.
		claim.End(&segment.Trailer{Source: *src, Ingested: ended}, false)
		deciding, giveUp := context.WithCancel(t.Context())
		go func() { _, _ = claim.Decide(deciding, Offer{}) }()
		require.Equal(t, 1, waiting(), "only the decision waits")
		giveUp()
		require.Equal(t, 1, waiting(), "the position is opened once no decision is on its way")
	})
}
