package raft

// Recovering reports whether the node has yet to hear from its peers what its disk may have lost. Until then it has no vote.
func (n *Node) Recovering() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.core.Recovered()
}
