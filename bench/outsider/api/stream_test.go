package api

import (
	"context"
	"crypto/rand"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// pausable is a listener whose connections read nothing between two events, like those of a paused process.
type pausable struct {
	net.Listener
	paused, resumed chan struct{}
}

type pausableConn struct {
	net.Conn
	of pausable
}

func (p pausable) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	return pausableConn{conn, p}, err
}

func (c pausableConn) Read(b []byte) (int, error) {
	select {
	case <-c.of.paused:
		<-c.of.resumed
	default:
	}
	return c.Conn.Read(b)
}

// endless is a body that calls its timer's function once it is no longer read.
type endless struct{ stuck *time.Timer }

func (e endless) Read(b []byte) (int, error) {
	e.stuck.Reset(200 * time.Millisecond)
	return rand.Read(b)
}

func TestACancelledStreamEndsThoughItsWriteIsStuckAtAPausedNode(t *testing.T) {
	node := httptest.NewUnstartedServer(nil)
	listener := pausable{node.Listener, make(chan struct{}), make(chan struct{})}
	node.Listener, node.EnableHTTP2 = listener, true
	// The socket fills before the window does.
	node.Config.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerConnection: 1 << 30, MaxReceiveBufferPerStream: 1 << 30}
	node.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		close(listener.paused)
		w.(http.Flusher).Flush()
		<-listener.resumed
	})
	node.StartTLS()
	defer node.Close()
	defer close(listener.resumed)

	ctx, cancel := context.WithCancel(t.Context())
	endpoint := Endpoint{URL: node.URL, Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw})}
	ended := make(chan error, 1)
	go func() {
		ended <- endpoint.Stream(ctx, SubmitBatches, endless{time.AfterFunc(time.Minute, cancel)}, func(Message) {})
	}()
	select {
	case <-ended:
		if ctx.Err() == nil {
			t.Error("the stream ended before it was stuck")
		}
	case <-time.After(time.Minute):
		t.Error("the stream outlived its context")
	}
}
