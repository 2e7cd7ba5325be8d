package cluster

import "path/filepath"

// A Folder holds the files of a cluster. Its configs name files by relative
// paths, so it can be moved, or copied to other hosts.
type Folder string

// NetworkFile is the path of the public network file.
func (f Folder) NetworkFile() string { return f.path("network.json") }

// NetworkKey is the path of the network's secret key.
func (f Folder) NetworkKey() string { return f.path("network.key") }

// AdminKey is the path of the admin's key.
func (f Folder) AdminKey() string { return f.path("admin.key") }

// AccountKey is the path of the key that owns an account.
func (f Folder) AccountKey(name string) string { return f.path("accounts", name+".key") }

// OperatorKey is the path of an operator's key.
func (f Folder) OperatorKey(name string) string { return f.path("operators", name+".key") }

// Tokens is the path of the folder of the HTTP API's tokens.
func (f Folder) Tokens() string { return f.path("tokens") }

func (f Folder) layoutFile() string { return f.path("layout.json") }

func (f Folder) path(parts ...string) string {
	return filepath.Join(string(f), filepath.Join(parts...))
}
