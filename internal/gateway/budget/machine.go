package budget

import "github.com/KimMachineGun/automemlimit/memlimit"

// MachineMB returns the machine's memory, or the limit of the process's cgroup if that is less.
func MachineMB() (int, error) {
	bytes, err := memlimit.FromSystem()
	if err != nil {
		return 0, err
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		bytes = min(bytes, limit)
	}
	return int(bytes >> 20), nil
}
