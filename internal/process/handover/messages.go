package handover

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"time"
)

// Processes of different releases exchange these messages, so they must not change.

const maxSockets = 16

func say(conn net.Conn, word string) error {
	_, err := conn.Write([]byte(word))
	return err
}

// expect returns what follows the word.
func expect(conn net.Conn, word string) (string, error) {
	message := make([]byte, 4<<10)
	n, err := conn.Read(message)
	if errors.Is(err, io.EOF) {
		// Linux looks for a message, and then for the end. So it reports the end ahead of a last message that came in between.
		n, err = conn.Read(message)
	}
	if err != nil {
		return "", err
	}
	rest, found := strings.CutPrefix(string(message[:n]), word)
	if !found {
		return "", fmt.Errorf("it did not say %q", word)
	}
	return rest, nil
}

func exchange(conn net.Conn, word, answer string) (string, error) {
	if err := say(conn, word); err != nil {
		return "", err
	}
	return expect(conn, answer)
}

// sendSockets sends their addresses as JSON, with their descriptors in the same order. Nobody may close them meanwhile.
func sendSockets(conn *net.UnixConn, sockets map[string]net.Listener) error {
	if err := checkUser(conn); err != nil {
		return err
	}
	var addresses []string
	var descriptors []int
	for address, socket := range sockets {
		raw, err := socket.(syscall.Conn).SyscallConn()
		if err != nil {
			return err
		}
		if err := raw.Control(func(fd uintptr) { descriptors = append(descriptors, int(fd)) }); err != nil {
			return err
		}
		addresses = append(addresses, address)
	}
	text, err := json.Marshal(addresses)
	if err == nil {
		_, _, err = conn.WriteMsgUnix(text, syscall.UnixRights(descriptors...), nil)
	}
	return err
}

// receiveSockets returns those that it got, even with an error.
func receiveSockets(conn *net.UnixConn) (map[string]net.Listener, error) {
	if err := checkUser(conn); err != nil {
		return nil, err
	}
	_ = conn.SetDeadline(time.Now().Add(answerWithin))
	text, control := make([]byte, 8<<10), make([]byte, syscall.CmsgSpace(4*maxSockets))
	textBytes, controlBytes, _, _, err := conn.ReadMsgUnix(text, control)
	if err != nil {
		return nil, err
	}
	messages, err := syscall.ParseSocketControlMessage(control[:controlBytes])
	if err != nil || len(messages) != 1 {
		return nil, errors.Join(errors.New("it sent no sockets"), err)
	}
	var addresses []string
	descriptors, err := syscall.ParseUnixRights(&messages[0])
	if err := errors.Join(err, json.Unmarshal(text[:textBytes], &addresses)); err != nil || len(addresses) != len(descriptors) {
		return nil, errors.Join(errors.New("its sockets and their addresses do not match"), err)
	}
	sockets := map[string]net.Listener{}
	for i, address := range addresses {
		file := os.NewFile(uintptr(descriptors[i]), address)
		socket, err := net.FileListener(file)
		file.Close()
		if err != nil {
			return sockets, err
		}
		sockets[address] = socket
	}
	return sockets, nil
}
