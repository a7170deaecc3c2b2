// Package auth names the roles that the processes of a cluster prove to each other.
package auth

// A Role is what a credential proves about its holder.
type Role string

// The roles of a cluster.
const (
	Catalog Role = "catalog"
	Ingest  Role = "ingest"
	Node    Role = "node"
	Admin   Role = "admin"
)
