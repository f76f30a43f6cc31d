package scenario

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/kernelnet"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// webServer serves one file over HTTP and HTTPS. It has its own network, because
// one goroutine forwards all packets of a namespace.
type webServer struct {
	network  *kernelnet.Network
	https    *kernelnet.HTTPSServer
	plain    http.Server
	plainURL string
}

// start places the server on path, with the MTU of clientLink. Call close afterwards, even after an error.
func (s *webServer) start(file []byte, path, clientLink netsim.Config, congestionControl string) (err error) {
	if s.network, err = kernelnet.New(kernelnet.Config{MTU: cmp.Or(clientLink.MTU, path.MTU), CongestionControl: congestionControl}); err != nil {
		return err
	}
	s.plain.Handler = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", strconv.Itoa(len(file)))
		_, _ = writer.Write(file)
	})
	host := s.network.AddServer(newAttachment(path))
	if s.https, err = host.StartHTTPSServer(s.plain.Handler); err != nil {
		return err
	}
	listener, err := host.Listen()
	if err != nil {
		return err
	}
	go func() { _ = s.plain.Serve(listener) }()
	s.plainURL = "http://" + listener.Addr().String()
	return nil
}

// downloadURL reads the file over a new connection from a client behind attachment.
func (s *webServer) downloadURL(ctx context.Context, attachment kernelnet.Attachment, url string, timeout time.Duration) downloadSample {
	httpClient := s.network.AddClient(attachment).NewHTTPClient(kernelnet.CollectCertificates(s.https))
	defer httpClient.CloseIdleConnections()
	return downloadSample{elapsedMs: timeDownload(ctx, timeout, func(ctx context.Context) error {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil) // The URL is valid.
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		return err
	})}
}

func (s *webServer) close() {
	_ = s.plain.Close()
	if s.https != nil {
		_ = s.https.Close()
	}
	if s.network != nil {
		s.network.Close()
	}
}
