package serving

import (
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// maxFarContactCount contacts cover three regions that a referral lacks, and add about 260 bytes.
const maxFarContactCount = 6

// addFarRegions lets a new wallet that is far from this node find its own region. A wallet with a checkpoint has had
// that chance. It keeps reply within replyLimit bytes and two datagrams.
func (s *Server) addFarRegions(reply *wire.GetReply, request *wire.Get, found resolution, replyLimit int) {
	if request.Purpose != wire.PurposeInteractive || request.KnownCheckpoint != (wire.Digest{}) ||
		request.ReferralCount <= wire.ShortReplyReferralCount {
		return
	}
	var slotBlock *uint64
	if found.envelope.IsProven && found.missingKey.Kind == content.KindBlock &&
		wire.IsInSlotWindow(found.envelope.Number, s.archive.GetState().Checkpoint().CommittedCount()) {
		slotBlock = &found.envelope.Number
	}
	count := len(reply.Contacts)
	maxCount := min(maxFarContactCount, countFittingContacts(reply, min(replyLimit, pairSize)))
	maxCount = min(maxCount, wire.MaxReferralCount-count)
	reply.Contacts = s.table.AddFarRegions(reply.Contacts, found.id.Position(), slotBlock, maxCount, time.Now())
	reply.RoundTrips = append(reply.RoundTrips, s.table.EncodeRoundTrips(reply.Contacts[count:])...)
}
