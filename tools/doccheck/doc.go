// Package doccheck tests that the documents keep up with the tree.
package doccheck
