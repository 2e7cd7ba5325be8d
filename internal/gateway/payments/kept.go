package payments

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/durable"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// An earned debt that cannot be paid at once is kept in a file, and the gateway's next run hands that to the ledger.
// From then on only one book can pay it, so two runs cannot both do that. See journal/decisions/payments/kept-debts.md.

// A ledger that refuses debts is asked again after handOverPause.
const handOverPause = 10 * time.Second

// A debtFile is empty, or an encoded v1.LodgeRequest with only debts, after its hash. A damaged id would otherwise be paid as a new debt.
type debtFile struct {
	path    string
	written []byte
	// inherited holds those of earlier runs, until the ledger has them.
	inherited []*v1.EarnedDebt
}

// KeepDebtsIn comes before Run, and takes up what an earlier run left in the file.
func (p *Payer) KeepDebtsIn(path string) {
	var kept v1.LodgeRequest
	data, err := readHashed(path)
	if err = errors.Join(err, proto.Unmarshal(data, &kept)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Error("could not read what an earlier run owed its workers", "file", path, "error", err)
		kept.Debts = nil
	}
	p.file = debtFile{path, data, kept.Debts}
}

func hashed(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	return append(new(proof.Sum(data))[:], data...)
}

func readHashed(path string) ([]byte, error) {
	stored, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data := stored[min(len(stored), len(proof.Hash{})):]
	if !bytes.Equal(stored, hashed(data)) {
		return nil, errors.New("the file is damaged")
	}
	return data, nil
}

// Keep implements scheduler.Payer.
func (p *Payer) Keep(d work.Debt, charge v1.Book_Charge) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.covers[d] == nil {
		p.covers[d] = &cover{Debt: d, id: p.newID()}
	}
	c := p.covers[d]
	if charge == v1.Book_CHARGE_UNSPECIFIED {
		charge = v1.Book_CHARGE_OPEN // As for any job whose gateway dies before its bill.
	}
	if c.kept != nil && c.kept.Order.Charge == charge {
		return
	}
	if len(c.books) > 0 {
		c.id = c.books[0].ID[:]
	}
	order := p.coverOrder(c)
	order.EarnedBy, order.Charge, order.Pledges = c.First.Worker[:], charge, nil
	c.kept = &v1.EarnedDebt{
		Run: p.incarnation[:], Order: order, Report: cmp.Or(c.kept.GetReport(), p.firstUnanswered()),
		VoidingReport: p.voidingReport(&c.First), VoidBook: c.First.Book[:],
	}
	p.keeping.hurry()
}

// noteVoidsQueued frees the kept debts that waited for a report with these voids, since the cell has taken them in its place.
func (p *Payer) noteVoidsQueued(voids []*v1.ReportRequest_Voids) {
	for _, c := range p.covers {
		if c.kept.GetVoidingReport() > 0 && hasVoid(voids, &c.First) {
			c.kept = proto.CloneOf(c.kept) // A request may be sharing it.
			c.kept.VoidingReport = 0
			p.keeping.hurry()
		}
	}
}

// firstUnanswered returns the sequence of the report that is on its way, or else of the next.
func (p *Payer) firstUnanswered() uint64 {
	if p.unanswered != nil {
		return p.reports
	}
	return p.reports + 1
}

// owesFrom returns the report before which all of this run's kept debts are settled, whatever a file may say.
func (p *Payer) owesFrom() uint64 {
	from := p.firstUnanswered()
	for _, d := range p.keptDebts() {
		if bytes.Equal(d.Run, p.incarnation[:]) {
			from = min(from, d.Report)
		}
	}
	return from
}

// keptDebts returns all that the ledger may not have yet.
func (p *Payer) keptDebts() []*v1.EarnedDebt {
	debts := slices.Clone(p.file.inherited)
	for _, c := range p.covers {
		if c.kept != nil && !c.inArrears && !p.stands(&c.First) {
			debts = append(debts, c.kept)
		}
	}
	for _, s := range p.unregistered {
		if s.pays != nil {
			debts = append(debts, s.pays)
		}
	}
	slices.SortFunc(debts, func(a, b *v1.EarnedDebt) int { return bytes.Compare(a.GetOrder().GetId(), b.GetOrder().GetId()) })
	return debts
}

func (p *Payer) writeDebts(context.Context) (err error) {
	data, _ := proto.Marshal(&v1.LodgeRequest{Debts: p.keptDebts()}) // Bytes always encode.
	if p.file.path == "" || bytes.Equal(data, p.file.written) {
		return nil
	}
	if p.unlocked(func() { err = durable.WriteFile(p.file.path, hashed(data), 0o600) }); err == nil {
		p.file.written = data
	}
	return err
}

// handOverInherited takes the lock itself.
func (p *Payer) handOverInherited(ctx context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ctx.Err() == nil {
		err := p.handOver(ctx, p.file.inherited)
		if err == nil {
			p.file.inherited = nil
			return
		}
		slog.Warn("the ledger has yet to take what an earlier run owed its workers", "error", err)
		p.unlocked(func() { pace.Sleep(ctx, handOverPause) })
	}
}

// handOver has the ledger pay debts, unless they are paid.
func (p *Payer) handOver(ctx context.Context, debts []*v1.EarnedDebt) (err error) {
	for some := range slices.Chunk(debts, money.MaxStubs) {
		if p.unlocked(func() { _, err = p.ledger.Lodge(ctx, &v1.LodgeRequest{Run: p.incarnation[:], Debts: some}) }); err != nil {
			break
		}
	}
	return err
}
