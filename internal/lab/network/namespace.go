// Package network cuts and shapes the traffic between the processes of a run, packet by packet.
//
// They all share the loopback of a network namespace of the run's own. Each node runs in a group
// of its own, which marks the connections that it opens. Those that it accepts are known by their port.
package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// Isolated reports whether this process has a network namespace with nothing in it but a loopback
// that is still down. Only there does the lab filter packets.
func Isolated() bool {
	interfaces, err := net.Interfaces()
	for _, i := range interfaces {
		if i.Flags&net.FlagUp != 0 {
			return false
		}
	}
	return err == nil
}

// Isolate runs this program again, with the same arguments, in a new network namespace.
func Isolate(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if os.Geteuid() != 0 {
		return errors.New("this scenario cuts or shapes links, which needs root for a network namespace of the lab's own")
	}
	cmd := exec.CommandContext(ctx, "unshare", append([]string{"--net", "--", self}, os.Args[1:]...)...)
	if cmd.Err != nil {
		return cmd.Err
	}
	return syscall.Exec(cmd.Path, cmd.Args, os.Environ())
}

// sysctl sets one of the namespace's own settings, named by its path below /proc/sys/net.
func sysctl(name, value string) error {
	return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0o644)
}

func nft(ctx context.Context, rules string) error { return command(ctx, rules, "nft", "-f", "-") }

func command(ctx context.Context, input, name string, args ...string) error {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stdin = strings.NewReader(input + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s (the lab's links need the packages iproute2, nftables and iptables): %w: %s", name, err, output)
	}
	return nil
}
