// Package hugepages moves a process's memory into pages of 2 MiB, on Linux.
//
// Each message touches a little of a heap far larger than the processor's table of pages, and in a virtual machine
// each miss there is expensive. See journal/decisions/gateways/huge-pages.md.
package hugepages
