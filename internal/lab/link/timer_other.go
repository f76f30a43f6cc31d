//go:build !linux

package link

var newPlatformTimer = newRuntimeTimer
