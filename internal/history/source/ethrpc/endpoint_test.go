package ethrpc

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestErrorsOmitCredentials(t *testing.T) {
	const requestURI = "/v3/SECRETpath?apikey=SECRET%2Bquery"
	describeRequest := func(r *http.Request) string {
		user, password, _ := r.BasicAuth()
		if user != "SECRETuser" || password != "SECRET@password" || r.RequestURI != requestURI {
			t.Errorf("the server received %s, %s and %s", user, password, r.RequestURI)
		}
		return strings.Join([]string{user, password, r.RequestURI, r.URL.Query().Get("apikey"), r.Header.Get("Authorization")}, " ")
	}
	for name, handler := range map[string]http.HandlerFunc{
		"HTTP error": func(w http.ResponseWriter, r *http.Request) {
			http.Error(w, describeRequest(r), http.StatusUnauthorized)
		},
		"redirect":          func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, r.RequestURI, http.StatusFound) },
		"closed connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"JSON-RPC error": func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprintf(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32000,"message":%q}}`, describeRequest(r))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(handler)
			defer server.Close()
			_, err := Open(t.Context(), "http://SECRETuser:SECRET%40password@"+server.Listener.Addr().String()+requestURI, Options{})
			encoded := encodeBasicCredentials(url.UserPassword("SECRETuser", "SECRET@password"))
			if err == nil || strings.Contains(err.Error(), "SECRET") || strings.Contains(err.Error(), encoded) || !strings.Contains(err.Error(), server.URL) {
				t.Errorf("error = %v, expected the origin and no credentials", err)
			}
		})
	}
}

func TestInvalidURLIsNotShown(t *testing.T) {
	for _, rawURL := range []string{"SECRET", "ws://127.0.0.1/SECRET", "http://a:SECRET%zz@127.0.0.1", "http:///SECRET", "127.0.0.1:8545/SECRET"} {
		if _, err := parseEndpoint(rawURL); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("parseEndpoint(%q): error = %v", rawURL, err)
		}
	}
}

func TestParseRetryAfter(t *testing.T) {
	now := time.Unix(1e9, 0).UTC()
	for value, expected := range map[string]time.Duration{"": 0, "-1": 0, "3": 3 * time.Second, now.Add(time.Minute).Format(http.TimeFormat): time.Minute} {
		if actual := parseRetryAfter(value, now); actual != expected {
			t.Errorf("parseRetryAfter(%q) = %v, expected %v", value, actual, expected)
		}
	}
}
