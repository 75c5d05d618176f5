package localcluster

import "syscall"

// newProcessAttributes puts a node in its own process group, so that the
// launcher decides the order of shutdown, and ends it when the launcher dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
