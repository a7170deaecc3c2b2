package test

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// A tab drives one page of Chromium, by the DevTools protocol over a pipe.
type tab struct {
	t        *testing.T
	commands *os.File
	replies  *os.File
	messages *bufio.Reader
	session  string
	calls    int
	// requests has the URL and the body of each that the page has made. complaints has what the browser has logged or thrown.
	requests, complaints []string
}

type fields = map[string]any

func openTab(t *testing.T) *tab {
	argv := append(chromiumCommand(t), "--remote-debugging-pipe")
	theirCommands, commands, err := os.Pipe()
	check(err)
	replies, theirReplies, err := os.Pipe()
	check(err)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.ExtraFiles = []*os.File{theirCommands, theirReplies}
	check(cmd.Start())
	theirCommands.Close()
	theirReplies.Close()
	t.Cleanup(func() {
		commands.Close() // which ends the browser
		defer time.AfterFunc(localtest.Timeout, func() { _ = cmd.Process.Kill() }).Stop()
		_ = cmd.Wait()
		replies.Close()
	})
	b := &tab{t: t, commands: commands, replies: replies, messages: bufio.NewReader(replies)}
	target := b.call("Target.createTarget", fields{"url": "about:blank"})["targetId"]
	b.session = b.call("Target.attachToTarget", fields{"targetId": target, "flatten": true})["sessionId"].(string)
	for _, domain := range []string{"Network", "Log", "Runtime"} {
		b.call(domain+".enable", nil)
	}
	return b
}

// call returns a command's result, and notes the events that come before it.
func (b *tab) call(method string, params fields) fields {
	b.t.Helper()
	b.calls++
	command := struct {
		ID      int    `json:"id"`
		Method  string `json:"method"`
		Params  fields `json:"params,omitempty"`
		Session string `json:"sessionId,omitempty"`
	}{b.calls, method, params, b.session}
	must(b.commands.Write(append(must(json.Marshal(command)), 0)))
	check(b.replies.SetReadDeadline(time.Now().Add(localtest.Timeout)))
	for {
		data := must(b.messages.ReadBytes(0))
		var m struct {
			ID            int
			Method        string
			Result, Error fields
			Params        struct {
				Request struct{ URL, PostData string }
				Entry   struct{ Source string }
			}
		}
		check(json.Unmarshal(data[:len(data)-1], &m))
		switch {
		case m.Error != nil || m.Result["exceptionDetails"] != nil:
			b.t.Fatalf("%s %v: %s", method, params, data)
		case m.ID == b.calls:
			return m.Result
		case m.Method == "Network.requestWillBeSent":
			b.requests = append(b.requests, m.Params.Request.URL+" "+m.Params.Request.PostData)
		case m.Method == "Runtime.exceptionThrown", m.Method == "Log.entryAdded" && m.Params.Entry.Source != "network":
			b.complaints = append(b.complaints, string(data))
		}
	}
}

// eval returns the value of a JavaScript expression, as text.
func (b *tab) eval(format string, args ...any) string {
	b.t.Helper()
	result := b.call("Runtime.evaluate", fields{"expression": fmt.Sprintf(format, args...), "returnByValue": true, "awaitPromise": true})
	return fmt.Sprint(result["result"].(fields)["value"])
}

func (b *tab) visit(url string, width int) {
	b.t.Helper()
	b.call("Emulation.setDeviceMetricsOverride", fields{"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": width < 600})
	b.call("Page.navigate", fields{"url": "about:blank"})
	b.call("Page.navigate", fields{"url": url})
	localtest.Eventually(b.t, func() error {
		if state := b.eval("location.protocol + document.readyState"); state != "http:complete" {
			return fmt.Errorf("the page is at %s", state)
		}
		return nil
	})
}

// enter types into a field, and submits its form.
func (b *tab) enter(field, text string) {
	b.t.Helper()
	b.eval("document.querySelector(%q).select()", field)
	b.call("Input.insertText", fields{"text": text})
	b.eval("document.querySelector(%q).form.requestSubmit()", field)
}

// press clicks the visible button that has a label.
func (b *tab) press(label string) {
	b.t.Helper()
	b.eval("[...document.querySelectorAll('button')].find(b => b.checkVisibility() && b.innerText == %q).click()", label)
}

// await waits until the page shows all of some texts.
func (b *tab) await(texts ...string) {
	b.t.Helper()
	localtest.Eventually(b.t, func() error {
		if shown := b.eval("document.body.innerText"); slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(shown, text) }) {
			return fmt.Errorf("want %q, and the page shows:\n%s", texts, shown)
		}
		return nil
	})
}

// hasSent reports whether any request so far had a text in its URL or its body.
func (b *tab) hasSent(text string) bool {
	b.eval("0") // which reads the events so far
	return slices.ContainsFunc(b.requests, func(request string) bool { return strings.Contains(request, text) })
}

// screenshot saves a picture of the page, if $SCREENSHOTS names a folder.
func (b *tab) screenshot(name string) {
	if dir := os.Getenv("SCREENSHOTS"); dir != "" {
		data := b.call("Page.captureScreenshot", fields{"captureBeyondViewport": true})["data"].(string)
		check(os.WriteFile(filepath.Join(dir, name+".png"), must(base64.StdEncoding.DecodeString(data)), 0o600))
	}
}
