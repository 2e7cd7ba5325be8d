package work

import "github.com/tombola-live/tombola/internal/protocol/ticket"

// A Debt is the price of a task whose tickets are made void, and that a Repay may yet have to pay.
type Debt struct {
	// First is the ticket that came with the task, unsigned. Extra is the second, if the task turned out more expensive.
	First   ticket.Ticket
	Extra   ticket.Ticket
	Account string
	Rerun   bool
	Price   ticket.Amount
}
