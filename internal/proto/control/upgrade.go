package control

// A Role is what kind of process a Process is. Each is named after the command that starts it.
type Role string

// A spare is a node.
const (
	MemberRole   Role = "catalog"
	WorkerRole   Role = "ingest"
	NodeRole     Role = "node"
	FrontRole    Role = "front"
	ExporterRole Role = "export"
)

// A Process is one server of the cluster. A member's name is its address.
type Process struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
}

// A ProcessVersion says which program a process runs.
type ProcessVersion struct {
	Process
	// Version is the newest cluster version that it knows, or 0 while it does not report.
	Version uint64 `json:"version"`
}

// UpgradeStatus says how far the processes are from the leader's program. The cluster version is Status.Rules.
type UpgradeStatus struct {
	// Target is the newest version that the leader knows.
	Target uint64 `json:"target"`
	// Processes are all that are expected or have reported lately. In the reply to a roll call, each with a Version has reported since the call.
	Processes []ProcessVersion `json:"processes"`
	// Awaited are those of Processes for which the rise to Target waits.
	Awaited []ProcessVersion `json:"awaited,omitempty"`
	// TurnedAway are those that run a program from before the cluster version.
	TurnedAway []ProcessVersion `json:"turned_away,omitempty"`
}
