package browser

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// The values of GroupConfig.Program. The environment variables CHROMIUM and FIREFOX override their executables.
const (
	Chromium = "chromium"
	Firefox  = "firefox"
)

// firefoxPreferences turn off name resolution and the first-run pages.
const firefoxPreferences = `user_pref("network.dns.native-is-localhost", true);
user_pref("network.trr.mode", 5);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);
user_pref("datareporting.policy.dataSubmissionEnabled", false);
user_pref("browser.startup.homepage_override.mstone", "ignore");
user_pref("browser.sessionhistory.max_total_viewers", 0);
`

// prepareCommand fills profileDirectory, and returns the command that shows pageURL without a window.
func prepareCommand(config GroupConfig, profileDirectory, pageURL string) (command *exec.Cmd, err error) {
	if config.Program == Chromium {
		command = exec.Command(cmp.Or(os.Getenv("CHROMIUM"), "chromium"), listChromiumArguments(config, profileDirectory)...)
	} else {
		command = exec.Command(cmp.Or(os.Getenv("FIREFOX"), "firefox-esr"), "--no-remote", "--profile", profileDirectory)
		err = writeFirefoxProfile(config, profileDirectory)
	}
	command.Args = append(command.Args, "--headless", pageURL)
	command.Env = append(os.Environ(), "HOME="+profileDirectory, "TMPDIR="+profileDirectory)
	return command, err
}

func listChromiumArguments(config GroupConfig, profileDirectory string) []string {
	var keyHashes []string
	for _, entry := range config.Entries {
		hash := sha256.Sum256(entry.Certificate.RawSubjectPublicKeyInfo)
		keyHashes = append(keyHashes, base64.StdEncoding.EncodeToString(hash[:]))
	}
	arguments := []string{
		"--user-data-dir=" + profileDirectory, "--ignore-certificate-errors-spki-list=" + strings.Join(keyHashes, ","),
		"--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
		"--disable-back-forward-cache", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root otherwise.
	}
	return arguments
}

func writeFirefoxProfile(config GroupConfig, directory string) error {
	const sha256Identifier = "OID.2.16.840.1.101.3.4.2.1"
	var overrides []byte
	for _, entry := range config.Entries {
		fingerprint := strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(entry.Certificate.Raw)), " ", ":")
		overrides = fmt.Appendf(overrides, "%s:\t%s\t%s\t\n", entry.URL.Host, sha256Identifier, fingerprint)
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "cert_override.txt"), overrides, 0o600),
		os.WriteFile(filepath.Join(directory, "user.js"), []byte(firefoxPreferences), 0o600))
}
