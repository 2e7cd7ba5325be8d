package audit

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestAStallExplainsASecondPurchaseOnlyIfTheFirstGatewayHadItDuringTheSegment(t *testing.T) {
	for name, c := range map[string]struct {
		stall     record.GatewayStall
		explained bool
	}{
		"the first gateway's": {record.GatewayStall{Gateway: "gateway-1", Began: 0, Ended: 415 * ms}, true},
		"another gateway's":   {record.GatewayStall{Gateway: "gateway-2", Began: 0, Ended: 415 * ms}, false},
		"an earlier one":      {record.GatewayStall{Gateway: "gateway-1", Began: -4 * sec, Ended: -3 * sec}, false},
		"a later one":         {record.GatewayStall{Gateway: "gateway-1", Began: sec, Ended: 2 * sec}, false},
	} {
		w := newWorld(t)
		task, _ := w.work(other, 420*ms, w.right)
		task.Gateway = 1
		add(w, &c.stall)
		assert.Equal(t, c.explained, w.audit(t).Rules[boughtOnce].Broken == 0, name)
	}
}
