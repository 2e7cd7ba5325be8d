// Package pbconv has the steps that conversions to and from protobuf messages share.
package pbconv

import (
	"google.golang.org/protobuf/proto"

	"github.com/tombola-live/tombola/proof"
)

// Slice converts each element. It returns nil for no elements.
func Slice[From, To any](all []From, one func(From) To) []To {
	if len(all) == 0 {
		return nil
	}
	converted := make([]To, len(all))
	for i := range all {
		converted[i] = one(all[i])
	}
	return converted
}

// Hash reads one from a bytes field. An absent one is zero.
func Hash(bytes []byte) (h proof.Hash) {
	copy(h[:], bytes)
	return h
}

// Append encodes a message at the end of to.
func Append(to []byte, m proto.Message) []byte {
	data, err := proto.MarshalOptions{}.MarshalAppend(to, m)
	if err != nil {
		panic(err) // These messages have no field that can be invalid.
	}
	return data
}
