package transport

// OpenSession performs the key agreement of the next request to the node with nodeKey, unless a session exists.
// It sends nothing. Sessions.GetSessionKey then names that session.
func (e *Endpoint) OpenSession(nodeKey [32]byte) error {
	_, err := e.sessions.getSession(nodeKey, e.networkID)
	return err
}
