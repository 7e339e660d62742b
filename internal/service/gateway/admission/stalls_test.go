package admission

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
)

func openGate(t *testing.T) (_ *Gate, token string) {
	file := filepath.Join(t.TempDir(), "tokens")
	token, added := tokens.Add(file, "caller", tokens.Read, tokens.Pay)
	set, opened := tokens.Open(file)
	if err := errors.Join(added, opened); err != nil {
		t.Fatal(err)
	}
	return NewGate(set, 1000, func(p *api.Problem) *api.Problem { return p }), token
}

// desk is a gate that evicts twice a second, with connections that have no buffers.
type desk struct {
	*Gate
	t     *testing.T
	token string
}

func openDesk(t *testing.T) desk {
	gate, token := openGate(t)
	go func() {
		for t.Context().Err() == nil {
			gate.Evict()
			api.Pause(t.Context(), nil, 500*time.Millisecond)
		}
	}()
	return desk{gate, t, token}
}

// begin serves a request, whose handler has its connection. It returns the caller's end, and the handler's error.
func (d desk) begin(body bool, handle func(r *http.Request, c net.Conn) error) (net.Conn, <-chan error) {
	near, far := net.Pipe()
	d.t.Cleanup(func() { far.Close() })
	c, ended := watch(near), make(chan error, 1)
	d.Note(c, http.StateNew)
	r := httptest.NewRequestWithContext(ConnContext(d.t.Context(), c), http.MethodPost, "/", strings.NewReader("{}"))
	if r.Header.Set("Authorization", "Bearer "+d.token); body {
		r.Body = c
	}
	go d.Serve(httptest.NewRecorder(), r, func(_ http.ResponseWriter, r *http.Request) { ended <- handle(r, c) })
	return far, ended
}

func (d desk) page(lines int) (net.Conn, <-chan error) {
	return d.begin(false, func(r *http.Request, c net.Conn) error {
		if err := AwaitPage(r.Context(), lines); err != nil || lines < LargestPage {
			return err
		}
		_, err := c.Write(make([]byte, 100))
		return err
	})
}

func (d desk) upload(stalls bool, wait time.Duration) (net.Conn, <-chan error) {
	return d.begin(stalls, func(r *http.Request, _ net.Conn) error {
		ctx, cancel := context.WithTimeout(r.Context(), wait)
		defer cancel()
		_, p := Receive(ctx, &call.Upload{Request: r}, func(body io.Reader) (any, *api.Problem) {
			if _, err := io.ReadAll(body); err != nil {
				return nil, api.Problemf(api.BodyTimeout, "%v", err)
			}
			return nil, nil
		})
		if p != nil {
			return p
		}
		return nil
	})
}

func TestAReaderThatHasStoppedGivesWayAndASlowOneDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openDesk(t)
		_, stopped := d.page(LargestPage)
		reader, slow := d.page(LargestPage)
		go func() {
			for range 100 {
				time.Sleep(time.Second)
				_, _ = reader.Read(make([]byte, 1))
			}
		}()
		time.Sleep(time.Minute)
		began := time.Now()
		if _, small := d.page(smallPage); <-small != nil || time.Since(began) > 0 || len(stopped) > 0 {
			t.Errorf("a small page took %v, and %d were ended although nobody needed their room", time.Since(began), len(stopped))
		}
		if _, large := d.page(LargestPage - 1); <-large != nil || time.Since(began) > time.Second || <-stopped == nil {
			t.Errorf("a large page took %v", time.Since(began))
		}
		if err := <-slow; err != nil {
			t.Errorf("the slow reader got %v", err)
		}
	})
}

func TestSendersThatHaveStoppedGiveWayAndASlowOneDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openDesk(t)
		if _, hasty := d.upload(false, 0); <-hasty != nil {
			t.Error("a request that will not wait is refused a free place")
		}
		sender, slow := d.upload(true, time.Minute)
		go func() {
			defer sender.Close()
			for range 10 {
				time.Sleep(time.Second)
				_, _ = sender.Write([]byte(" "))
			}
		}()
		for range defaultLimits(1)[Uploads].Each - 1 {
			d.upload(true, time.Minute)
		}
		synctest.Wait()
		began := time.Now()
		if _, brief := d.upload(false, 100*time.Millisecond); call.ProblemOf(<-brief).Code != api.Overloaded || time.Since(began) != 100*time.Millisecond {
			t.Errorf("a request that would wait for 100 ms was held for %v, or was not refused", time.Since(began))
		}
		if _, patient := d.upload(false, time.Minute); <-patient != nil || time.Since(began) > sendingPatience+time.Second/2 {
			t.Errorf("a request that waits took %v", time.Since(began))
		}
		if err := <-slow; err != nil {
			t.Errorf("the slow sender got %v", err)
		}
	})
}
