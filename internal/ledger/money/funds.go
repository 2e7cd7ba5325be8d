package money

import (
	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// The funds have all the money: balances, books and their draws, the network's fund, and operators with their workers' bonds.
// They know of no channel.
type funds struct {
	*common
	// accounts is the catalog's map. The funds change only the balances in it.
	accounts   map[string]*account
	membership *membership

	funded, burnt uint64
	fund          fund
	// seeds ends with the seed of round. Its bytes are never overwritten, so replies can share them.
	seeds []byte
	// sealed holds the seeds of rounds to come that are fixed already. No read may show or depend on them.
	sealed map[uint64]ticket.Seed

	operators map[string]*operator
	workers   map[proof.Key]*worker
	// active is how many workers were so at the last round, by cell. Only reads may depend on it.
	active map[uint32]int

	books map[ticket.BookID]*book
	// due files each book under the next round in which something happens to it.
	due map[uint64][]*book

	unlocks     []*moneyv1.Unlock
	convictions []*pb.Conviction
	// payouts has the withdrawals that have unlocked, oldest first.
	payouts []*pb.Payout
	// unannounced has those whose events the webhook has not taken. payoutsPosted is the round in which a gateway last tried one.
	unannounced   []*pb.Payout
	payoutsPosted uint64
	// held lists the convictions whose bonds are held. All holds are equally long, so the first ends first.
	held     []*pb.Conviction
	convicts map[string]*moneyv1.Convict
	// standbys has each cell's from its first exchange.
	standbys map[uint32]*moneyv1.Standby
	// debtors points to each debt, by its record's scope.
	debtors map[string]*uint64
}

func newFunds(c *common, accounts map[string]*account, membership *membership) *funds {
	return &funds{
		common: c, accounts: accounts, membership: membership,
		fund:      newFund(),
		sealed:    map[uint64]ticket.Seed{},
		operators: map[string]*operator{},
		workers:   map[proof.Key]*worker{},
		books:     map[ticket.BookID]*book{},
		due:       map[uint64][]*book{},
		convicts:  map[string]*moneyv1.Convict{},
		standbys:  map[uint32]*moneyv1.Standby{},
		debtors:   map[string]*uint64{},
	}
}
