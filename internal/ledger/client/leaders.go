package client

import "time"

// linkPatience covers the time between two reads of the money group, and then between two signs of life while one waits.
const linkPatience = 800 * time.Millisecond

// HearLeaders takes functions that return the address of the node that is known to lead each group, or "". A call that is open at that node
// asks no other, however slow it is, while its link shows life. HearLeaders is for a gateway, and must not run beside a call.
func (c *Client) HearLeaders(money, cell func() string) {
	c.moneyRouter.heardLeader, c.cellNodes.cellRouter.heardLeader = c.ifReached(money), c.cellNodes.ifReached(cell)
}

func (c *Client) ifReached(leader func() string) func() string {
	return func() string {
		if address := leader(); time.Since(c.caller.Heard(address)) < linkPatience {
			return address
		}
		return ""
	}
}

// ReachesMoneyLeader reports whether the money group has a leader to which calls get through. It needs HearLeaders.
func (c *Client) ReachesMoneyLeader() bool { return c.moneyRouter.heardLeader() != "" }
