package process

import (
	"context"
	"net"
	"testing"
	"time"
)

func TestAProcessIsUnreachableUntilItsNameLeadsSomewhere(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	// await reports whether the process said that it waits, and whether it still did after some time.
	await := func(host string, patience time.Duration) (said, waiting bool) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		last := ""
		(&Process{URL: "http://" + host + ":" + port}).AwaitOwnName(ctx, func(why string) { said, last = said || why != "", why })
		if last != "" {
			t.Errorf("its last word is %q", last)
		}
		return said, ctx.Err() != nil
	}
	if _, waiting := await("localhost", nameLag); waiting {
		t.Error("it waits although its name leads to it")
	}
	listener.Close()
	if said, waiting := await("localhost", 2*namePause); !said || !waiting {
		t.Error("it does not wait for a name that leads nowhere")
	}
	if said, _ := await("127.0.0.1", nameLag); said {
		t.Error("it waits for an address")
	}
}
