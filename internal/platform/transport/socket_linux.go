package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// messageHeader is the kernel's struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// messageVector holds the arguments of sendmmsg or recvmmsg. golang.org/x/net/ipv4 has the same
// calls, but allocates an address for each datagram.
type messageVector struct {
	headers [BatchSize]messageHeader
	buffers [BatchSize]unix.Iovec
	// addresses are large enough for either family. Both keep the port at the same offset.
	addresses [BatchSize]unix.RawSockaddrInet6
}

func (v *messageVector) setBuffer(index int, data []byte) {
	v.buffers[index].Base = unsafe.SliceData(data)
	v.buffers[index].SetLen(len(data))
	v.headers[index].Msghdr = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&v.addresses[index])), Namelen: unix.SizeofSockaddrInet6, Iov: &v.buffers[index], Iovlen: 1,
	}
}

func (v *messageVector) getIPv4Address(index int) *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&v.addresses[index]))
}

func (v *messageVector) getPortBytes(index int) []byte {
	return (*[2]byte)(unsafe.Pointer(&v.addresses[index].Port))[:]
}

func (v *messageVector) setAddress(index int, address netip.AddrPort) {
	if ip := address.Addr(); ip.Is4() {
		*v.getIPv4Address(index) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip.As4()}
	} else {
		v.addresses[index] = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: ip.As16()}
	}
	binary.BigEndian.PutUint16(v.getPortBytes(index), address.Port())
}

func (v *messageVector) getAddress(index int) netip.AddrPort {
	ip := netip.AddrFrom16(v.addresses[index].Addr)
	if v.addresses[index].Family == unix.AF_INET {
		ip = netip.AddrFrom4(v.getIPv4Address(index).Addr)
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(v.getPortBytes(index)))
}

// transferRange calls sendmmsg or recvmmsg for headers[start:end] and returns the number of
// datagrams transferred. The call cannot block, so it bypasses the scheduler.
func (v *messageVector) transferRange(trap, descriptor uintptr, start, end int) (int, syscall.Errno) {
	for {
		count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&v.headers[start])), uintptr(end-start), unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(count), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// packetSocket is the PacketSocket that takes one system call for each batch.
//
// Go's poller wakes a thread for each datagram even while no goroutine waits for one, which would
// defeat the interval of ReceiveBatches, and each Go timer also wakes the runtime's monitor thread. The poller
// therefore watches only a private epoll instance. That watches a timerfd and, except during a
// pause, the socket. See journal/cpu.md.
type packetSocket struct {
	socket, poller, timer          *os.File
	rawSocket, rawPoller, rawTimer syscall.RawConn
	descriptor                     int

	// waitMutex guards the fields of the current or next wait.
	waitMutex sync.Mutex
	// deadline is the earliest WakeBy since the last read, or zero.
	deadline time.Time
	// isWatching says that a wait is under way which a datagram or deadline ends.
	isWatching bool
	timerDelay time.Duration

	// These belong to the receiving goroutine.
	pause         time.Duration
	isWaiting     bool
	watchedEvents uint32

	// These belong to the sending goroutine.
	outgoing                 messageVector
	outgoingCount, sentCount int

	// Method values are bound once, to avoid an allocation for each batch.
	flushFunction, modifyFunction, armFunction func(descriptor uintptr)
	waitFunction                               func(descriptor uintptr) bool
}

// newPacketSocket takes ownership of connection.
func newPacketSocket(connection *net.UDPConn) (*packetSocket, error) {
	defer func() { _ = connection.Close() }()
	s := &packetSocket{}
	s.flushFunction, s.modifyFunction, s.armFunction, s.waitFunction = s.flushOutgoing, s.modifyWatch, s.armTimer, s.beginWait
	var adoptErr error
	controlErr := getRawConnection(connection).Control(func(descriptor uintptr) { adoptErr = s.adoptDescriptor(descriptor) })
	if err := errors.Join(controlErr, adoptErr); err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("set up polling of the peer socket: %w", err)
	}
	s.rawSocket, s.rawPoller, s.rawTimer = getRawConnection(s.socket), getRawConnection(s.poller), getRawConnection(s.timer)
	return s, nil
}

func getRawConnection(open syscall.Conn) syscall.RawConn {
	raw, _ := open.SyscallConn() // It fails only for a nil file or socket.
	return raw
}

// adoptDescriptor sets s.socket to a duplicate of original, s.timer and s.poller. os.NewFile
// registers only non-blocking descriptors with Go's poller; transferRange does not block on either kind.
func (s *packetSocket) adoptDescriptor(original uintptr) error {
	socket, err := unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	blockingErr := unix.SetNonblock(socket, false)
	s.socket, s.descriptor = os.NewFile(uintptr(socket), "peer socket"), socket
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return err
	}
	s.timer = os.NewFile(uintptr(timer), "peer socket timer")
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = errors.Join(blockingErr, unix.SetNonblock(poller, true), unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN}))
	s.poller = os.NewFile(uintptr(poller), "peer socket poller")
	return err
}

func (s *packetSocket) Close() error {
	return errors.Join(s.poller.Close(), s.socket.Close(), s.timer.Close())
}

func (s *packetSocket) SendBatch(batch []Packet) (sentCount int) {
	for index, outgoing := range batch {
		s.outgoing.setBuffer(index, outgoing.Data)
		s.outgoing.setAddress(index, outgoing.Address)
	}
	s.outgoingCount, s.sentCount = len(batch), 0
	_ = s.rawSocket.Control(s.flushFunction) // A closed socket sends nothing.
	return s.sentCount
}

func (s *packetSocket) flushOutgoing(descriptor uintptr) {
	for start := 0; start < s.outgoingCount; {
		// The error is that of one datagram, such as a full buffer or a missing route. The caller counts the skipped ones.
		count, _ := s.outgoing.transferRange(unix.SYS_SENDMMSG, descriptor, start, s.outgoingCount)
		s.sentCount += count
		start += max(count, 1)
	}
}

func (s *packetSocket) ReceiveBatches(bufferSize int, interval time.Duration, handleBatch BatchHandler) error {
	batch, incoming := NewBatch(bufferSize), &messageVector{}
	for index := range batch {
		incoming.setBuffer(index, batch[index].Data)
	}
	var count int
	var errno syscall.Errno
	readSocket := func(descriptor uintptr) {
		count, errno = incoming.transferRange(unix.SYS_RECVMMSG, descriptor, 0, BatchSize)
	}
	for {
		if err := s.rawSocket.Control(readSocket); err != nil {
			return err
		} else if errno != 0 && errno != unix.EAGAIN && errno != unix.ENOMEM && errno != unix.ENOBUFS { // A node must not stay deaf.
			return os.NewSyscallError("recvmmsg", errno)
		}
		for index := range count {
			batch[index] = Packet{incoming.getAddress(index), batch[index].Data[:incoming.headers[index].length]}
		}
		handleBatch(batch[:count], s.pause/2)
		if count == BatchSize {
			continue
		}
		if s.pause = 0; count > 0 || s.hasDeadlineWithin(interval) {
			s.pause = interval
		}
		if err := s.rawPoller.Read(s.waitFunction); err != nil {
			return err
		}
	}
}

func (s *packetSocket) WakeBy(deadline time.Time) {
	s.waitMutex.Lock()
	defer s.waitMutex.Unlock()
	if s.deadline.IsZero() || deadline.Before(s.deadline) {
		if s.deadline = deadline; s.isWatching {
			s.setTimer(max(time.Until(deadline), 1))
		}
	}
}

func (s *packetSocket) hasDeadlineWithin(duration time.Duration) bool {
	s.waitMutex.Lock()
	defer s.waitMutex.Unlock()
	return !s.deadline.IsZero() && time.Until(s.deadline) < duration
}

// beginWait is called by RawConn.Read before the wait and after it. Read forgets earlier readiness
// before the first call, so the timer and the watch must start inside that call.
func (s *packetSocket) beginWait(uintptr) (isDone bool) {
	s.waitMutex.Lock()
	defer s.waitMutex.Unlock()
	isDone, s.isWaiting = s.isWaiting, !s.isWaiting
	s.isWatching = !isDone && s.pause == 0
	switch {
	case isDone:
		s.deadline = time.Time{}
	case s.pause > 0 || s.deadline.IsZero():
		s.setTimer(s.pause)
	default:
		s.setTimer(max(time.Until(s.deadline), 1))
	}
	events := uint32(0)
	if s.isWatching {
		events = unix.EPOLLIN
	}
	if events != s.watchedEvents {
		s.watchedEvents = events
		_ = s.rawPoller.Control(s.modifyFunction) // It fails only after Close, which also ends the wait.
	}
	return isDone
}

// setTimer replaces the timer's expiry, and clears an earlier one. A delay of 0 disarms it.
func (s *packetSocket) setTimer(delay time.Duration) {
	s.timerDelay = delay
	_ = s.rawTimer.Control(s.armFunction) // It fails only after Close.
}

func (s *packetSocket) armTimer(timer uintptr) {
	_ = unix.TimerfdSettime(int(timer), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(s.timerDelay.Nanoseconds())}, nil)
}

// modifyWatch adds or removes the socket. EPOLL_CTL_MOD would not do: it wakes nobody for a datagram
// that is already queued if the socket is still on the instance's ready list from an earlier one.
func (s *packetSocket) modifyWatch(poller uintptr) {
	operation := unix.EPOLL_CTL_ADD
	if s.watchedEvents == 0 {
		operation = unix.EPOLL_CTL_DEL
	}
	if unix.EpollCtl(int(poller), operation, s.descriptor, &unix.EpollEvent{Events: s.watchedEvents}) != nil && s.isWatching {
		s.setTimer(time.Millisecond) // Adding needs kernel memory (ENOMEM, ENOSPC), so the socket is polled instead.
	}
}

func (s tcpStream) SetAcknowledgementTimeout(timeout time.Duration) error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

// WriteAvailable bypasses the scheduler, like transferRange.
func (s tcpStream) WriteAvailable(data []byte) (length int) {
	_ = getRawConnection(s).Control(func(descriptor uintptr) { // A closed connection takes nothing.
		const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
		if count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0); errno == 0 {
			length = int(count)
		}
	})
	return length
}
