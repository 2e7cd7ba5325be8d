package e2e

import (
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A workLog holds what a network's workers were sent, and what they sent back.
type workLog struct {
	n        *network
	mu       sync.Mutex
	attempts []loggedAttempt
	offers   []offer
	// speaking is held to keep every worker silent.
	speaking sync.RWMutex
}

// stall keeps the workers silent until a gateway has taken tasks from one, as a busy machine can at any time.
func (log *workLog) stall(g *cluster.Node) {
	log.speaking.Lock()
	defer log.speaking.Unlock()
	eventually(log.n.t, "a stall", func() bool { return log.n.metric(g, "stalls_total") > 0 })
}

type loggedAttempt struct {
	link *loggedLink
	work.Assign
	// ms is how much of the source has come, and outputBytes how much output left before the trailer.
	ms          uint32
	outputBytes int
	trailer     *proof.Source
	receipts    []proof.Receipt
	declined    int
}

// logWork runs every worker in the test, with its links logged.
func (n *network) logWork() *workLog {
	log := &workLog{n: n}
	for _, w := range n.Workers {
		n.impersonate(w, func(cfg *worker.Config) {
			cfg.WrapLink = func(gateway string, conn *transport.Conn) worker.Link {
				return &loggedLink{tappedLink{conn, gateway, log.addOffer}, log}
			}
		})
	}
	for _, g := range n.Gateways {
		eventually(n.t, "every worker to link", func() bool { return n.metric(g, "workers") == len(n.Workers) })
	}
	return log
}

func (log *workLog) addOffer(o offer) {
	log.mu.Lock()
	defer log.mu.Unlock()
	log.offers = append(log.offers, o)
}

func (log *workLog) offered() []offer {
	log.mu.Lock()
	defer log.mu.Unlock()
	return slices.Clone(log.offers)
}

// of returns the attempts at one position, oldest first.
func (log *workLog) of(channel string, position proof.Position) []loggedAttempt {
	log.mu.Lock()
	defer log.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(log.attempts), func(a loggedAttempt) bool { return a.Header.Channel != channel || a.Header.Position != position })
}

// awaitOutput waits until a worker has had ms of a segment, and has sent output with no trailer in hand.
func (log *workLog) awaitOutput(channel string, position proof.Position, ms uint32) {
	log.n.t.Helper()
	require.Eventually(log.n.t, func() bool {
		return slices.ContainsFunc(log.of(channel, position), func(a loggedAttempt) bool { return a.outputBytes > 0 && a.ms >= ms })
	}, testTimeout, 5*time.Millisecond, "output of %s/%d before its trailer", channel, position)
}

// awaitAnswers returns the attempts at a position once all of their tasks are answered.
func (log *workLog) awaitAnswers(channel string, position proof.Position) (attempts []loggedAttempt) {
	log.n.t.Helper()
	eventually(log.n.t, "the workers to answer", func() bool {
		attempts = log.of(channel, position)
		return len(attempts) > 0 && !slices.ContainsFunc(attempts, func(a loggedAttempt) bool { return len(a.receipts)+a.declined < len(a.Tasks) })
	})
	return attempts
}

// awaitMade is awaitAnswers for a source that workers are to sign for. It leaves out the attempts that were
// taken from a silent worker before the trailer, and waits for those that replace them.
func (log *workLog) awaitMade(channel string, position proof.Position) (attempts []loggedAttempt) {
	log.n.t.Helper()
	eventually(log.n.t, "a trailer", func() bool {
		attempts = slices.DeleteFunc(log.awaitAnswers(channel, position), func(a loggedAttempt) bool { return a.trailer == nil })
		return len(attempts) > 0
	})
	return attempts
}

// requirePaidFor requires receipts for every rendition of an attempt's first ms, each for a ticket of just that price. It returns them.
func (log *workLog) requirePaidFor(attempts []loggedAttempt, ms uint32) (receipts []proof.Receipt) {
	t := log.n.t
	t.Helper()
	rate, renditions := ticket.Rate(log.n.inspect().Workers[0].Rate), map[string]bool{}
	for _, a := range attempts {
		for _, receipt := range a.receipts {
			require.Equal(t, ms, a.trailer.DurationMs)
			require.Equal(t, work.Final(a.trailer, int(a.Width), int(a.Height), len(proof.DefaultLadder())).Price(rate, receipt.Job.Profile), log.earnedBy(receipt))
			log.requireCutDown(receipt)
			receipts, renditions[receipt.Job.Profile.Name] = append(receipts, receipt), true
		}
	}
	// A job that a referee is spot-checking goes to no other worker if its own falls silent.
	if g, missing := log.n.Node(attempts[0].link.gateway), len(proof.DefaultLadder())-len(renditions); missing > 0 {
		require.Positive(t, log.n.metric(g, "stalls_total"), "only %v were made", renditions)
		require.LessOrEqual(t, missing, log.n.attempts(g, "referee"), "only %v were made", renditions)
	}
	return receipts
}

func (log *workLog) offerOf(receipt proof.Receipt) offer {
	log.n.t.Helper()
	return only(log.n.t, log.offered(), func(o offer) bool { return proof.Digest(log.n.Network.Key, &o.Pay.Ticket) == receipt.Ticket })
}

// earnedBy sums what should stand of the tickets for a receipt.
func (log *workLog) earnedBy(receipt proof.Receipt) (sum ticket.Amount) {
	log.n.t.Helper()
	a := only(log.n.t, log.of(receipt.Job.Channel, receipt.Job.Position), func(a loggedAttempt) bool { return slices.Contains(a.receipts, receipt) })
	for _, o := range log.offerOf(receipt).earned(log.offered(), a.trailer, receipt.Job.Profile) {
		sum += o.Pay.Ticket.Size
	}
	return sum
}

// requireCutDown requires that the ledger is told to void exactly what a receipt's ticket has beyond its price.
func (log *workLog) requireCutDown(receipt proof.Receipt) {
	log.n.t.Helper()
	held, price := log.offerOf(receipt).Pay.Ticket, log.earnedBy(receipt)
	eventually(log.n.t, "a ticket to be cut down to its price", func() bool {
		return price >= held.Size || slices.ContainsFunc(log.n.inspect().Books, func(b *v1.Book) bool {
			return ticket.BookID(b.Id) == held.Book && slices.ContainsFunc(b.Voids, func(v *v1.Slice) bool {
				return ticket.Amount(v.Offset) == held.Offset+price && ticket.Amount(v.Size) >= held.Size-price
			})
		})
	})
}

// requireOwesOnly requires that the tickets of these receipts are all that a gateway has issued and not made void.
func (log *workLog) requireOwesOnly(g *cluster.Node, receipts []proof.Receipt) {
	log.n.t.Helper()
	earned := 0
	for _, receipt := range receipts {
		earned += int(log.earnedBy(receipt))
	}
	eventually(log.n.t, "the gateway to owe what was earned", func() bool {
		return log.n.metric(g, "issued_total")-log.n.metric(g, "voided_total") == earned
	})
}

type loggedLink struct {
	tappedLink
	log *workLog
}

// note changes the attempt that has a task.
func (l *loggedLink) note(id work.TaskID, change func(*loggedAttempt)) {
	l.log.mu.Lock()
	defer l.log.mu.Unlock()
	for i, a := range l.log.attempts {
		if a.link == l && slices.ContainsFunc(a.Tasks, func(t work.Task) bool { return t.ID == id }) {
			change(&l.log.attempts[i])
		}
	}
}

func (l *loggedLink) Next() (transport.Frame, error) {
	frame, err := l.tappedLink.Next()
	var assign work.Assign
	var chunk work.Chunk
	var trailer work.Trailer
	switch {
	case err != nil:
	case frame.Kind == work.KindAssign && frame.Decode(&assign) == nil:
		l.log.mu.Lock()
		l.log.attempts = append(l.log.attempts, loggedAttempt{link: l, Assign: assign})
		l.log.mu.Unlock()
	case frame.Kind == work.KindChunk && frame.Decode(&chunk) == nil:
		l.note(chunk.Attempt, func(a *loggedAttempt) { a.ms = chunk.Ms })
	case frame.Kind == work.KindTrailer && frame.Decode(&trailer) == nil:
		l.note(trailer.Attempt, func(a *loggedAttempt) { a.trailer = &trailer.Source })
	}
	return frame, err
}

func (l *loggedLink) Send(kind transport.Kind, head canon.Value, payload ...[]byte) error {
	l.log.speaking.RLock()
	defer l.log.speaking.RUnlock()
	switch m := head.(type) {
	case *work.Progress:
		l.note(m.Attempt, func(a *loggedAttempt) {
			if a.trailer == nil {
				a.outputBytes += len(slices.Concat(payload...))
			}
		})
	case *work.Result:
		l.note(m.ID, func(a *loggedAttempt) { a.receipts = append(a.receipts, m.Receipt) })
	case *work.Decline:
		l.note(m.ID, func(a *loggedAttempt) { a.declined++ })
	}
	return l.Conn.Send(kind, head, payload...)
}

// metric reads a series of a gateway, by its name after tombola_gateway_.
func (n *network) metric(g *cluster.Node, series string) int {
	return n.metricOf(g, "tombola_gateway_"+series)
}

// metricOf takes a series' whole name.
func (n *network) metricOf(g *cluster.Node, series string) int {
	_, metrics := httpGet(n.t, g.OpsURL()+"/metrics")
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`\n` + regexp.QuoteMeta(series) + ` (\S+)`).FindSubmatch(metrics)[1]), 64)
	require.NoError(n.t, err)
	return int(value)
}

// attempts returns how many tasks a gateway has sent for a purpose.
func (n *network) attempts(g *cluster.Node, purpose string) int {
	return n.metric(g, `runs_total{purpose="`+purpose+`"}`)
}
