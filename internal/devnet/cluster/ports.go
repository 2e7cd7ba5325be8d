package cluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Systems hand out ports from 32768 up to outgoing connections, and one of those
// could take the port of a node that is down.
const firstPort, lastPort = 10000, 32767

// place gives ports to the nodes that have none.
func place(nodes []*Node, from int) error {
	var unplaced []*Node
	ports := 0
	for _, n := range nodes {
		if n.Port == 0 {
			unplaced = append(unplaced, n)
			ports += n.Role.Ports()
		}
	}
	if ports > lastPort-firstPort {
		return fmt.Errorf("the nodes need %d ports and there are %d; give them hosts and ports of their own", ports, lastPort-firstPort)
	}
	assign := func(port int) {
		for _, n := range unplaced {
			n.Port = port
			port += n.Role.Ports()
		}
	}
	if from != 0 {
		assign(from)
		return nil
	}
	var err error
	for range 20 {
		assign(firstPort + rand.IntN(lastPort-firstPort-ports+1))
		if err = free(unplaced); err == nil {
			return nil
		}
	}
	return fmt.Errorf("found no %d free ports in a row: %w", ports, err)
}

func free(nodes []*Node) error {
	for _, n := range nodes {
		for port := range n.Role.Ports() {
			listener, err := net.Listen("tcp", n.listen(port))
			if err != nil {
				return err
			}
			listener.Close()
		}
	}
	return nil
}

// FreeAddress returns an address on a PrivateHost, whose port the system will give to nobody else.
func FreeAddress() (string, error) {
	n := &Node{Role: Worker, Host: PrivateHost()}
	err := place([]*Node{n}, 0)
	return n.address(0), err
}

// PrivateHost returns a loopback address that no other cluster is likely to use.
func PrivateHost() string {
	if !wideLoopback {
		return "127.0.0.1"
	}
	octet := func() string { return "." + strconv.Itoa(1+rand.IntN(254)) }
	return "127" + octet() + octet() + octet()
}
