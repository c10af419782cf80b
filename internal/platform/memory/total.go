package memory

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
)

// GetTotalBytes returns the memory of the machine or, if that is less, of this process's control group. It is 0 if unknown.
func GetTotalBytes() uint64 {
	total, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		return min(total, limit)
	}
	return total
}
