package engine

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"strings"
)

// A commandLine collects one process's filters and outputs. Outputs whose filters begin alike share them.
type commandLine struct {
	root    node
	outputs []string
}

// A node is a filter, and all that takes pictures from it.
type node struct {
	filter   string
	children []*node
	outputs  []string
}

// output adds one that gets the input's pictures through those filters.
func (c *commandLine) output(filters []string, flags string) {
	at := &c.root
	for _, filter := range filters {
		i := slices.IndexFunc(at.children, func(n *node) bool { return n.filter == filter })
		if i < 0 {
			i, at.children = len(at.children), append(at.children, &node{filter: filter})
		}
		at = at.children[i]
	}
	label := fmt.Sprint("out", len(c.outputs))
	at.outputs = append(at.outputs, label)
	c.outputs = append(c.outputs, fmt.Sprintf(outputFlags, label, flags, firstOutputFD+len(c.outputs)))
}

// chains returns the filters from this node on. It takes its pictures at the label from, and its own labels begin with name.
func (n *node) chains(from, name string) []string {
	labels, rest := slices.Clone(n.outputs), []string(nil)
	for i, child := range n.children {
		label := fmt.Sprint(name, "_", i)
		labels, rest = append(labels, label), append(rest, child.chains(label, label)...)
	}
	// A split passes on one picture at a time, so none is put where it is not needed.
	filters := cmp.Or(n.filter, "null")
	if len(labels) > 1 {
		filters += fmt.Sprint(",split=", len(labels))
	}
	return append([]string{fmt.Sprintf("[%s]%s[%s]", from, filters, strings.Join(labels, "]["))}, rest...)
}

func (c *commandLine) args(input string) []string {
	graph := strings.Join(c.root.chains("0:v", "node"), ";")
	return strings.Fields(strings.Join([]string{processorFlags(), commonFlags, input, "-filter_complex", graph, strings.Join(c.outputs, " ")}, " "))
}

// processorFlags change no byte. The scaler's gathers take twice as long as its SSSE3 on Zen 5.
func processorFlags() string {
	if runtime.GOARCH == "amd64" {
		return "-cpuflags +slowgather"
	}
	return ""
}
