package ethrpc

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
)

const (
	// maxResponseSize fits the largest body and receipt list as hexadecimal JSON.
	maxResponseSize = 256 << 20
	// minSecretLength keeps path segments such as "v3" and "eth" from being
	// redacted out of a server's messages. Passwords are redacted at any length.
	minSecretLength = 4
)

// endpoint is the only holder of the full URL. The RPC client is given just the
// origin, and endpoint restores the rest in RoundTrip, so no error of net/http
// or of the RPC client can contain credentials.
type endpoint struct {
	url       *url.URL
	origin    string
	redactor  *strings.Replacer
	transport *http.Transport
}

func parseEndpoint(rawURL string) (*endpoint, error) {
	parsed, err := url.Parse(strings.TrimSpace(rawURL))
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, errors.New("invalid RPC URL (not shown, since it may contain credentials): expected http[s]://HOST[:PORT][/PATH]")
	}
	transport := httpio.NewTransport()
	transport.MaxIdleConnsPerHost = maxConcurrentRequests
	return &endpoint{url: parsed, origin: parsed.Scheme + "://" + parsed.Host, redactor: newRedactor(parsed), transport: transport}, nil
}

// newRedactor removes credentials from text that a server may have echoed.
func newRedactor(parsed *url.URL) *strings.Replacer {
	query, _ := url.QueryUnescape(parsed.RawQuery) // The raw form covers an invalid query.
	components := strings.Join([]string{parsed.User.Username(), parsed.User.String(), parsed.Path, parsed.RequestURI(), query}, "/")
	secrets := strings.FieldsFunc(components, func(r rune) bool { return strings.ContainsRune("/?&=:", r) })
	secrets = slices.DeleteFunc(secrets, func(secret string) bool { return len(secret) < minSecretLength })
	if parsed.User != nil {
		password, _ := parsed.User.Password()
		secrets = append(secrets, password, encodeBasicCredentials(parsed.User))
	}
	// Longest first, so that a secret that starts with another is removed whole.
	slices.SortFunc(secrets, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	var pairs []string
	for _, secret := range secrets {
		if secret != "" {
			pairs = append(pairs, secret, "[redacted]")
		}
	}
	return strings.NewReplacer(pairs...)
}

func encodeBasicCredentials(user *url.Userinfo) string {
	password, _ := user.Password()
	return base64.StdEncoding.EncodeToString([]byte(user.Username() + ":" + password))
}

// statusError is an HTTP reply other than 200. Redirects are not followed.
type statusError struct {
	code       int
	retryAfter time.Duration
}

func (e *statusError) Error() string {
	return fmt.Sprintf("HTTP status %d %s", e.code, http.StatusText(e.code))
}

// RoundTrip implements http.RoundTripper.
func (e *endpoint) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL = e.url
	if e.url.User != nil {
		request.Header.Set("Authorization", "Basic "+encodeBasicCredentials(e.url.User))
	}
	response, err := e.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, &statusError{code: response.StatusCode, retryAfter: parseRetryAfter(response.Header.Get("Retry-After"), time.Now())}
	}
	response.Body = http.MaxBytesReader(nil, response.Body, maxResponseSize)
	return response, nil
}

// parseRetryAfter returns the delay of a Retry-After header, or 0.
func parseRetryAfter(value string, now time.Time) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(value); err == nil {
		return max(date.Sub(now), 0)
	}
	return 0
}
