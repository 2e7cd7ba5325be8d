package changelog

import (
	"hash/maphash"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A ledger that loses most of its disks goes on from a node that may have been behind, and gives serials out again.
// A file that outlived its node's folder then has two changes under one serial. The ledger went on without the first, and all after it.

// forks finds the changes that a ledger has abandoned.
type forks struct {
	seed      maphash.Seed
	abandoned map[uint64]bool
	// file has the sums of the changes that stand in the file that is being read.
	file map[id]uint64
}

func newForks() *forks {
	return &forks{seed: maphash.MakeSeed(), abandoned: map[uint64]bool{}, file: map[id]uint64{}}
}

func (f *forks) sum(c *pb.Change) uint64 {
	data, _ := proto.MarshalOptions{Deterministic: true}.Marshal(c) // It was parsed, so it is valid.
	return maphash.Bytes(f.seed, data)
}

func (f *forks) nextFile() { clear(f.file) }

// read takes a file's next change.
func (f *forks) read(c *pb.Change) {
	at, sum := idOf(c), f.sum(c)
	// A life from before format 5 has no name, so its lines may be another network's.
	if earlier, seen := f.file[at]; seen && earlier != sum && c.LifeUnixMs != 0 {
		for id, sum := range f.file {
			if id.life == at.life && id.serial >= at.serial {
				f.abandoned[sum] = true
				delete(f.file, id)
			}
		}
	}
	f.file[at] = sum
}

func (f *forks) hasAbandoned(c *pb.Change) bool { return f.abandoned[f.sum(c)] }
