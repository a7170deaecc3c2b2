package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"

	"github.com/hushdex/hushdex/internal/process"
)

// Serve answers requests on listener until ctx ends.
func (g Gateway) Serve(ctx context.Context, listener net.Listener) error {
	server := process.NewHTTPServer(http.HandlerFunc(g.handle), slog.New(slog.DiscardHandler))
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (g Gateway) handle(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	resp := g.answer(r.Context(), request{
		r.Method, r.URL.Path, strings.Join(r.Header.Values("Accept"), ","), query.Get("filter-protocols"), query.Get("filter-addrs"),
	}, make([]byte, 0, 512))
	for _, h := range append(headers, extraHeaders[resp.status]...) {
		w.Header().Set(h[0], h[1])
	}
	w.Header().Set("Content-Type", resp.contentType)
	w.WriteHeader(resp.status)
	w.Write(resp.body)
}
