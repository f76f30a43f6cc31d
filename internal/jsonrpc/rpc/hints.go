package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// hintTimeout leaves time for an error before viem's timeout of 10 s.
	hintTimeout = 5 * time.Second
	// maxHintSize holds the largest transaction that EIP-7825 allows, 1.7 MB, in hexadecimal.
	maxHintSize = 4 << 20
)

var (
	// ErrNoHint means that a HintSource gave no position, which proves nothing about the transaction.
	ErrNoHint = errors.New("the hint endpoint gave no position")
	// errPendingHint also matches ErrNoHint.
	errPendingHint = fmt.Errorf("%w: it reports the transaction as pending", ErrNoHint)
)

// Position is a claim about where a transaction is.
type Position struct {
	BlockNumber, Index uint64
}

// HintSource asks an untrusted JSON-RPC endpoint where transactions are. Its errors
// never contain the path, query or user of its URL.
type HintSource struct {
	url    string
	client http.Client
}

// NewHintSource returns the source at an HTTP or HTTPS URL.
func NewHintSource(location string) (*HintSource, error) {
	parsed, err := url.Parse(strings.TrimSpace(location))
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New(
			"invalid hint URL (not shown, since it may contain credentials): expected http[s]://HOST[:PORT][/PATH]",
		)
	}
	// A redirect would let the endpoint aim requests at other hosts.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &HintSource{
		parsed.String(),
		http.Client{Transport: httpio.NewTransport(), Timeout: hintTimeout, CheckRedirect: refuseRedirect},
	}, nil
}

// FindPosition returns the endpoint's claim, or an error that matches ErrNoHint.
func (s *HintSource) FindPosition(ctx context.Context, hash ledger.Hash) (Position, error) {
	var reply struct {
		Result *struct{ BlockNumber, TransactionIndex *hexutil.Uint64 }
		Error  *struct{ Code int }
	}
	switch err := s.callMethod(ctx, hash, &reply); {
	case err != nil:
		return Position{}, fmt.Errorf("%w: %s", ErrNoHint, err.Error())
	case reply.Error != nil:
		return Position{}, fmt.Errorf("%w: it answered with error code %d", ErrNoHint, reply.Error.Code)
	case reply.Result == nil:
		return Position{}, fmt.Errorf("%w: it does not know transaction %v", ErrNoHint, hash)
	case reply.Result.BlockNumber == nil || reply.Result.TransactionIndex == nil:
		return Position{}, errPendingHint
	default:
		return Position{uint64(*reply.Result.BlockNumber), uint64(*reply.Result.TransactionIndex)}, nil
	}
}

func (s *HintSource) callMethod(ctx context.Context, hash ledger.Hash, reply any) error {
	body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"eth_getTransactionByHash","params":["%s"]}`, hash.Hex())
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, strings.NewReader(body))
	if err != nil {
		return errors.Unwrap(err) // The outer error has the URL.
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := s.client.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	if json.NewDecoder(io.LimitReader(response.Body, maxHintSize)).Decode(reply) != nil {
		return fmt.Errorf(
			"its reply has HTTP status %d, and is no transaction of at most %d bytes",
			response.StatusCode,
			maxHintSize,
		)
	}
	return nil
}
