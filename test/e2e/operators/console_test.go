//go:build long

package operators

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/proof"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// browser is a page in Chromium. It fails the test if a script throws, or reaches for another site.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("this test needs chromium on the PATH")
	return ""
}

func openBrowser(t *testing.T, chromium, site string) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.WindowSize(1440, 1000),
		chromedp.DisableGPU, chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(e2e.Patience),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0)) // it will not start as root otherwise
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, _ = chromedp.NewContext(ctx)
	var complaints sync.Map
	chromedp.ListenTarget(ctx, func(event any) {
		switch e := event.(type) {
		case *runtime.EventExceptionThrown:
			complaints.Store(e.ExceptionDetails.Error(), true)
		case *log.EventEntryAdded:
			if e.Entry.Source == log.SourceSecurity {
				complaints.Store(e.Entry.Text, true)
			}
		case *network.EventRequestWillBeSent:
			if url := e.Request.URL; !strings.HasPrefix(url, site) && !strings.HasPrefix(url, "data:") {
				complaints.Store("a request for "+url, true)
			}
		}
	})
	t.Cleanup(func() {
		stop()
		for complaint := range complaints.Range {
			t.Errorf("in the browser: %v", complaint)
		}
	})
	b := &browser{t, ctx}
	b.do(chromedp.Navigate(site))
	return b
}

func (b *browser) do(actions ...chromedp.Action) {
	b.t.Helper()
	check(b.t, chromedp.Run(b.ctx, actions...))
}

// await waits until an element's text has the given part.
func (b *browser) await(id, part string) {
	b.t.Helper()
	var text string
	defer func() {
		if !strings.Contains(text, part) {
			b.t.Logf("#%s last read %q", id, text)
		}
	}()
	e2e.Eventually(b.t, fmt.Sprintf("#%s to have %q", id, part), func() bool {
		b.do(chromedp.Evaluate(fmt.Sprintf("document.getElementById(%q).innerText", id), &text))
		return strings.Contains(text, part)
	})
}

// awaitColour waits until a canvas has pixels of one of the style sheet's colours.
func (b *browser) awaitColour(id, colour string) {
	b.t.Helper()
	script := fmt.Sprintf(`(() => {
		const canvas = document.getElementById(%q), hex = getComputedStyle(canvas).getPropertyValue("--%s");
		const want = [1, 3, 5].map((i) => parseInt(hex.slice(i, i + 2), 16));
		const pixels = canvas.getContext("2d").getImageData(0, 0, canvas.width / 2 + 150, canvas.height).data;
		return pixels.some((_, i) => i %% 4 === 0 && want.every((v, j) => pixels[i + j] === v));
	})()`, id, colour)
	e2e.Eventually(b.t, fmt.Sprintf("the colour %s in #%s", colour, id), func() (found bool) {
		b.do(chromedp.Evaluate(script, &found))
		return found
	})
}

func (b *browser) lookUp(query, want string) {
	b.t.Helper()
	b.do(chromedp.SetValue("#query", query, chromedp.ByQuery), chromedp.Click("#lookup button", chromedp.ByQuery))
	b.await("answer", want)
}

func TestTheConsoleInABrowser(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	n := e2e.Start(t, "--committees", "3", "--committee-size", "4", "--processors", "2", "--accounts", "400", "--epoch", "6s")
	b := openBrowser(t, chromium, n.ConsoleURL)
	b.await("in-step", "12 of 12")
	b.await("verdict", "Every committee is on time")

	var paid api.Result
	n.Run("transfer", "0:150", "1:150", "1234", "--reference=<b>Lot: 7", "--json").Must(t).JSON(t, &paid)
	position := fmt.Sprint(paid.Position)
	load := startLoad(t, n)
	b.awaitColour("grid", "batch")
	b.await("merged-range", "positions")
	b.await("wait-source", "verified receipt")
	b.await("moved", "→")

	b.lookUp(position, "need the console's token")
	b.lookUp("1:150", "need the console's token")
	b.lookUp("<b>Lot: 7", "need the console's token")
	b.await("totals-note", "Give the token")
	b.do(chromedp.SetValue("#token", n.ConsoleToken, chromedp.ByQuery))
	b.lookUp(position, "1,234 from 0:150 to 1:150")
	b.lookUp("1:150", "101,234")
	b.lookUp(`"1:150"`, "None found among the payments of processors 0, 1.")
	b.lookUp("<b>Lot: 7", "1,234 from 0:150 to 1:150, posted")
	b.do(chromedp.Click("#answer button", chromedp.ByQuery))
	b.await("answer", "Save the receipt")
	b.await("totals", "40,000,000")
	b.await("totals", "processor-1")
	b.lookUp("1:9999", "had not been opened")
	b.lookUp("999999999", "the log ends at")
	var receipt proof.Receipt
	check(t, (&api.Caller{URL: n.Gateways[0].URL, Token: n.Gateways[0].Token}).Get(t.Context(), "/v1/receipts/"+position, &receipt))
	text, err := receipt.MarshalJSON()
	check(t, err)
	b.lookUp(string(text), "1,234 from 0:150 to 1:150")
	b.lookUp(strings.Replace(string(text), `"1234"`, `"1235"`, 1), "not a valid receipt")

	// Losing a whole committee leaves the fleet a bare quorum.
	var plan node.Plan
	check(t, node.Get(t.Context(), n.Validators[0].StatusURL, "/plan", &plan))
	for _, id := range plan.Committees[1].Members {
		n.Kill(&n.Validators[id].Process)
	}
	b.await("verdict", "Committee 1 is stalled")
	b.await("verdict", "are down, so it has no quorum")
	b.awaitColour("grid", "bad")
	b.await("laggards", "down")
	load.stopped.Store(true)
	n.Kill(&n.Find("one more validator", func(*validator.Status) bool { return true }).Process)
	b.await("verdict", "and a seal needs 8")
}
