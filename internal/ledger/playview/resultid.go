package playview

import (
	"github.com/tombola-live/tombola/proof"
)

// ResultIDBytes is enough that no cheat can find an output which gives its job the ID of another's result.
const ResultIDBytes = 10

// A ResultID names one output of one job, whoever signed for it. That is all that a verdict refutes: a cheat may sign for a copy
// of bytes which are right for another job. The zero ID is for what is never withdrawn, such as the source and its audio.
type ResultID [ResultIDBytes]byte

// ResultIDOf returns that of a receipt's job and output.
func ResultIDOf(receipt *proof.Receipt) ResultID {
	job := receipt.Job.ID()
	sum := proof.Sum(append(job[:], receipt.Output[:]...))
	return ResultID(sum[:])
}

// ResultIDFromBytes undoes Bytes.
func ResultIDFromBytes(bytes []byte) (id ResultID) {
	copy(id[:], bytes)
	return id
}

// Bytes shares the ID's own. It returns nil for the zero ID, which so takes no room in a message.
func (id *ResultID) Bytes() []byte {
	if *id == (ResultID{}) {
		return nil
	}
	return id[:]
}

// ValidResultID reports whether these are the bytes of an ID that is not zero.
func ValidResultID(bytes []byte) bool {
	return len(bytes) == ResultIDBytes && ResultID(bytes) != ResultID{}
}
