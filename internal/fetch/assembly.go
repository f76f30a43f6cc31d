package fetch

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

var errFalseLayout = fmt.Errorf("%w: the manifest differs from the announced layout", content.ErrForged)

// assembly is what a fetch has verified of its payload.
type assembly struct {
	variants []*variant
	segments content.SegmentSet
}

// variant is the payload as one group of holders has announced it. Each of them
// has committed to its manifest, so a segment that fails with it proves its sender a forger.
type variant struct {
	holders []*holder
	// encoding is nil until the manifest has verified.
	encoding *Encoding
	// parts has the verified bytes by part index. A segment that verified in another variant stays nil.
	parts        [][]byte
	isVerified   []bool
	missingCount int
	// deferred are the segments that cannot be judged yet.
	deferred []receivedPart
}

type receivedPart struct {
	sender *holder
	index  int
	data   []byte
}

// addHolder takes a reply that announces the payload, or that contains it.
func (o *operation) addHolder(announcement *exchange) {
	peer, reply := announcement.query.Contact, &announcement.reply
	if o.isDone() || o.isExcluded(peer) || o.download.findHolder(peer) != nil {
		return
	}
	o.request.PayloadBytes.Add(uint64(len(reply.Payload)))
	o.driver.receivedSize.Add(uint64(len(reply.Payload)))
	announcement.selectPayloadKind()
	added := &holder{exchange: announcement}
	if o.request.Key.Kind == content.KindHeader || len(reply.Layout.PartSizes) == 0 {
		if !o.request.admitWholePayload(reply.Payload) {
			o.err = ErrNotAdmitted
			return
		}
		piece, err := added.evidence.VerifyPayload(reply.Payload)
		if err != nil {
			o.rejectPeer(peer, err)
			return
		}
		o.finishFetch(added, &Result{Piece: piece, Evidence: added.evidence, envelope: reply.Envelope})
		return
	}
	if len(o.variants) == 0 && o.request.AdmitPayload != nil && !o.request.AdmitPayload(reply.Layout.GetSize(), 0) {
		o.err = ErrNotAdmitted
		return
	}
	added.variant = o.findVariant(added)
	added.variant.holders = append(added.variant.holders, added)
	if o.download.startHolder(added, o.getFirstCreditTime(announcement)); reply.Layout.PartSizes[0] == 0 {
		o.verifyPart(receivedPart{sender: added})
	}
}

func (a *assembly) findVariant(added *holder) *variant {
	for _, known := range a.variants {
		if first := known.holders[0]; first.evidence.ID() == added.evidence.ID() && first.reply.Layout.HasSameParts(added.reply.Layout) {
			return known
		}
	}
	partCount := len(added.reply.Layout.PartSizes)
	a.variants = append(a.variants, &variant{parts: make([][]byte, partCount), isVerified: make([]bool, partCount), missingCount: partCount})
	return a.variants[len(a.variants)-1]
}

func (o *operation) verifyPart(part receivedPart) {
	switch target := part.sender.variant; {
	case o.isDone() || target.isVerified[part.index]:
	case o.isExcluded(part.sender.query.Contact):
		o.fetcher.engine.applyEvent(transfer.HolderRejected{Holder: &part.sender.Holder})
	case part.index == 0:
		o.verifyManifest(part)
	case target.encoding == nil:
		target.deferred = append(target.deferred, part)
	default:
		o.verifySegment(part)
	}
}

// openEncoding verifies a manifest with the evidence and the layout of source.
func openEncoding(source *holder, encoded []byte) (*Encoding, error) {
	manifest, err := source.evidence.VerifyManifest(encoded)
	if errors.Is(err, content.ErrShortPrefix) || err == nil && !wire.NewPayloadLayout(manifest, encoded).HasSameParts(source.reply.Layout) {
		err = errFalseLayout
	}
	return &Encoding{Envelope: source.reply.Envelope, Evidence: source.evidence, Manifest: manifest, EncodedManifest: encoded}, err
}

func (o *operation) verifyManifest(part receivedPart) {
	encoding, err := openEncoding(part.sender, part.data)
	if err != nil {
		o.rejectHolder(part.sender, err)
		return
	}
	if !o.request.admitManifest(encoding.Manifest) {
		o.err = ErrNotAdmitted
		return
	}
	part.sender.variant.encoding = encoding
	o.skipUnneededSegments(part.sender)
	o.acceptPart(part)
}

func (o *operation) verifySegment(part receivedPart) {
	target, segmentIndex := part.sender.variant, part.index-1
	if o.request.Key.Kind == content.KindTile {
		// A tile verifies together with its proof, which must be the sender's own. Its manifest is empty.
		target.encoding, _ = openEncoding(part.sender, nil)
	}
	verified, err := target.encoding.Manifest.VerifySegment(segmentIndex, part.data)
	switch err = o.segments.ExplainError(err); {
	case errors.Is(err, ledger.ErrUpgradeRequired):
		o.err = &UpgradeError{Envelope: target.encoding.Envelope, cause: err}
	case errors.Is(err, ledger.ErrUnknownLayout) && slices.Contains(target.isVerified[:part.index], false):
		target.deferred = append(target.deferred, part) // A transaction may yet show an unknown fork.
	case err != nil:
		o.rejectHolder(part.sender, err)
	default:
		if o.segments.Add(verified); o.request.OnSegment != nil && !o.request.Key.Kind.IsDerived() {
			o.request.OnSegment(Segment{target.encoding, segmentIndex, part.data})
		}
		o.acceptPart(part)
	}
}

// acceptPart counts a verified part for every variant that has it, and ends the fetch if that completes one.
func (o *operation) acceptPart(part receivedPart) {
	target := part.sender.variant
	target.parts[part.index] = part.data
	o.markVerified(part.sender, part.index)
	for _, candidate := range o.variants {
		if candidate.encoding != nil && len(o.variants) > 1 {
			o.markSharedSegments(candidate)
		}
		if candidate.missingCount == 0 {
			o.assemblePiece(part.sender, candidate)
			return
		}
	}
	deferred := target.deferred
	target.deferred = nil
	for _, waiting := range deferred {
		o.verifyPart(waiting)
	}
}

func (o *operation) markVerified(source *holder, index int) {
	source.variant.isVerified[index] = true
	source.variant.missingCount--
	o.fetcher.engine.applyEvent(transfer.PartVerified{Holder: &source.Holder, Index: index})
}

func (o *operation) markSharedSegments(target *variant) {
	for segmentIndex, segment := range target.encoding.Manifest.Segments {
		if !target.isVerified[segmentIndex+1] && o.segments.Has(segment.ID) {
			o.markVerified(target.holders[0], segmentIndex+1)
		}
	}
}

func (o *operation) assemblePiece(lastSender *holder, complete *variant) {
	if o.request.Key.Kind == content.KindItem {
		o.assembleItem(lastSender, complete.encoding)
		return
	}
	piece, err := complete.encoding.Manifest.AssemblePiece(&o.segments)
	if o.err = err; err != nil {
		return
	}
	result := &Result{Piece: piece, Evidence: complete.encoding.Evidence, envelope: complete.encoding.Envelope}
	if !slices.ContainsFunc(complete.parts[1:], func(data []byte) bool { return data == nil }) {
		result.parts = complete.parts
	}
	if !o.request.Key.Kind.IsDerived() {
		o.rejectInflatedSizes(result)
	}
	o.finishFetch(lastSender, result)
}

// rejectInflatedSizes rejects the holders that announced more bytes than any
// encoder makes of the result. They lose the race, so no segment exposes them.
// A partial holder only repeats the claim of its source. A complete one
// never announces that size, because it passes on only what content.CanRelayManifest admits.
func (o *operation) rejectInflatedSizes(result *Result) {
	pieceSize := len(result.Header) + len(result.Body) + len(result.Receipts) + len(result.TileHashes)*len(result.Hash)
	for _, candidate := range o.variants {
		for _, claimant := range candidate.holders {
			if claimant.reply.Availability == wire.AvailabilityPartial {
				continue
			}
			if size := claimant.reply.Layout.GetSize(); size > 2*pieceSize && claimant.evidence.ID() == result.Evidence.ID() && !o.isExcluded(claimant.query.Contact) {
				o.rejectHolder(claimant, fmt.Errorf("%w: announced %d bytes for a piece of %d", content.ErrForged, size, pieceSize))
			}
		}
	}
}

func (o *operation) finishFetch(lastSender *holder, result *Result) {
	result.Sender = lastSender.query.Contact
	o.result = result
	o.resolveDisputes(result.Piece)
	o.traceStep(lastSender.query.Contact, StepVerified, nil)
}

func (o *operation) rejectHolder(rejected *holder, err error) {
	o.rejectPeer(rejected.query.Contact, err)
	o.fetcher.engine.applyEvent(transfer.HolderRejected{Holder: &rejected.Holder})
}
