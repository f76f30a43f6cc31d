package wire

import (
	"fmt"
	"io"
	"net/netip"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
)

// Contact is all that is needed to send a node an encrypted request.
type Contact struct {
	// PublicKey is the node's Ed25519 key.
	PublicKey [32]byte
	Address   netip.AddrPort
	// Position is derived from PublicKey by NewContact, and is not encoded.
	Position uint64 `rlp:"-"`
}

// NewContact returns the contact of the node with publicKey at address.
func NewContact(publicKey [32]byte, address netip.AddrPort) Contact {
	return Contact{PublicKey: publicKey, Address: address, Position: content.NodeID(publicKey).Position()}
}

// ID returns the node ID.
func (c Contact) ID() content.ID {
	return content.NodeID(c.PublicKey)
}

// keySignMask selects the sign bit in the last byte of an Ed25519 key.
const keySignMask = 0x80

// GetKeySign returns 1 plus the sign bit of the key. The transport authenticates every other bit.
func (c Contact) GetKeySign() uint8 {
	return 1 + c.PublicKey[len(c.PublicKey)-1]/keySignMask
}

// NegateKey returns the contact whose key has the other sign.
func (c Contact) NegateKey() Contact {
	c.PublicKey[len(c.PublicKey)-1] ^= keySignMask
	return NewContact(c.PublicKey, c.Address)
}

// String returns the start of the node ID and the address.
func (c Contact) String() string {
	return fmt.Sprintf("%016x@%v", c.Position, c.Address)
}

type encodedContact struct {
	PublicKey [32]byte
	Address   Address
}

// EncodeRLP implements rlp.Encoder.
func (c Contact) EncodeRLP(writer io.Writer) error {
	buffer := rlp.NewEncoderBuffer(writer)
	list := buffer.List()
	buffer.WriteBytes(c.PublicKey[:])
	Address{c.Address}.writeTo(buffer)
	buffer.ListEnd(list)
	return buffer.Flush()
}

// DecodeRLP implements rlp.Decoder.
func (c *Contact) DecodeRLP(stream *rlp.Stream) error {
	var encoded encodedContact
	if err := stream.Decode(&encoded); err != nil {
		return err
	}
	*c = NewContact(encoded.PublicKey, encoded.Address.AddrPort)
	return nil
}
