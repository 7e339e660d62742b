package node

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Bounds on one request to a status port.
const (
	askTimeout = 10 * time.Second
	maxAnswer  = 64 << 20
)

// URL returns the address of a path on a status port, which may be named by host:port, by its root or
// by its /status page.
func URL(port, path string) string {
	if !strings.Contains(port, "://") {
		port = "http://" + port
	}
	return strings.TrimSuffix(strings.TrimSuffix(port, "/"), "/status") + path
}

// CheckURL refuses what can name no status port.
func CheckURL(port string) error {
	if parsed, err := url.Parse(URL(port, "")); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return fmt.Errorf("%q is not a URL such as http://host:8400", port)
	}
	return nil
}

// Get reads one of the JSON pages of a status port.
func Get(ctx context.Context, port, path string, value any) error {
	return Read(ctx, http.DefaultClient, port, path, func(body io.Reader) error { return json.NewDecoder(body).Decode(value) })
}

// Read hands any page of a status port to read.
func Read(ctx context.Context, client *http.Client, port, path string, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, URL(port, path), nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	body := io.LimitReader(response.Body, maxAnswer)
	if err := read(body); err != nil {
		return fmt.Errorf("%s: %w", request.URL, err)
	}
	_, err = io.Copy(io.Discard, body) // so that the connection can be used again
	return err
}
