package rpc

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/rs/cors"
)

// restrictHosts prevents DNS rebinding. IP addresses and requests without a Host header
// pass, because that attack needs a domain name.
func restrictHosts(allowedHosts []string, next http.Handler) http.Handler {
	allowedHosts = append([]string{"localhost"}, allowedHosts...)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := (&url.URL{Host: request.Host}).Hostname()
		if request.Host != "" && net.ParseIP(host) == nil && !isAllowed(allowedHosts, host) {
			http.Error(writer, fmt.Sprintf("host %q is not allowed", host), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// restrictOrigins refuses requests from web pages of other origins, and answers
// CORS requests from the allowed ones.
func restrictOrigins(allowedOrigins []string, next http.Handler) http.Handler {
	next = cors.AllowAll().Handler(next)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if origin := request.Header.Get("Origin"); origin != "" && !isAllowed(allowedOrigins, origin) {
			http.Error(writer, fmt.Sprintf("origin %q is not allowed", origin), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func isAllowed(allowList []string, value string) bool {
	return slices.ContainsFunc(allowList, func(allowed string) bool {
		allowed = strings.TrimSuffix(strings.TrimSpace(allowed), "/")
		return allowed == "*" || strings.EqualFold(allowed, value)
	})
}
