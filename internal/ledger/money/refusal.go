package money

import (
	"fmt"

	"connectrpc.com/connect"
)

// A Reason is a kind of refusal.
type Reason int

// The reasons for which the ledger refuses a request.
const (
	// Invalid requests are wrong whatever the state.
	Invalid Reason = iota + 1
	// Denied requests come from the wrong key.
	Denied
	// Unknown requests name something that does not exist, or no longer does.
	Unknown
	// Taken requests want a name, an id or a prize that another has.
	Taken
	// Unmet requests need other funds, another standing or a winning ticket.
	Unmet
	// Early requests may succeed in a later round.
	Early
	// Full requests would pass a limit.
	Full
	// Unfounded requests came before the ledger had its rules.
	Unfounded
	// Outlived requests build on what the ledger said before it was restored.
	Outlived
)

var codes = map[Reason]connect.Code{
	Invalid:   connect.CodeInvalidArgument,
	Denied:    connect.CodePermissionDenied,
	Unknown:   connect.CodeNotFound,
	Taken:     connect.CodeAlreadyExists,
	Unmet:     connect.CodeFailedPrecondition,
	Early:     connect.CodeOutOfRange,
	Full:      connect.CodeResourceExhausted,
	Unfounded: connect.CodeUnavailable,
	Outlived:  connect.CodeAborted,
}

// Code is how the ledger's API names the reason.
func (r Reason) Code() connect.Code { return codes[r] }

// A Refusal is the ledger's answer to a request that it did not carry out.
type Refusal struct {
	Reason Reason
	Text   string
}

func (r *Refusal) Error() string { return r.Text }

// Refuse returns a *Refusal.
func Refuse(reason Reason, format string, args ...any) error {
	return &Refusal{reason, fmt.Sprintf(format, args...)}
}

var errUnfounded = Refuse(Unfounded, "the ledger is starting for the first time; try again")
