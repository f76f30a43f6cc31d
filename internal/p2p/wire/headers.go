package wire

import "github.com/nuvola-mesh/nuvola/content"

// MaxHeaderCount bounds the disk reads of one GetHeaders. Its reply has about 4 fragments, and is lost with any of them.
const MaxHeaderCount = 8

// GetHeaders asks for block headers without proofs, because the sender has verified their hashes. It is a bulk read.
type GetHeaders struct {
	IDs []content.ID
}

func (*GetHeaders) getType() requestType { return typeGetHeaders }

func (m *GetHeaders) checkLimits() error { return checkCount("ID", len(m.IDs), MaxHeaderCount) }

// Headers answers GetHeaders.
type Headers struct {
	// Compressed is a result of headerbatch.PackHeaders, with one element for each ID.
	Compressed []byte
	// Contacts has one node to ask for each missing header, in order. It may end early.
	Contacts []Contact
}

func (m *Headers) checkLimits() error { return checkCount("contact", len(m.Contacts), MaxHeaderCount) }
