package web

import (
	"net"
	"time"
)

// NetConn returns the connection, which is a *tls.Conn if it has TLS. It is only for asking about: the server reads and writes it.
func (c *Conn) NetConn() net.Conn { return c.stream }

// LastEviction returns when the connection's server last closed one to keep within its bounds.
func (c *Conn) LastEviction() time.Time { return time.Unix(0, c.server.conns.evictedAt.Load()) }

// Code returns the head's status.
func (h *Head) Code() int { return h.code }
