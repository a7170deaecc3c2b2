package ledger

import "bytes"

// A Logged is a command as a step of the log has it.
type Logged = stamped

// ReadLogged decodes a step's command.
func ReadLogged(command []byte) (l Logged, _ error) {
	err := decode(command, &l)
	return l, err
}

// EncodeLogged undoes ReadLogged. A command that release ab2859b0 has gets that one's encoding, so that it works whether or not the cluster version has risen.
func EncodeLogged(l Logged) []byte {
	today := encode(&l)
	if !meansTheSame(l.Command) {
		return today
	}
	earlier := encodeAs(sixthEncoding, &l)
	if read, err := ReadLogged(earlier); err != nil || !bytes.Equal(encode(&read), today) { // It uses a field that is new.
		return today
	}
	return earlier
}

// meansTheSame reports whether rules 6 have a command too, and it may be applied under either. One that was planned from the table's state may not.
func meansTheSame(command Command) bool {
	switch command := command.(type) {
	case *Announce, *Takedown, *Note:
		return true
	case *Order:
		return command.Verb <= AmendQuota
	}
	return false
}
