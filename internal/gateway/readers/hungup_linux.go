package readers

import "golang.org/x/sys/unix"

// pollHungUp shows that the peer has closed, though what it sent is still unread.
const pollHungUp = unix.POLLRDHUP
