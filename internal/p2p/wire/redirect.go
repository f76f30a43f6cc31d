package wire

// maxRedirectCount bounds the requests that one redirect can cause.
const maxRedirectCount = 16

// Redirect is the list of nodes with which a busy seed refuses a request.
type Redirect struct {
	Contacts []Contact
}

func (m *Redirect) checkLimits() error {
	return checkCount("contact", len(m.Contacts), maxRedirectCount)
}
