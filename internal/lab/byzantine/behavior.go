// Package byzantine makes a lab node misbehave.
//
// Each behavior wraps the request handler of an otherwise honest node, so the
// node still joins, probes its peers and stores what it accepts. That makes it
// as credible as possible until it is asked for something.
package byzantine

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
)

// Behavior names one way to misbehave. It implements pflag.Value.
type Behavior string

// The behaviors. The function that installs each one describes it.
const (
	Honest           Behavior = ""
	ForgePayload     Behavior = "forge-payload"
	ForgeRange       Behavior = "forge-range"
	ForgeBlock       Behavior = "forge-block"
	ForgeKind        Behavior = "forge-kind"
	ForgeHeader      Behavior = "forge-header"
	ForgeProof       Behavior = "forge-proof"
	ForgeBomb        Behavior = "forge-bomb"
	ForgeSize        Behavior = "forge-size"
	ForgeOffer       Behavior = "forge-offer"
	WithholdPayload  Behavior = "withhold-payload"
	ClaimAbsence     Behavior = "claim-absence"
	Trickle          Behavior = "trickle"
	Mute             Behavior = "mute"
	PingOnly         Behavior = "ping-only"
	FalseConfirm     Behavior = "false-confirm"
	ReferDistant     Behavior = "refer-distant"
	ReferInvented    Behavior = "refer-invented"
	StaleCheckpoint  Behavior = "stale-checkpoint"
	ForgedCheckpoint Behavior = "forged-checkpoint"
)

var installers = map[Behavior]func(*handler){
	ForgePayload:     installForger(forgePayload),
	ForgeRange:       installRangeForger,
	ForgeBlock:       installForger(substituteBlock),
	ForgeKind:        installForger(substituteKind),
	ForgeHeader:      installForger(forgeHeader),
	ForgeProof:       installForger(forgeProof),
	ForgeBomb:        installForger(substituteBomb),
	ForgeSize:        installForger(inflateSize),
	ForgeOffer:       installOfferForger,
	WithholdPayload:  installWithholder,
	ClaimAbsence:     installAbsenceClaimer,
	Trickle:          installTrickler,
	Mute:             installMute,
	PingOnly:         installPingOnly,
	FalseConfirm:     installFalseConfirmer,
	ReferDistant:     installDistantReferrer,
	ReferInvented:    installInventedReferrer,
	StaleCheckpoint:  installStaleCheckpoint,
	ForgedCheckpoint: installForgedCheckpoint,
}

// ListBehaviors returns every behavior but Honest, in alphabetical order.
func ListBehaviors() []Behavior { return slices.Sorted(maps.Keys(installers)) }

// ConfigureNode makes the node that config describes misbehave until ctx ends.
func (b Behavior) ConfigureNode(ctx context.Context, config *node.Config) {
	if b == Honest {
		return
	}
	config.WrapHandler = func(honest transport.Handler, key ed25519.PrivateKey) transport.Handler {
		wrapped := &handler{ctx: ctx, config: config, key: key, honest: honest, onRequest: honest.HandleRequest, onStream: honest.HandleStream}
		installers[b](wrapped)
		return wrapped
	}
}

// Set implements pflag.Value.
func (b *Behavior) Set(text string) error {
	if installers[Behavior(text)] == nil {
		return fmt.Errorf("expected one of %v", ListBehaviors())
	}
	*b = Behavior(text)
	return nil
}

// String implements pflag.Value.
func (b *Behavior) String() string { return string(*b) }

// Type implements pflag.Value.
func (*Behavior) Type() string { return "name" }
