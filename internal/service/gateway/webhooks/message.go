package webhooks

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

const (
	// fullBody ends a message. With its last event, that stays under the megabyte that nginx takes by default.
	fullBody = 990_000
	// maxAnswer is how much of an answer is read, so that its connection can be used again.
	maxAnswer = 64 << 10
	// answerWait is how long that may take. A receiver that gives no length may never end its answer.
	answerWait = 100 * time.Millisecond
)

// message has the events that follow a position. Its ID and body depend only on which those are.
type message struct {
	id      string
	body    []byte // nil if there are none
	through uint64 // none up to here is left out
	full    bool   // so more may be waiting
}

// compose returns the message that follows a cursor. Its likely size saves growing it.
func (s *sender) compose(ctx context.Context, at cursor, size int) (message, error) {
	body := fmt.Appendf(make([]byte, 0, size), `{"type":"ledger.events","data":{"processor":%d,"events":[`, s.Processor)
	var first, last uint64
	var lastTime time.Time
	after, room := at.After, s.Batch
	for room > 0 {
		events, through, err := s.Source.Read(ctx, after, room)
		if err != nil {
			return message{}, err
		}
		if len(events) == 0 && first == 0 {
			return message{through: through}, nil
		}
		if len(events) == 0 && through >= at.Sending {
			break
		}
		if len(events) == 0 { // a crash has cost the history its end, which is being read again
			if err := s.Source.Await(ctx, at.Sending); err != nil {
				return message{}, err
			}
		}
		for i := 0; i < len(events) && room > 0; i++ {
			if last, lastTime = events[i].Position, events[i].Time; first == 0 {
				first = last
			} else {
				body = append(body, ',')
			}
			if body, err = call.AppendEvent(body, &events[i]); err != nil {
				return message{}, err
			}
			if room--; last == at.Sending || len(body) >= fullBody {
				room = 0
			}
		}
		after = through
	}
	body = fmt.Appendf(body, `]},"timestamp":"%s"}`, lastTime.Format(time.RFC3339Nano))
	return message{"msg_" + s.digest(first, last), body, last, room == 0}, nil
}

// refusal is an answer other than 2xx.
type refusal struct {
	status     int
	retryAfter time.Duration
}

func (r *refusal) Error() string {
	if r.status == http.StatusRequestEntityTooLarge {
		return "the receiver answered 413; let it take bodies of a megabyte, or lower batch"
	}
	return fmt.Sprint("the receiver answered ", r.status)
}

// post makes one attempt, with a fresh signature.
func (s *sender) post(ctx context.Context, m message) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.URL, bytes.NewReader(m.body))
	if err != nil {
		return err
	}
	now, signatures := time.Now(), make([]string, len(s.signers))
	for i, signer := range s.signers {
		if signatures[i], err = signer.Sign(m.id, now, m.body); err != nil {
			return err
		}
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "tidewater")
	request.Header.Set("Tidewater-Previous", strconv.FormatUint(s.at.Previous, 10))
	request.Header.Set(standardwebhooks.HeaderWebhookID, m.id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := s.http.Do(request)
	if quoting, is := errors.AsType[*url.Error](err); is {
		return quoting.Err // a URL may hold a secret
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	defer time.AfterFunc(answerWait, cancel).Stop()
	_, _ = io.CopyN(io.Discard, response.Body, maxAnswer) // only the status counts
	if response.StatusCode/100 == 2 {
		return nil
	}
	return &refusal{response.StatusCode, retryAfter(response.Header)}
}

// retryAfter is not positive if there is none. A date counts from the answer's own, since this machine's clock may differ.
func retryAfter(answer http.Header) time.Duration {
	if at, err := http.ParseTime(answer.Get("Retry-After")); err == nil {
		now, _ := http.ParseTime(answer.Get("Date"))
		return at.Sub(cmp.Or(now, time.Now()))
	}
	seconds, _ := strconv.ParseUint(answer.Get("Retry-After"), 10, 16)
	return time.Duration(seconds) * time.Second
}
