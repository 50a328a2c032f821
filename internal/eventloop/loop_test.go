package eventloop

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dorellpay/onelog/internal/network"
)

const recordSize = 1000

// echoHandler returns whole records, and pauses while its peer does not read.
type echoHandler struct {
	socket *Socket
	// maxInputSize is read after closed has a value.
	maxInputSize int
	closed       chan error
}

var errBadRecord = errors.New("bad record")

func (h *echoHandler) HandleInput(input []byte) (int, error) {
	h.maxInputSize = max(h.maxInputSize, len(input))
	if h.socket.GetUnsentSize() > 0 {
		h.socket.SetPaused(true)
		return 0, nil
	}
	if string(input) == "bad" {
		return 0, errBadRecord
	}
	size := len(input) / recordSize * recordSize
	h.socket.Write(input[:size])
	return size, nil
}

func (h *echoHandler) HandleNotification() {
	if h.socket.GetUnsentSize() == 0 {
		h.socket.SetPaused(false)
	}
}

func (h *echoHandler) HandleClose(cause error) { h.closed <- cause }

// opaqueConnection hides the socket below it, which selects the goroutine driver.
type opaqueConnection struct{ net.Conn }

type fixture struct {
	client, server net.Conn
	handler        *echoHandler
	stopLoop       func()
}

func secureConnections(t *testing.T, client, server net.Conn) (net.Conn, net.Conn) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"node"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	securedClient := tls.Client(client, &tls.Config{RootCAs: roots, ServerName: "node"})
	securedServer := tls.Server(server, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: private}}})
	result := make(chan error, 1)
	go func() { result <- securedClient.Handshake() }()
	require.NoError(t, errors.Join(securedServer.Handshake(), <-result))
	return securedClient, securedServer
}

// runWithEachDriver calls prepare before the server's connection is attached.
func runWithEachDriver(t *testing.T, prepare, test func(*testing.T, *fixture)) {
	for _, name := range []string{"epoll", "epoll with TLS", "goroutines"} {
		t.Run(name, func(t *testing.T) {
			listener, err := network.Limited{Network: network.TCP{}, ConnectionCount: 1}.Listen(t.Context(), "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			f := new(fixture)
			f.client, err = net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer f.client.Close()
			f.server, err = listener.Accept()
			require.NoError(t, err)
			top := f.server
			switch name {
			case "epoll with TLS":
				f.client, top = secureConnections(t, f.client, f.server)
			case "goroutines":
				top = opaqueConnection{top}
			}
			if prepare != nil {
				prepare(t, &fixture{client: f.client, server: top})
			}
			loop := New()
			socket, err := loop.Attach(top)
			require.NoError(t, err)
			require.Equal(t, name != "goroutines" && runtime.GOOS == "linux", loop.poller.Load() != nil)
			f.handler = &echoHandler{socket: socket, closed: make(chan error, 1)}
			f.stopLoop = loop.Start()
			defer f.stopLoop()
			socket.Start(f.handler)
			test(t, f)
		})
	}
}

func TestSocket_EchoesMoreThanTheKernelBuffersAndBoundsItsInput(t *testing.T) {
	runWithEachDriver(t, nil, func(t *testing.T, f *fixture) {
		expected := make([]byte, 40_000*recordSize)
		_, _ = rand.Read(expected)
		go func() { _, _ = f.client.Write(expected) }()
		for f.handler.socket.GetUnsentSize() == 0 {
			time.Sleep(time.Millisecond)
		}
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(f.client, actual)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		require.NoError(t, f.client.Close())
		require.ErrorIs(t, <-f.handler.closed, io.EOF)
		require.LessOrEqual(t, f.handler.maxInputSize, 3*ReadSize)
	})
}

// The client reads only afterwards in the second case, so the writers also meet a full socket.
func TestSocket_SendsEachOfConcurrentWritesWholeAndInOrder(t *testing.T) {
	const writerCount, recordCount = 4, 2000
	for _, readsLate := range []bool{false, true} {
		runWithEachDriver(t, nil, func(t *testing.T, f *fixture) {
			var writers sync.WaitGroup
			for writer := range byte(writerCount) {
				writers.Go(func() {
					for number := range recordCount {
						f.handler.socket.Write(bytes.Repeat([]byte{writer, byte(number)}, recordSize/2))
					}
				})
			}
			if readsLate {
				writers.Wait()
			}
			var nextNumbers [writerCount]byte
			record := make([]byte, recordSize)
			for range writerCount * recordCount {
				_, err := io.ReadFull(f.client, record)
				require.NoError(t, err)
				require.Equal(t, bytes.Repeat([]byte{record[0], nextNumbers[record[0]]}, recordSize/2), record)
				nextNumbers[record[0]]++
			}
			writers.Wait()
		})
	}
}

// TLS has then read the rest from the descriptor, so no event announces it.
func TestSocket_DeliversInputThatWasBufferedBeforeAttach(t *testing.T) {
	runWithEachDriver(t, func(t *testing.T, f *fixture) {
		_, err := f.client.Write(make([]byte, 1+recordSize))
		require.NoError(t, err)
		_, err = f.server.Read(make([]byte, 1))
		require.NoError(t, err)
	}, func(t *testing.T, f *fixture) {
		_, err := io.ReadFull(f.client, make([]byte, recordSize))
		require.NoError(t, err)
	})
}

func TestSocket_ClosesOnceForEachCause(t *testing.T) {
	for name, trigger := range map[string]func(*fixture) error{
		"handler error":         func(f *fixture) error { _, _ = f.client.Write([]byte("bad")); return errBadRecord },
		"close of the socket":   func(f *fixture) error { f.handler.socket.Close(); return net.ErrClosed },
		"close below the stack": func(f *fixture) error { _ = f.server.Close(); return net.ErrClosed },
		"close of the loop":     func(f *fixture) error { f.stopLoop(); return net.ErrClosed },
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachDriver(t, nil, func(t *testing.T, f *fixture) {
				expected := trigger(f)
				require.ErrorIs(t, <-f.handler.closed, expected)
				_, err := f.client.Read(make([]byte, 1))
				require.Error(t, err)
				f.handler.socket.Write([]byte("discarded"))
				f.stopLoop()
				require.Empty(t, f.handler.closed)
			})
		})
	}
}

func TestWake_IsNeverLost(t *testing.T) {
	loop := New()
	defer loop.Close()
	requests, answers := make(chan struct{}, 1), make(chan struct{})
	const roundCount = 20_000
	go func() {
		for range roundCount {
			requests <- struct{}{}
			loop.Wake()
			<-answers
		}
	}()
	for count := 0; count < roundCount; {
		if loop.Poll(time.Hour); len(requests) > 0 {
			answers <- <-requests
			count++
		}
	}
	require.Empty(t, requests)
}
