package handover

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
)

const supported = true

// checkUser refuses another user's process. An abstract socket has no permissions.
func checkUser(conn *net.UnixConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var peer *syscall.Ucred
	var refusal error
	err = raw.Control(func(fd uintptr) {
		peer, refusal = syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	})
	if err := errors.Join(err, refusal); err != nil {
		return err
	}
	if int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("process %d runs as user %d, and this one as user %d", peer.Pid, peer.Uid, os.Geteuid())
	}
	return nil
}
