package httpio

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
)

// statusClient keeps no connections: it contacts thousands of processes once.
var statusClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// StatusError is a response whose status is not 200.
type StatusError struct {
	URL  string
	Code int
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("%s answered %d %s", e.URL, e.Code, http.StatusText(e.Code))
}

// FetchJSON decodes the JSON at url into value. It uses no proxy, and no timeout but that of ctx.
func FetchJSON(ctx context.Context, url string, value any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := statusClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return &StatusError{URL: url, Code: response.StatusCode}
	}
	if err := json.NewDecoder(response.Body).Decode(value); err != nil {
		return fmt.Errorf("parse the reply of %s: %w", url, err)
	}
	return nil
}
