package rpcproxy

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
)

// maxErrorSize bounds the body of a response with an error status, which is read outside the memory budget.
const maxErrorSize = 256 << 10

// statusError is an HTTP status outside 200-299.
type statusError int

func (e statusError) Error() string {
	return fmt.Sprintf("the upstream replied with HTTP status %d", int(e))
}

// httpTransport is the callTransport for an HTTP URL.
type httpTransport struct {
	url    string
	client *http.Client
}

func newHTTPTransport(location *url.URL, dialer *countingDialer) httpTransport {
	transport := httpio.NewTransport()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
	transport.DialContext = dialer.dialContext
	// Without TLS the node is near, and compression would only add delay.
	transport.DisableCompression = location.Scheme == "http"
	return httpTransport{location.String(), &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (t httpTransport) exchangeMessages(ctx context.Context, request []byte, readReply func(io.Reader) error) error {
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, t.url, bytes.NewReader(request))
	if err != nil {
		return err
	}
	post.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {"application/json"}}
	response, err := t.client.Do(post)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusMultipleChoices {
		return readReply(response.Body)
	}
	// Some clients and providers send a JSON-RPC error with such a status.
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
	var decoded struct{ Error callError }
	if err != nil || json.Unmarshal(body, &decoded) != nil || decoded.Error.Code == 0 {
		return statusError(response.StatusCode)
	}
	return readReply(bytes.NewReader(body))
}

func (t httpTransport) closeIdleConnections() { t.client.CloseIdleConnections() }
