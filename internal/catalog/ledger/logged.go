package ledger

// A Logged is a command as a step of the log has it.
type Logged = stamped

// ReadLogged decodes a step's command.
func ReadLogged(command []byte) (l Logged, _ error) {
	err := decode(command, &l)
	return l, err
}

// EncodeLogged undoes ReadLogged, in today's encoding.
func EncodeLogged(l Logged) []byte { return encode(&l) }
