package web

import "net"

// NetConn returns the connection, which is a *tls.Conn if it has TLS. It is only for asking about: the server reads and writes it.
func (c *Conn) NetConn() net.Conn { return c.stream }

// Code returns the head's status.
func (h *Head) Code() int { return h.code }
