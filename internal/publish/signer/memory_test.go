package signer

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
)

func TestIncompleteRotationRequestsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 100
		_, configs := createConfigs(t)
		s, _ := startService(t, configs[0])
		statusCodes := make(chan int, requestCount)
		postBody := func(body io.Reader) int {
			response := httptest.NewRecorder()
			s.serveRotations(response, httptest.NewRequest(http.MethodPost, rotationsPath, body))
			return response.Code
		}
		for range requestCount {
			body, _ := io.Pipe()
			defer body.Close()
			go func() { statusCodes <- postBody(body) }()
		}
		synctest.Wait()
		if count := requestCount - len(statusCodes); count != maxLargeBodyCount {
			t.Errorf("%d bodies are being read, expected %d", count, maxLargeBodyCount)
		}
		if statusCode := postBody(nil); statusCode != http.StatusOK {
			t.Errorf("a small request has status %d, expected 200", statusCode)
		}
	})
}
