package coordinator

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func sendRequest(handler http.Handler, method, path, body string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(method, path, strings.NewReader(body)))
	return recorder
}

func TestBarrierGivesAllHostsOneResultAndDropsALostHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := NewHandler(Config{HostCount: 10})
		arrive := func(name string, host int) string {
			return sendRequest(handler, http.MethodPut, fmt.Sprintf("/barriers/%s/%d", name, host), fmt.Sprint(host)).Body.String()
		}
		for host := range 9 {
			time.Sleep(stragglerTimeout)
			if result := arrive("first", 8-host); result != "" {
				t.Fatalf("result is %q after %d of 10 hosts", result, host+1)
			}
		}
		time.Sleep(stragglerTimeout)
		expected := fmt.Sprintf("%d\n012345678", time.Now().Unix())
		for host := range 9 {
			if result := arrive("first", host); result != expected {
				t.Errorf("host %d got %q, expected %q", host, result, expected)
			}
			time.Sleep(time.Second)
		}
		for host := range 9 {
			if result := arrive("second", host); (result != "") != (host == 8) {
				t.Errorf("result is %q after %d of the 9 remaining hosts", result, host+1)
			}
		}
	})
}

func TestResultsStayInTheirDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "results")
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	handler := NewHandler(Config{Results: root})
	sendRequest(handler, http.MethodPut, "/results/load/7/log", "text")
	if content, err := os.ReadFile(filepath.Join(directory, "load", "7", "log")); string(content) != "text" {
		t.Errorf("file has %q, error %v", content, err)
	}
	for _, path := range []string{"/results/%2E%2E/7/log", "/results/load/7/..%2F..%2F..%2Flog"} {
		if code := sendRequest(handler, http.MethodPut, path, "text").Code; code != http.StatusBadRequest {
			t.Errorf("%s: status is %d, expected 400", path, code)
		}
	}
}
