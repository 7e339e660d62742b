package main

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"
)

const webhookSecret = "a secret of thirty-two bytes ..."

// A receiver records each message of one gateway's webhook as a piece of its events, so that the same rule judges both.
type receiver struct {
	*http.Server
	of       *gateway
	messages atomic.Uint64
	reached  atomic.Uint64 // the highest event that it has taken
}

func webhookPath(dir, gateway string) string { return filepath.Join(dir, gateway+"-webhooks.toml") }

func (n *network) newReceiver(g *gateway, dir string) (*receiver, error) {
	address, err := n.freeAddress()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	r := &receiver{of: g}
	r.Server = &http.Server{Handler: r, ReadHeaderTimeout: time.Minute}
	go r.Serve(listener) //nolint:errcheck // it ends when it is closed
	file := fmt.Appendf(nil, "[[webhook]]\nname = \"check\"\nurl = \"http://%s/\"\nsecrets = [\"whsec_%s\"]\n",
		address, base64.StdEncoding.EncodeToString([]byte(webhookSecret)))
	return r, os.WriteFile(webhookPath(dir, g.name), file, 0o600)
}

// ServeHTTP turns one message in ten down, which must then come again.
func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	g := r.of
	o := &op{Kind: opEvents, Gateway: g.name + "'s webhook", Processor: g.processor, Start: g.rec.now(), Status: http.StatusOK}
	body, err := io.ReadAll(request.Body)
	if err != nil || r.messages.Add(1)%10 == 0 { // a gateway may be killed while it sends
		w.WriteHeader(http.StatusInternalServerError)
		return
	}
	if err := readWebhook(o, request.Header, body); err != nil {
		o.Failure = err.Error()
	} else if o.After > r.reached.Load() {
		o.Failure = fmt.Sprintf("it follows event %d, and only those up to %d were taken", o.After, r.reached.Load())
	} else {
		r.reached.Store(max(r.reached.Load(), o.Entries[len(o.Entries)-1].Position))
	}
	g.rec.add(o)
}

func readWebhook(o *op, header http.Header, body []byte) (err error) {
	mac := hmac.New(sha256.New, []byte(webhookSecret))
	fmt.Fprintf(mac, "%s.%s.%s", header.Get("Webhook-Id"), header.Get("Webhook-Timestamp"), body)
	if header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
		return errors.New("its signature is wrong")
	}
	if o.After, err = strconv.ParseUint(header.Get("Tidewater-Previous"), 10, 64); err != nil {
		return err
	}
	var message struct{ Data struct{ Events []entry } }
	if err = json.Unmarshal(body, &message); err == nil && len(message.Data.Events) == 0 {
		err = errors.New("it has no event")
	}
	o.Entries = message.Data.Events
	return err
}

// awaitWebhooks leaves out those with a horizon, which rightly stop for good at events that a lost folder has taken with it.
func (l *load) awaitWebhooks(ctx context.Context, c *client) {
	last := c.streamed.Load()
	for _, r := range l.receivers {
		if r.of.processor == c.processor && !c.dated {
			l.expect(ctx, r.of.name+"'s webhook has every event", func(ctx context.Context, _ *op) {
				for r.reached.Load() < last && sleep(ctx, 100*time.Millisecond) {
				}
			})
		}
	}
}
