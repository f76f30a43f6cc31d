package signer

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
)

func TestCollectorSpreadsLeaseAndRotationThatOneSignerHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signers, configs := createConfigs(t)
		leased := commitmenttest.NewSigners(1).Network
		leased.Lease.Signers = signers.Network.SignerSets[0]
		signers.SignLease(leased.Lease)
		signers.Network.SetPolicy(leased.Policy())
		policy, transport := signers.Network.Policy(), handlerTransport{}
		rotation := &commitment.Rotation{
			RetiredID: policy.ComputeCurrentID(),
			Successor: commitment.SignerSet{Threshold: 4, Keys: policy.GetCurrentSet().Keys},
		}
		for index, config := range configs {
			host := fmt.Sprintf("signer%d.test", index)
			transport[host] = followSize(300)(t, config)
			rotation.SignerURLs = append(rotation.SignerURLs, "http://"+host)
		}
		signers.SignRotation(rotation)
		next := *leased.Lease
		next.Version++
		next.Signers = rotation.Successor
		next.IsRotated = true
		signers.SignLease(&next)
		publisher, collector := createCollector(
			t,
			configs[0],
			nil,
		), createCollector(
			t,
			configs[0],
			rotation.SignerURLs[:1],
		)
		publisher.httpClient.Transport = transport
		collector.httpClient.Transport = transport
		expectError(t, publisher.signers.AdoptLease(next.Encode(), rotation), nil)
		expectError(t, publisher.ExchangePolicy(t.Context(), rotation.SignerURLs[0]), nil)
		synctest.Wait()

		signed, err := collector.CollectCheckpoint(t.Context())
		expectError(t, err, nil)
		for _, config := range configs {
			stored, err := LoadPolicy(policy, config.DataDirectory)
			expectError(t, err, nil)
			expectError(t, stored.Verify(signed.Checkpoint), nil)
			expectError(t, stored.WithoutLease().Verify(signed.Checkpoint), nil)
		}
		expectError(t, policy.Verify(signed.Checkpoint), commitment.ErrSignature)
	})
}

// lockedLog is a log that one goroutine writes while another reads it.
type lockedLog struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (l *lockedLog) Write(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.buffer.Write(data)
}

// takeText returns what was written since the previous call.
func (l *lockedLog) takeText() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return string(l.buffer.Next(l.buffer.Len()))
}

func TestWarningsStartTwentyDaysBeforeExpiryAndEndWithRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		current := commitmenttest.NewSigners(1).Renew(nil, time.Now().Add(21*day))
		var meshPolicy atomic.Pointer[commitment.Policy]
		meshPolicy.Store(new(current.Network.Policy()))
		var log lockedLog
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go FollowLease(
			ctx,
			commitment.NewPolicyTracker(current.Network.Policy(), nil),
			func(context.Context) commitment.Policy { return *meshPolicy.Load() },
			time.Now,
			slog.New(slog.NewTextHandler(&log, nil)),
		)
		requireLog := func(duration time.Duration, expectedText string) {
			t.Helper()
			time.Sleep(duration)
			synctest.Wait()
			if text := log.takeText(); !strings.Contains(text, expectedText) || (text == "") != (expectedText == "") {
				t.Fatalf("the log is %.200q, expected %q", text, expectedText)
			}
		}
		requireLog(day-time.Minute, "")
		requireLog(leaseCheckInterval, "the signer lease expires at")
		requireLog(20*day, "the signer lease expired at")
		meshPolicy.Store(new(current.Renew(nil, time.Now().Add(60*day)).Network.Policy()))
		requireLog(day, "")
	})
}
