package sim

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/raft"
)

// A log is what a Raft group has committed. Its owner guards it.
type log struct {
	entries [][]byte
	// snapshot is the state after the first compacted entries.
	snapshot  []byte
	compacted int
	// archived counts the entries that no restore loses.
	archived int
}

// A process plays one seed, so trace has the commits of that.
var (
	trace   = fnv.New128a()
	tracing sync.Mutex
)

func noteCommit(entry []byte) {
	tracing.Lock()
	defer tracing.Unlock()
	fmt.Fprintf(trace, "%d %s", time.Now().UnixNano(), entry)
}

// commit applies an entry to the leader's machine.
func (l *log) commit(m raft.Machine, entry []byte) any {
	noteCommit(entry)
	l.entries = append(l.entries, entry)
	result := m.Apply(entry)
	if err, unreadable := result.(error); unreadable {
		panic(err)
	}
	return result
}

func (l *log) compact(m raft.Machine) { l.snapshot, l.compacted = snapshotOf(m), len(l.entries) }

// catchUp brings an empty machine up to date, as a node does that starts from an old disk.
func (l *log) catchUp(m raft.Machine) {
	if l.compacted > 0 {
		must(m.Restore(l.snapshot))
	}
	for _, entry := range l.entries[l.compacted:] {
		m.Apply(slices.Clone(entry))
	}
}

// loseEnd drops some of the entries that are not archived, as a restore may.
func (l *log) loseEnd(d *dice) {
	l.entries = l.entries[:l.archived+d.below(len(l.entries)-l.archived+1)]
	if l.compacted > len(l.entries) {
		l.snapshot, l.compacted = nil, 0
	}
}

func snapshotOf(m raft.Machine) []byte {
	var snapshot bytes.Buffer
	must(m.Freeze()(&snapshot))
	return snapshot.Bytes()
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
