// Package rendezvous gives each key its own order of some nodes. All who know the same nodes
// agree on it, and a node that comes or goes leaves the order of the others as it was.
package rendezvous

import (
	"cmp"
	"hash/fnv"
	"slices"
)

// A Node is the hash of a node's name.
type Node uint64

// NodeOf returns the hash of a name.
func NodeOf(name string) Node { return Node(mix(hash(name))) }

// Sort puts nodes in a key's order.
func Sort[T any](nodes []T, key string, node func(T) Node) {
	seed := hash(key)
	slices.SortFunc(nodes, func(a, b T) int { return cmp.Compare(mix(uint64(node(a))^seed), mix(uint64(node(b))^seed)) })
}

func hash(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}

// mix is SplitMix64's finaliser. FNV alone ranks similar names alike.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
