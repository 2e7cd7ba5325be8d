package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

func TestASecondPurchaseIsToldWithItsCourse(t *testing.T) {
	w := newWorld(t)
	task, _ := w.work(other, 3*sec, w.right)
	task.Gateway = 1
	add(w, &record.PushAttempt{Path: push.PathSegment, Sent: 100 * ms, Received: 600 * ms, Silent: true})
	violations := w.audit(t).Violations
	require.NotEmpty(t, violations)
	require.Regexp(t, `gateway-1 began to buy; \+\d+ gateway-1 had been sent 1 results; \+600 gateway-1 was left after 500 ms of silence; \+3000 gateway-2 began to buy`,
		violations[0].Evidence)
}
