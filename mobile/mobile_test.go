package mobile

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

var testKey = strings.Repeat("58", 32)

// formatNetwork returns a network file whose only bootnode never answers.
func formatNetwork(t *testing.T) string {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return fmt.Sprintf(`{"version":1,"network_id":%[1]q,"signer_sets":[{"threshold":1,"keys":[%[1]q]}],"bootnodes":["%[1]s@%v"]}`, testKey, socket.LocalAddr())
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	if _, err := NewClient("{}", nil); err == nil {
		t.Error("accepted an empty network file")
	}
	for _, options := range []Options{{PinnedSize: 1}, {PinnedRoot: testKey}, {PinnedRoot: testKey, PinnedSize: -1}, {PinnedRoot: "12", PinnedSize: 1}} {
		if _, err := NewClient(formatNetwork(t), &options); err == nil || !strings.Contains(err.Error(), "PinnedRoot") {
			t.Errorf("%+v: got error %v, expected one that names PinnedRoot", options, err)
		}
	}
}

func TestErrorCodes(t *testing.T) {
	assertCode := func(expected string, err error) {
		t.Helper()
		if err == nil || GetErrorCode(err.Error()) != expected {
			t.Errorf("got error %v, expected code %s", err, expected)
		}
	}
	wallet, err := NewClient(formatNetwork(t), &Options{PinnedRoot: "0x" + testKey, PinnedSize: 5})
	if err != nil {
		t.Fatal(err)
	}
	for kind, reference := range map[string]string{"tile": "1", "header": "-1", "body": "5"} {
		_, err = wallet.Fetch(kind, reference)
		assertCode(CodeInvalidArgument, err)
	}
	_, err = NewRequest(wallet, "header", "1", 0)
	assertCode(CodeInvalidArgument, err)
	_, err = wallet.FetchItem("12", "1", 0)
	assertCode(CodeInvalidArgument, err)
	_, err = wallet.FetchItem("", "1", -1)
	assertCode(CodeInvalidArgument, err)
	_, err = wallet.OpenRange("header", 2, 1)
	assertCode(CodeInvalidArgument, err)
	for _, filter := range []string{"", "{} {}", `{"fromBlock":"0x1"}`, `{"address":"0x12"}`} {
		_, err = wallet.OpenLogScan(filter, 0, 1)
		assertCode(CodeInvalidArgument, err)
	}
	_, err = NewRequest(nil, "header", "1", 1)
	assertCode(CodeInvalidArgument, err)

	request, err := NewRequest(wallet, "header", "1", 20)
	if err != nil {
		t.Fatal(err)
	}
	_, err = request.Fetch()
	assertCode(CodeUnavailable, err)
	request.Cancel()
	_, err = request.Fetch()
	assertCode(CodeCanceled, err)
	if err := wallet.Close(); err != nil {
		t.Fatal(err)
	}
	_, err = wallet.Fetch("header", "1")
	assertCode(CodeCanceled, err)
}

// gobind succeeds for any package, and marks what it cannot bind with a comment.
func TestGobindBindsTheWholeAPI(t *testing.T) {
	directory := t.TempDir()
	if output, err := exec.Command("go", "tool", "gobind", "-lang=go,java,objc", "-outdir", directory, ".").CombinedOutput(); err != nil {
		t.Fatalf("gobind: %v\n%s", err, output)
	}
	for _, name := range []string{
		"java/mobile/Mobile.java", "java/mobile/Client.java", "java/mobile/Request.java", "java/mobile/Piece.java",
		"java/mobile/HeadListener.java", "java/mobile/Subscription.java", "java/mobile/Range.java", "java/mobile/LogScan.java",
		"java/mobile/Options.java", "java/mobile/Stats.java", "src/gobind/Mobile.objc.h", "src/gobind/go_mobilemain.go",
	} {
		if generated, err := os.ReadFile(filepath.Join(directory, name)); err != nil || strings.Contains(string(generated), "// skipped") {
			t.Errorf("%s is missing (%v) or skips part of the API:\n%s", name, err, generated)
		}
	}
}
