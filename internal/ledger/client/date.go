package client

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
)

// DateHeader is on the answers to an admin. It has the Unix ms on which the ledger's nodes and gateways agree.
const DateHeader = "Tombola-Date"

// A heardDate is the last such date, and when it came.
type heardDate struct{ date, came time.Time }

func hearDates(last *atomic.Pointer[heardDate]) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if err != nil {
				return response, err
			}
			if unixMs, unread := strconv.ParseInt(response.Header().Get(DateHeader), 10, 64); unread == nil {
				last.Store(&heardDate{time.UnixMilli(unixMs), time.Now()})
			}
			return response, nil
		}
	}
}

// Date counts on from the ledger's last word, so this machine's clock takes no part. Before any word it returns that clock, and false.
func (c *Client) Date() (_ time.Time, heard bool) {
	if last := c.lastDate.Load(); last != nil {
		return last.date.Add(time.Since(last.came)), true
	}
	return time.Now(), false
}
