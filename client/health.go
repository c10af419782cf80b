package client

// HealthJoining is the Status.Health of a node that serves clients but is not in the roster yet.
const HealthJoining = "joining"

// IsServing reports whether a node with this health is current and gets its clients' transfers decided.
func IsServing(health string) bool { return health == HealthServing || health == HealthJoining }
