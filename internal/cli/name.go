package cli

import "github.com/tombola-live/tombola/internal/ledger/money"

// A name is what an account, a channel, an operator or a node is called. It is
// checked before anything is done, because it also becomes part of a file's path.
type name string

func (n *name) UnmarshalText(text []byte) error {
	*n = name(text)
	return money.CheckName("the", string(text))
}
