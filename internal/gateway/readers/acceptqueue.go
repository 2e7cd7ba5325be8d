package readers

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// headBytes holds a request's path as far as its channel, with a usual token.
	headBytes = 768
	// lookEvery spaces the looks at lines that cannot move.
	lookEvery = 10 * time.Millisecond
)

// Listener lets only a batch of connections through to net/http in each round. It takes them from the kernel at once, since that queue is
// first in, first out, whatever they are for: once it outlasts their patience, all who leave it have given up.
//
// They wait in lines that take turns: senders, viewers, each crowded channel's viewers, and those who have not shown what they want.
// Only plain HTTP/1 shows that so early. Up to held are kept back for a crowd, and about twice as many wait in all. See journal/decisions/overload/newest-first.md.
// It takes those of more listeners too, which the caller must close.
func (q *Queue) Listener(l net.Listener, held int, more ...net.Listener) net.Listener {
	d := &acceptQueue{Listener: l, queue: q, held: held, most: 2*held + 2, came: make(chan struct{}, 1), went: make(chan struct{}, 1)}
	for _, from := range append(more, l) {
		go d.fill(from)
	}
	return d
}

type acceptQueue struct {
	net.Listener
	queue      *Queue
	held, most int
	came, went chan struct{}

	mu   sync.Mutex
	head [headBytes]byte
	// lines is in the order of their turns, and count is how many wait in them all.
	lines []*line
	count int
	// err is the listener's first, which means that it is closed.
	err error
}

func (d *acceptQueue) fill(from net.Listener) {
	defer wake(d.came)
	for {
		for !d.makeRoom() {
			awaitOrLookAgain(d.went)
		}
		if !d.arrive(from.Accept()) {
			return
		}
		wake(d.came)
	}
}

func (d *acceptQueue) arrive(conn net.Conn, err error) (open bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.err = cmp.Or(d.err, err); d.err == nil {
		d.join(newcomer{Conn: conn, since: time.Now()}, purposeOf(peek(conn, d.head[:])))
	} else if err == nil {
		_ = conn.Close()
	}
	return d.err == nil
}

func (d *acceptQueue) join(n newcomer, p purpose) {
	find := func() int { return slices.IndexFunc(d.lines, func(l *line) bool { return l.purpose == p }) }
	// A crowd that waits is not held until it fills the accept queue, where some would be closed.
	mayHold := d.count <= d.held || d.queue.gaveUp.lately()
	if p.channel != "" && (!mayHold || find() < 0 && !d.queue.hasCrowd(p.channel)) {
		p.channel = ""
	}
	i := find()
	if i < 0 {
		i, d.lines = len(d.lines), append(d.lines, &line{purpose: p})
	}
	d.lines[i].waiting = append(d.lines[i].waiting, n)
	d.count++
	waiting.Inc()
}

// take removes one from an end of a line. It reports false if that one has since shown what it wants, and has gone to the line for that.
func (d *acceptQueue) take(l *line, newest bool) (newcomer, bool) {
	n := l.pop(newest)
	d.count--
	if waiting.Dec(); len(l.waiting) == 0 {
		d.lines = slices.DeleteFunc(d.lines, func(other *line) bool { return other == l })
	}
	if l.role == roleUnknown {
		if p := purposeOf(peek(n.Conn, d.head[:])); p.role != roleUnknown {
			d.join(n, p)
			return n, false
		}
	}
	return n, true
}

func (d *acceptQueue) closeOldest(l *line) {
	if n, ok := d.take(l, false); ok {
		d.queue.noteGivingUp(n.patient)
		_ = n.Close()
	}
}

// sweep closes those who have given up.
func (d *acceptQueue) sweep() {
	for _, l := range slices.Clone(d.lines) {
		for len(l.waiting) > 0 && l.oldestGaveUp() {
			d.closeOldest(l)
		}
	}
}

// makeRoom reports whether one more can wait. The rest of a burst that soon passes can stay in the kernel.
func (d *acceptQueue) makeRoom() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.count >= d.most {
		longest := slices.MaxFunc(d.lines, func(a, b *line) int { return len(a.waiting) - len(b.waiting) })
		if longest.role == roleSender || longest.waited() < hangsUpAfter && !d.queue.gaveUp.lately() {
			return false
		}
		d.closeOldest(longest)
	}
	return true
}

// Accept gives out those who wait before it fails, since a successor that has taken the port over cannot serve them.
func (d *acceptQueue) Accept() (net.Conn, error) {
	d.queue.accept(connectionCost)
	for {
		switch conn, anyWait, err := d.next(); {
		case conn != nil:
			wake(d.went)
			return conn, nil
		case anyWait:
			awaitOrLookAgain(d.came)
		case err != nil:
			return nil, err
		default:
			<-d.came
		}
	}
}

// next takes from the first line that may move, and puts that line last.
func (d *acceptQueue) next() (conn net.Conn, anyWait bool, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for {
		d.sweep()
		i := slices.IndexFunc(d.lines, d.mayMove)
		if i < 0 {
			return nil, d.count > 0, d.err
		}
		l := d.lines[i]
		d.lines = append(slices.Delete(d.lines, i, i+1), l)
		newest := !d.queue.crowded(l.channel, 0) && l.newestIsNext(d.queue.gaveUp.lately())
		if n, ok := d.take(l, newest); ok {
			return n.Conn, true, nil
		}
	}
}

// mayMove keeps viewers here while answers are late, since here they cost least if they leave. A crowd's go on once they have proved patient.
func (d *acceptQueue) mayMove(l *line) bool {
	switch {
	case l.role != roleViewer:
		return true
	case d.queue.crowded(l.channel, 0):
		return l.waited() >= patient && (!d.queue.gaveUpAfterAccept.lately() || d.queue.admitAfter(patientTurn))
	}
	return !d.queue.late() || d.queue.admitAfter(answersEach)
}

func (d *acceptQueue) Close() error {
	d.mu.Lock()
	for _, l := range d.lines {
		for _, n := range l.waiting {
			_ = n.Close()
		}
	}
	waiting.Sub(float64(d.count))
	d.lines, d.count, d.err = nil, 0, net.ErrClosed
	d.mu.Unlock()
	wake(d.came)
	return d.Listener.Close()
}

func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func awaitOrLookAgain(c <-chan struct{}) {
	select {
	case <-c:
	case <-time.After(lookEvery):
	}
}
