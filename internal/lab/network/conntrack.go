package network

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
)

// This file looks after the kernel's table of connections, which holds their marks. Its size is the machine's setting, usually 262,144.

// tuneConntrack sets only what belongs to this namespace.
func tuneConntrack() {
	err := errors.Join(
		// The tracker sees packets that are then dropped. It must not disown a connection over a
		// reset or a window that only one end knows of, or the connection's packets would pass unmarked.
		sysctl("netfilter/nf_conntrack_tcp_be_liberal", "1"),
		// That outlasts an end's pings. Any longer, and readers who dial thousands of times a second fill the table.
		sysctl("netfilter/nf_conntrack_tcp_timeout_close", "15"),
		sysctl("netfilter/nf_conntrack_tcp_timeout_time_wait", "2"),
	)
	if err != nil {
		slog.Warn("some packets of a connection that was reset may cross a cut; make /proc/sys writable to stop that", "error", err)
	}
}

// Overflows counts the packets that were dropped, and the connections that were forgotten, since the table was full.
func (*Network) Overflows() (int, error) {
	stats, err := os.ReadFile("/proc/self/net/stat/nf_conntrack")
	if err != nil {
		return 0, err
	}
	return parseOverflows(string(stats))
}

// parseOverflows reads a line of names, and then one of hexadecimal counts for each core.
func parseOverflows(stats string) (total int, _ error) {
	// A packet that loses a race for its entry counts as a drop too, and is sent again.
	signs := map[string]int{"drop": 1, "early_drop": 1, "insert_failed": -1}
	head, rows, _ := strings.Cut(stats, "\n")
	names := strings.Fields(head)
	for i, field := range strings.Fields(rows) {
		count, err := strconv.ParseUint(field, 16, 32)
		if err != nil {
			return 0, fmt.Errorf("the counts of nf_conntrack: %w", err)
		}
		total += signs[names[i%len(names)]] * int(count)
	}
	return max(total, 0), nil
}
