package browser

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
)

// maxDelayingHandshakeCount is that of sdk/js/src/mesh/dialer.ts, which gives its reason.
const maxDelayingHandshakeCount = 3

// maxReferringRoundTrip is that of sdk/js/src/mesh/query-state.ts, which gives its reason.
const maxReferringRoundTrip = 70 * time.Millisecond

const referralSuffix = "/nonce/" + gateway.ReferralNonce

// gatewaySession is a session that follows referrals, as in sdk/js/src/mesh/referral.ts.
type gatewaySession struct {
	session
	set *sessionSet
}

func (s gatewaySession) SendRequest(
	ctx context.Context, request gatewayclient.Request,
) (gatewayclient.Response, error) {
	return sendObserved(ctx, s, request, s.sendAndFollowReferral)
}

func (s gatewaySession) sendAndFollowReferral(
	ctx context.Context, request gatewayclient.Request,
) (gatewayclient.Response, error) {
	query := getPayloadQuery(ctx)
	maxHolderCount := maxDelayingHandshakeCount - s.set.dialer.countDelayingHandshakes()
	isWholePiece := request.SizeLimit > gatewayclient.MaxControlSize && !strings.Contains(request.Path, "/from/")
	isNear := s.conn.ConnectionStats().MinRTT <= maxReferringRoundTrip
	if query == nil || query.hasReferral.Load() || !isWholePiece || !isNear || maxHolderCount <= 0 {
		return s.session.SendRequest(ctx, request)
	}
	request.Path += referralSuffix
	response, err := s.session.SendRequest(ctx, request)
	if err != nil || response.Status != gateway.StatusReferral {
		return response, err
	}
	query.hasReferral.Store(true)
	var referral gateway.Referral
	if err := json.Unmarshal(response.Body, &referral); err != nil {
		return response, err
	}
	referral.Holders = slices.DeleteFunc(referral.Holders, s.set.dialer.isPenalized)
	if len(referral.Holders) == 0 {
		request.Path = strings.TrimSuffix(request.Path, referralSuffix)
		return s.session.SendRequest(ctx, request)
	}
	if referral.PayloadSize <= 0 || int64(referral.PayloadSize) > request.SizeLimit {
		return response, fmt.Errorf("referral has %d holders for %d bytes", len(referral.Holders), referral.PayloadSize)
	}
	referral.Holders = referral.Holders[:min(len(referral.Holders), maxHolderCount)]
	body, err := s.set.downloadStripes(ctx, query.kind, referral, request.OnProgress)
	// As with a cache, invalid bytes are no proof against the gateway.
	return gatewayclient.Response{Status: http.StatusOK, Body: body, MayBeCached: true}, err
}
