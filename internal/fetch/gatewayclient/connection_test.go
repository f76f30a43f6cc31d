package gatewayclient

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestReplyPassesProxyThatReplacesErrorBodies(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.URL.Path, "/nonce/wrapped") {
			http.NotFound(writer, request)
			return
		}
		writer.Header().Set("Content-Type", replyContentType)
		writer.Header().Set("Nuvola-Status", "404")
		writer.WriteHeader(http.StatusNonAuthoritativeInfo)
		_, _ = io.WriteString(writer, "proof")
	}))
	defer server.Close()
	response, err := httpConnection{server.Client(), server.URL}.SendRequest(t.Context(), Request{Path: "/v1/header/1", SizeLimit: MaxControlSize})
	if err != nil || response.Status != http.StatusNotFound || string(response.Body) != "proof" {
		t.Errorf("got %+v, %v, expected status 404 and the gateway's body", response, err)
	}
}
