package audience

import (
	"net/http"
	"sync/atomic"
	"time"
)

// race makes a request at the reader's gateway, and at its hedge too if there is no answer within hedgeAfter.
// Only the first answer is used, and the reader moves to the gateway that gave it.
func (r *reader) race(path string, limit timeout, use func(status int, body []byte)) (status int) {
	type outcome struct {
		gateway, status int
		won             bool
	}
	var taken atomic.Bool
	first, gateways, outcomes := r.gateway, r.gateways, make(chan outcome, 2)
	ask := func(gateway int, limit timeout) {
		o := outcome{gateway: gateway}
		o.status = gateways[gateway%len(gateways)].get(path, limit, func(status int, body []byte) {
			if o.won = (gateway == first || status < http.StatusInternalServerError) && !taken.Swap(true); o.won {
				use(status, body)
			}
		})
		outcomes <- o
	}
	go ask(first, limit)
	silence := time.NewTimer(hedgeAfter)
	defer silence.Stop()
	for running := 1; running > 0; {
		select {
		case <-silence.C:
			running++
			go ask(*r.hedge, timeout{deadline: limit.deadline.Add(hedgeAfter), idle: limit.idle})
		case o := <-outcomes:
			if running--; o.won {
				r.gateway = o.gateway
				return o.status
			}
		}
	}
	return 0
}
