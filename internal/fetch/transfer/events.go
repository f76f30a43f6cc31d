package transfer

import (
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// Event is an input of Engine.Step.
type Event interface{ isEvent() }

// Timing describes the arrival of a reply to a lookup.
type Timing struct {
	// Peer is the position of the sender.
	Peer uint64
	// RoundTrip ends with the first datagram, at ArrivalTime.
	RoundTrip   time.Duration
	ArrivalTime time.Time
	// TrainSize bytes followed the FirstSize of the first datagram, within TrainDuration.
	FirstSize, TrainSize int
	TrainDuration        time.Duration
	// UplinkRate is that in the reply. Unless it is 0, the peer paces credits and reports when it has sent each chunk.
	UplinkRate uint32
}

// ReplyReceived reports any reply to a lookup. It precedes the HolderFound of that reply.
type ReplyReceived Timing

// RepliesExpected reports that a fetch without a holder has sent a request. The queue of the other downloads must leave room for the reply.
type RepliesExpected struct{}

// HolderFound adds a holder to a download, and starts the download with its first one.
type HolderFound struct {
	Download *Download
	// Holder is a new zero value, which identifies the holder from then on.
	Holder *Holder
	// ID is that of the record. Holders may prove different blocks for one number.
	ID     content.ID
	Layout wire.PayloadLayout
	Timing Timing
	// Backlog is the time that the holder expects a credit to wait for its uplink.
	Backlog time.Duration
	// IsContended is true if other holders were busy. Other receivers then share this one,
	// so its delays and losses say little about a wide downlink, as did those of earlier holders.
	IsContended bool
	// NotBefore delays the holder's first credit.
	NotBefore time.Time
	// Prefix is the first bytes of the payload.
	Prefix []byte
	// Pushed is a new zero value, which identifies the PushedSize bytes after
	// Prefix that are already in flight. It is nil if there are none.
	Pushed     *Credit
	PushedSize int
}

// ChunkReceived reports datagram Index of a credit. Data is not retained.
type ChunkReceived struct {
	Credit *Credit
	Index  int
	Data   []byte
	// SendTime is when the holder sent the chunk, or zero if unknown. On that clock,
	// it sent its reply to the lookup at the time at which the lookup's request was sent.
	SendTime time.Time
}

// CreditRefused reports that the holder is busy, or no longer has the payload.
type CreditRefused struct{ Credit *Credit }

// PartsAnnounced reports that a holder now lacks only MissingParts, which is not retained.
type PartsAnnounced struct {
	Holder       *Holder
	MissingParts wire.PartSet
}

// PartVerified reports that part Index of the holder's layout is no longer
// needed, because it has verified with this layout or another.
type PartVerified struct {
	Holder *Holder
	Index  int
}

// HolderRejected removes a holder whose data failed verification.
type HolderRejected struct{ Holder *Holder }

// DownloadClosed ends a download, complete or not.
type DownloadClosed struct{ Download *Download }

// Timeout reports that the deadline has passed. An early one is harmless.
type Timeout struct{}

func (RepliesExpected) isEvent() {}
func (ReplyReceived) isEvent()   {}
func (HolderFound) isEvent()     {}
func (ChunkReceived) isEvent()   {}
func (CreditRefused) isEvent()   {}
func (PartsAnnounced) isEvent()  {}
func (PartVerified) isEvent()    {}
func (HolderRejected) isEvent()  {}
func (DownloadClosed) isEvent()  {}
func (Timeout) isEvent()         {}

// Action is an output of Engine.Step.
type Action interface {
	// GetDownload returns the download that the action belongs to.
	GetDownload() *Download
}

// SendCredit requests Credit from Credit.Holder. Credits must be sent in order.
type SendCredit struct{ Credit *Credit }

// CloseCredit reports that every chunk of a credit has arrived. The chunks of
// any other credit remain useful, also after they were taken for lost.
type CloseCredit struct{ Credit *Credit }

// CancelCredits tells a holder to discard what it has not sent yet.
type CancelCredits struct{ Holder *Holder }

// VerifyPart passes a complete part to the caller, who must answer with PartVerified or HolderRejected.
type VerifyPart struct {
	Holder *Holder
	Index  int
	Data   []byte
}

// ReportStall reports that a holder has lost its parts to the others.
type ReportStall struct{ Holder *Holder }

// ReportRemoval is the last action for a holder. Its peer may be added again, as a new one.
type ReportRemoval struct{ Holder *Holder }

// SetDemand reports a change in a download's need for holders.
type SetDemand struct {
	Download *Download
	Demand   Demand
}

// GetDownload implements Action.
func (a SendCredit) GetDownload() *Download { return a.Credit.Holder.Download }

// GetDownload implements Action.
func (a CloseCredit) GetDownload() *Download { return a.Credit.Holder.Download }

// GetDownload implements Action.
func (a CancelCredits) GetDownload() *Download { return a.Holder.Download }

// GetDownload implements Action.
func (a VerifyPart) GetDownload() *Download { return a.Holder.Download }

// GetDownload implements Action.
func (a ReportStall) GetDownload() *Download { return a.Holder.Download }

// GetDownload implements Action.
func (a ReportRemoval) GetDownload() *Download { return a.Holder.Download }

// GetDownload implements Action.
func (a SetDemand) GetDownload() *Download { return a.Download }
