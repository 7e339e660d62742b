package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
)

// scripted is gateways that always do the same. Each one's host is its place.
type scripted []string

func (s scripted) caller() *Caller {
	c := &Caller{URL: "http://0", HTTP: &http.Client{Transport: s}}
	for i := range s[1:] {
		c.Standbys = append(c.Standbys, fmt.Sprint("http://", i+1))
	}
	return c
}

func (s scripted) RoundTrip(r *http.Request) (*http.Response, error) {
	place, _ := strconv.Atoi(r.URL.Host)
	does, w := s[place], httptest.NewRecorder()
	switch {
	case does == "stopped":
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	case does == "hang_up":
		return nil, io.ErrUnexpectedEOF
	case does == "frozen" || does == "freezes" && !strings.HasPrefix(r.URL.Path, "/v1/"):
		<-r.Context().Done()
		return nil, context.Cause(r.Context())
	case does == "freezes": // after its answer's header
		body, writer := io.Pipe()
		context.AfterFunc(r.Context(), func() { writer.CloseWithError(context.Cause(r.Context())) })
		return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
	case !strings.HasPrefix(r.URL.Path, "/v1/"):
	case r.URL.Path == "/v1/events":
		fmt.Fprint(w, "data: {\"position\": 1}\n\n")
	case strings.HasPrefix(does, "proxy_"):
		status, _ := strconv.Atoi(strings.TrimPrefix(does, "proxy_"))
		w.WriteHeader(status)
	case Statuses[Code(does)] != 0:
		w.WriteHeader(Statuses[Code(does)])
		fmt.Fprintf(w, `{"code": %q, "status": %d}`, does, Statuses[Code(does)])
	case does == "behind":
		fmt.Fprint(w, `{"results": [{"key": "1", "status": "pending"}], "behind": true}`)
	default:
		fmt.Fprintf(w, `{"results": [{"key": "1", "status": %q}]}`, does)
	}
	return w.Result(), nil
}

// end returns how a submission ends, in the words of the table.
func (s scripted) end(t *testing.T) string {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	results, err := s.caller().Transfer(ctx, Transfer{})
	if problem, refused := errors.AsType[*Problem](err); refused && !problem.Passing() {
		return string(problem.Code)
	} else if err != nil || results[0].Status == Pending {
		return "open"
	}
	return string(results[0].Status)
}

func TestTheTableOfFailovers(t *testing.T) {
	var table struct {
		Cases []struct {
			Gateways scripted `json:"gateways"`
			Ends     string   `json:"ends"`
		} `json:"cases"`
	}
	text, err := os.ReadFile("testdata/failover.json")
	if err := errors.Join(err, json.Unmarshal(text, &table)); err != nil || len(table.Cases) == 0 {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		for _, c := range table.Cases {
			if got := c.Gateways.end(t); got != c.Ends {
				t.Errorf("%v: it ends as %s, and must as %s", c.Gateways, got, c.Ends)
			}
		}
	})
}

func TestAKeyIsGivenUpOnlyOnEveryGatewaysWord(t *testing.T) {
	others := []string{"stopped", "hang_up", "frozen", "freezes", "proxy_502", "proxy_429", "learning", "overloaded", "behind", "pending"}
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(500) {
			random := rand.New(rand.NewPCG(seed, 0))
			word := []string{string(Forgotten), string(UndatedKey), string(FutureKey)}[random.IntN(3)]
			gateways := make(scripted, 2+random.IntN(3))
			for i := range gateways {
				if gateways[i] = word; random.IntN(3) == 0 {
					gateways[i] = others[random.IntN(len(others))]
				}
			}
			all := !slices.ContainsFunc(gateways, func(does string) bool { return does != word })
			if got := gateways.end(t); all && got != word || !all && got != "open" {
				t.Errorf("%v: it ends as %s", gateways, got)
			}
		}
	})
}

func TestAnErrorSaysHowToGoOnWhateverTheOtherGatewayDid(t *testing.T) {
	for does, says := range map[string]func(error) bool{
		"proxy_413": IsTooLarge, string(TooLarge): IsTooLarge, string(BodyTimeout): IsTooSlow, string(UndatedKey): MetHorizon,
	} {
		for _, gateways := range []scripted{{does, "stopped"}, {"stopped", does}, {"hang_up", does}} {
			if _, err := gateways.caller().Transfer(t.Context(), Transfer{}); !says(err) {
				t.Errorf("%v: the error is %v", gateways, err)
			}
		}
	}
}

func TestAGatewayThatFreezesAfterItsHeaderIsLeftWithinTwoSeconds(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Caller) error{
		"events": func(ctx context.Context, c *Caller) error { return c.Events(ctx, 0, func(Event) bool { return false }) },
		"a page": func(ctx context.Context, c *Caller) error { return c.Get(ctx, "/v1/statement", &struct{}{}) },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if err := call(ctx, scripted{"freezes", "committed"}.caller()); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
