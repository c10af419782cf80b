package audit

import "rowena.example/snownet/internal/operator/cluster"

// ReadHeadTask is the task that an agent must have for the audit to read stopped nodes.
var ReadHeadTask = cluster.ReadHeadTask
