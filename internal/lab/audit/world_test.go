package audit

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

const (
	ms  = time.Millisecond
	sec = time.Second

	honest, other, referee = 0, 1, 2
	deposit, prize         = 10_000, 100
)

// A world is a record that keeps every promise, for a test to change. One segment is ingested at 0 s
// and listed at 0.5 s. Its ticket is its book's only one, wins in round 5, and is paid at 10 s.
type world struct {
	run     record.Run
	events  []record.Event
	segment *record.Segment
	right   proof.Hash
	task    *record.Task
	reply   *record.Reply
	first   *record.Playlist
	entry   *record.Entry
	win     *record.Redemption
	// book is in the ledger's only inspection, in round 30.
	book     *tombolav1.Book
	ledger   *tombolav1.InspectResponse
	streamed map[record.Event]bool
}

func newWorld(t *testing.T) *world {
	t.Helper()
	w := &world{streamed: map[record.Event]bool{}, run: record.Run{
		Ladder: proof.DefaultLadder()[:1], Gateways: []string{"gateway-1", "gateway-2", "gateway-3"}, Ledgers: []string{"ledger-1", "ledger-2", "ledger-3"},
		Accounts: []record.Account{{Name: "acme", Deposit: deposit}}, Channels: []record.Channel{{Name: "news"}},
		Workers: []record.Worker{
			{Name: "honest", Key: proof.Key{1}, Strategy: "honest"}, {Name: "other", Key: proof.Key{2}, Operator: 1, Strategy: "honest"},
			{Name: "referee", Key: proof.Key{3}, Referee: true},
		},
	}}
	w.segment, w.right = w.send(t, 0, 0)
	w.task, w.reply = w.work(honest, 10*ms, w.right)
	w.task.Slice.Size = prize
	w.first = w.read(0, 0, 500*ms, record.Entry{Hash: w.right})
	w.entry = &w.first.Changes[0]
	key := w.run.Workers[honest].Key
	w.win = add(w, &record.Redemption{Sent: 10 * sec, Received: 10*sec + ms, Book: w.task.Book.ID, Slice: w.task.Slice, PaidTo: key, PaidAmount: prize, PaidRound: 5})
	w.book = &tombolav1.Book{
		Id: w.win.Book[:], Account: "acme", Run: w.task.Book.Gateway[:], Prize: prize, Draw: 5, State: tombolav1.Book_STATE_PAID, Payment: receipt(w.win),
	}
	for round := range ticket.Round(31) {
		add(w, &record.Draw{At: 2 * sec * time.Duration(round), Round: round})
	}
	w.ledger = &tombolav1.InspectResponse{Rules: &tombolav1.Rules{RoundMs: 2000, BookRounds: 30, ReceiptRounds: 100}, Round: 30, Books: []*tombolav1.Book{w.book}, Funded: deposit}
	add(w, &record.Inspection{Sent: 60 * sec, Received: 60*sec + ms, Ledger: w.ledger})
	return w
}

func add[E record.Event](w *world, e E) E {
	w.events = append(w.events, e)
	return e
}

func (w *world) drop(e record.Event) {
	w.events = slices.DeleteFunc(w.events, func(other record.Event) bool { return other == e })
}

func (w *world) send(t *testing.T, position proof.Position, index uint64) (*record.Segment, proof.Hash) {
	t.Helper()
	data, frames := filler.Source(1, index, 4096, 2000)
	segment := add(w, &record.Segment{
		Answered: 500 * ms, Placed: true, Seed: 1, Index: index, Bytes: 4096, Outcome: record.Listed,
		Source: proof.Source{Channel: "news", Position: position, Hash: proof.Sum(data), DurationMs: 2000, Frames: frames},
	})
	outputs, err := segment.Outputs(w.run.Ladder)
	require.NoError(t, err)
	return segment, outputs[0]
}

// work adds an attempt of the first job. Its ticket is from a book of its own, unless the test changes that.
func (w *world) work(worker uint32, at record.Time, output proof.Hash) (*record.Task, *record.Reply) {
	key := record.TaskKey{Worker: worker, Serial: uint64(len(w.events))}
	task := add(w, &record.Task{TaskKey: key, At: at, Book: ticket.Book{ID: ticket.BookID{byte(key.Serial)}, Prize: prize, Draw: 5}, Slice: ticket.Slice{Size: 1}})
	if w.ledger != nil && worker != referee {
		task.Book.Draw = 1000
		w.ledger.Books = append(w.ledger.Books, &tombolav1.Book{
			Id: task.Book.ID[:], Account: "acme", Run: task.Book.Gateway[:], Prize: prize, Draw: 1000, State: tombolav1.Book_STATE_ESCROWED,
		})
	}
	return task, add(w, &record.Reply{TaskKey: key, At: at + 400*ms, Quality: record.Right, Output: output})
}

func (w *world) read(gateway uint16, sent, received record.Time, entries ...record.Entry) *record.Playlist {
	request := record.Request{Viewer: uint32(len(w.events)), Gateway: gateway, Sent: sent, Received: received, Status: http.StatusOK}
	return add(w, &record.Playlist{Request: request, Blocking: true, Count: uint32(len(entries)), Changes: entries})
}

func (w *world) fetch(gateway uint16, sent record.Time, status uint16) *record.Fetch {
	request := record.Request{Gateway: gateway, Sent: sent, Received: sent + ms, Status: status}
	return add(w, &record.Fetch{Request: request, Listed: w.entry.Hash, Got: w.entry.Hash})
}

func (w *world) fault(do, node string, began, ended record.Time) *record.Fault {
	return add(w, &record.Fault{Node: node, Do: do, Began: began, Ended: ended})
}

func (w *world) failPush(sent, received record.Time) {
	add(w, &record.PushAttempt{Path: push.PathSegment, Sent: sent, Received: received})
}

func (w *world) silence(from, to record.Time) {
	add(w, &record.PushAttempt{Path: push.PathSegment, Sent: from, Received: to, Silent: true})
}

// catch has the referee find the worker "other" wrong at 0.82 s.
func (w *world) catch() {
	_, wrong := w.work(other, 200*ms, proof.Hash{9})
	wrong.Quality, wrong.At = record.Wrong, 410*ms
	task, _ := w.work(referee, 420*ms, w.right)
	task.Claims = []record.Claim{{Worker: w.run.Workers[other].Key, Output: wrong.Output}}
	add(w, &record.Finding{Referee: referee, Cheat: w.run.Workers[other].Key, At: 820 * ms})
}

// hedge has the worker "other" run the first job too, from 0.3 to 0.42 s.
func (w *world) hedge() (*record.Task, *record.Reply) {
	task, reply := w.work(other, 300*ms, w.right)
	reply.At = 420 * ms
	return task, reply
}

func (w *world) cancel(task *record.Task, at record.Time) {
	add(w, &record.Cancel{TaskKey: task.TaskKey, At: at})
}

// abandon has a worker take the first job and acknowledge its cancel.
func (w *world) abandon(worker uint32, at, cancelled record.Time) *record.Task {
	task, reply := w.work(worker, at, w.right)
	w.drop(reply)
	w.cancel(task, cancelled)
	add(w, &record.Acknowledgement{TaskKey: task.TaskKey, At: cancelled})
	return task
}

func (w *world) disconnect(worker uint32, at record.Time) {
	add(w, &record.Disconnect{Worker: worker, At: at})
}

// sever has a brief cut end a worker's link to the first gateway.
func (w *world) sever(worker uint32, at record.Time) {
	w.cut(at-ms, at, w.run.Workers[worker].Name, "gateway-1")
	w.disconnect(worker, at)
}

// voidLast voids the ticket of the latest attempt.
func (w *world) voidLast() {
	b := w.ledger.Books[len(w.ledger.Books)-1]
	b.Voids, b.VoidTotal = []*tombolav1.Slice{{Size: 1}}, 1
}

func (w *world) cut(began, ended record.Time, node string, others ...string) *record.Cut {
	if w.run.Cuts == nil {
		w.run.Cuts = make([]record.Cut, 0, 8) // So that those returned stay in place.
	}
	w.run.Cuts = append(w.run.Cuts, record.Cut{Nodes: []string{node}, Others: others, Began: began, Ended: ended})
	return &w.run.Cuts[len(w.run.Cuts)-1]
}

// feed gives the worker "other" a task of a second segment, which is then a gap.
func (w *world) feed(t *testing.T, sent, read record.Time) *record.Task {
	t.Helper()
	w.leaveOpen(t, sent, read)
	return w.events[len(w.events)-1].(*record.Task)
}

// falsify makes the listed output a wrong one.
func (w *world) falsify() {
	w.reply.Quality, w.reply.Output, w.entry.Hash = record.Wrong, proof.Hash{9}, proof.Hash{9}
}

// leaveUnpaid takes the win back.
func (w *world) leaveUnpaid(state tombolav1.Book_State) {
	w.drop(w.win)
	w.book.State, w.book.Payment = state, nil
}

// write has each segment and each task come whole, unless the test has streamed it.
func (w *world) write(writer *record.Writer, event record.Event) {
	if e, ok := event.(*record.Segment); ok && !w.streamed[e] {
		e.Began = e.Sent
	}
	writer.Write(event)
	if e, ok := event.(*record.Task); ok && !w.streamed[e] {
		trailer := &record.Trailer{TaskKey: e.TaskKey, At: e.At, DurationMs: 2000, FrameRate: 30_000}
		for _, other := range w.events {
			if segment, ok := other.(*record.Segment); ok && segment.Source.Position == e.Position {
				trailer.Source = segment.Source.Hash
			}
		}
		writer.Write(trailer)
	}
}

// audit first brings the ledger's totals into line with its books, unless the test has set them.
func (w *world) audit(t *testing.T) *Result {
	t.Helper()
	if w.ledger.Accounts == nil {
		defer func() { w.ledger.Accounts = nil }()
		account := &tombolav1.Account{Name: "acme", Funded: deposit, Paid: w.book.Payment.GetAmount()}
		for _, b := range w.ledger.Books {
			if b.State == tombolav1.Book_STATE_ESCROWED {
				account.Escrow += b.Prize
			}
		}
		account.Deposit = deposit - account.Paid - account.Escrow
		w.ledger.Accounts, w.ledger.Operators = []*tombolav1.Account{account}, []*tombolav1.Operator{{Balance: account.Paid}}
	}
	dir := t.TempDir()
	require.NoError(t, w.run.Save(dir))
	writer, err := record.Create(dir, "test")
	require.NoError(t, err)
	for _, e := range w.events {
		w.write(writer, e)
	}
	require.NoError(t, writer.Close())
	result, err := Run(dir)
	require.NoError(t, err)
	return result
}
