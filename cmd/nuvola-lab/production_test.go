//go:build linux

package main

import (
	"regexp"
	"strings"
	"testing"
)

// maxDigestLength lets a tool that shows the last 2,000 characters show the digest and the last line.
const maxDigestLength = 1800

func TestProductionScenarioReportsEveryFigure(t *testing.T) {
	requireNamespaces(t)
	const words = "scenario production --nodes 20 --blocks 40 --block-size 3kB --live-block-size 30kB --empty-blocks 20" +
		" --fast-blocks 12 --fast-interval 200ms --setup-time 0s --settle-time 0s --warm-up 1s --duration 4s --rate 30 --polls"
	// The exit code is that of the speed targets, which this test does not judge.
	result := startLab(t, words, "--dir", t.TempDir()).Wait(t)
	for _, pattern := range []string{
		`(?m)^recent header +native +wifi +\d+ `,
		`(?m)^payload +page +\w+ +\d+ `,
		`(?m)^poll +native +wifi +\d+ `,
		`(?m)^Get/\w+ +[\d.]+ `,
		`P1 holds.*\nP2 holds.*\nP4 holds.*\nP5 holds`,
		`\nscenario=production nodes=20 .* wrong=0 cpu_ms_per_fetch=[1-9][\d.]+ requests_per_fetch=[1-9][\d.]+` +
			` upload_per_verified_byte=[\d.]+\n$`,
	} {
		if !regexp.MustCompile(pattern).MatchString(result.Stdout) {
			t.Fatalf("the report does not match %q:\n%s%s", pattern, result.Stdout, result.Stderr)
		}
	}
	digestStart := strings.LastIndex(result.Stdout, "\n\n")
	if digest := result.Stdout[digestStart:strings.LastIndex(result.Stdout, "scenario=")]; len(digest) > maxDigestLength {
		t.Errorf("the digest has %d characters, expected at most %d:%s", len(digest), maxDigestLength, digest)
	}
}
