package payments

// Unspent returns, for each account, the part of its escrow here that no ticket has claimed. That can be spent yet, or goes back to the deposit.
func (p *Payer) Unspent() map[string]uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	unspent := map[string]uint64{}
	for _, b := range p.books {
		if b.Draw <= p.round || b.fromReserve {
			continue
		}
		unspent[b.account] += uint64(b.Prize - b.issued)
		for _, void := range b.voided {
			unspent[b.account] += uint64(void)
		}
	}
	return unspent
}
