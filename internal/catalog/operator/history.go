package operator

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

// The history keeps each command as one line, which is about what the operator typed. This file owns that format.

// String returns the line of one of the ledger's commands, or the first words of one of the leader's.
func (c *Command) String() string {
	r, args := table[c.Verb], ""
	if r.args != nil {
		args = r.args(c)
	}
	return r.words + when(args != "", " "+args)
}

// FromLine returns the command that a line of the history lists, or one with no Verb. Of the ledger's commands it knows
// only those whose row can read them, and of the leader's it gives only the Verb unless the row can read more.
func FromLine(line string) Command {
	for _, verb := range Verbs() {
		r := table[verb]
		rest, begins := strings.CutPrefix(line, r.words)
		if !begins || r.words == "" || rest != "" && rest[0] != ' ' || r.read == nil && !verb.IsLeaders() {
			continue
		}
		c := Command{Verb: verb}
		if r.read != nil {
			r.read(&c, strings.TrimPrefix(rest, " "))
		}
		return c
	}
	return Command{}
}

func when(set bool, text string) string {
	if set {
		return text
	}
	return ""
}

// peerArgs gives the peer, and then more.
func peerArgs(more string) func(*Command) string {
	return func(c *Command) string { return cmp.Or(c.Peer.String(), "--all") + more }
}

func publisherArgs(more string) func(*Command) string {
	return func(c *Command) string { return peerArgs(" " + c.Publisher.String() + more)(c) }
}

func standingArgs(c *Command) string {
	return map[Standing]string{Unlisted: "unlist ", Allowed: "allow ", Denied: "deny "}[c.Standing] + peerArgs("")(c)
}

func quotaArgs(flag string) func(*Command) string {
	return func(c *Command) string {
		text := c.Peer.String() + when(flag != "", " "+flag)
		for i, limit := range []uint64{c.Quota.Hashes, c.Quota.Contexts, c.Quota.Crowding, c.Quota.Ads} {
			text += when(limit != 0, fmt.Sprintf(" --%s %d", []string{"hashes", "contexts", "crowding", "advertisements"}[i], limit))
		}
		return strings.TrimSpace(text)
	}
}

func onMissingArgs(c *Command) string {
	return peerArgs(when(c.OnMissing != MissingIsSkipped, " --off"))(c)
}

func resetArgs(c *Command) string {
	var more string
	for _, other := range c.Others {
		more += " " + other.String()
	}
	return peerArgs(more + when(c.Forget, " --forget") + when(c.Accept, " --accept"))(c)
}

func successionArgs(c *Command) string {
	return peerArgs(fmt.Sprint(" with its publishers in the order ", c.Succession))(c)
}

func smallLimitArgs(c *Command) string {
	if c.SmallLimit.Fixed {
		return fmt.Sprint(c.SmallLimit.Entries)
	}
	return "auto"
}

func settingArgs(c *Command) string {
	if c.Value == "" {
		return "unset " + c.Name
	}
	return "set " + c.Name + " " + c.Value
}

func adArgs(c *Command) string { return peerArgs(" at " + c.Ad.String())(c) }

func skipArgs(c *Command) string { return peerArgs(when(c.Ad.Defined(), " at "+c.Ad.String()))(c) }

// readAd undoes adArgs and skipArgs. What the line does not name stays empty.
func readAd(c *Command, rest string) {
	id, ad, _ := strings.Cut(rest, " at ")
	c.Peer, _ = peer.Decode(id)
	c.Ad, _ = cid.Decode(ad)
}

func readName(c *Command, rest string) { c.Name = rest }

func readAddrs(rest string, addrs ...*loop.Addr) {
	for _, addr := range addrs {
		var word string
		word, rest, _ = strings.Cut(rest, " ")
		*addr = loop.Addr(word)
	}
}
