package fetch

import (
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// A holder may answer a request for an item with its block: if it is of an earlier release, has only some
// segments, or the item is large. The fetch then reads the segments that the item needs, and builds it itself.

// expectedItemReplySize is the most that an unvalidated request can earn. It holds an envelope and a typical item.
const expectedItemReplySize = 3*transport.FragmentSize - 32

// estimateReplySize returns the size of the reply for which the request is padded.
func (e *exchange) estimateReplySize() int {
	if e.query.Request.Kind == content.KindItem && e.query.Request.Purpose == wire.PurposeBulk {
		// Most of these requests get a referral, and the padding for a hundred items would fill a cellular uplink.
		return transport.FragmentSize
	}
	if e.query.Request.Kind.IsDerived() {
		return expectedItemReplySize
	}
	return expectedReplySize
}

// selectPayloadKind makes the evidence of an announcement verify the payload that it offers.
func (e *exchange) selectPayloadKind() {
	if e.evidence.GetKind() == content.KindItem && !e.reply.Layout.IsItem() {
		e.evidence = e.evidence.ForBlock()
	}
}

// isBlockForItem reports whether evidence is that for the block of a requested item.
func (o *operation) isBlockForItem(evidence *content.Evidence) bool {
	return o.request.Key.Kind == content.KindItem && evidence.GetKind() == content.KindBlock
}

// restrictLayout returns the layout of added for the transfer. Of the block of an item, that
// offers only the manifest at first, because the manifest shows which segments are needed.
func (o *operation) restrictLayout(added *holder) wire.PayloadLayout {
	layout := added.reply.Layout
	if o.isBlockForItem(added.evidence) && added.variant.encoding == nil {
		layout.MissingParts = nil
		for index := 1; index < len(layout.PartSizes); index++ {
			layout.MissingParts.AddIndex(index)
		}
	}
	return layout
}

// skipUnneededSegments limits the transfer to the segments of an item, once the manifest of source has verified.
func (o *operation) skipUnneededSegments(source *holder) {
	encoding := source.variant.encoding
	if !o.isBlockForItem(encoding.Evidence) {
		return
	}
	needed := encoding.Manifest.ListItemSegments(o.request.Key.Index)
	for index := range encoding.Manifest.Segments {
		if !slices.Contains(needed, index) {
			o.markVerified(source, index+1)
		}
	}
	for _, other := range source.variant.holders {
		o.fetcher.engine.applyEvent(
			transfer.PartsAnnounced{Holder: &other.Holder, MissingParts: other.reply.Layout.MissingParts},
		)
	}
}

// assembleItem ends the fetch with the item of a variant that lacks no needed segment.
func (o *operation) assembleItem(lastSender *holder, encoding *Encoding) {
	var piece *content.Piece
	if o.isBlockForItem(encoding.Evidence) {
		piece, o.err = encoding.Manifest.AssembleItem(&o.segments, o.request.Key.Index)
	} else {
		piece, o.err = encoding.Manifest.AssemblePiece(&o.segments)
	}
	if o.err == nil {
		o.finishFetch(lastSender, &Result{Piece: piece, Evidence: encoding.Evidence, envelope: encoding.Envelope})
	}
}
