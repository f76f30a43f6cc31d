package browser

import (
	"bytes"
	_ "embed" // For pageSource.
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/lab/kernelnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

const (
	// loadTimeout bounds the start of a browser, and the wait for an idle one, on a busy machine.
	loadTimeout = 2 * time.Minute
	// exitTimeout bounds the wait for the child processes of a killed browser.
	exitTimeout = 5 * time.Second
)

//go:embed page.html
var pageSource []byte

// GroupConfig describes a Group.
type GroupConfig struct {
	// Program is Chromium or Firefox.
	Program      string
	ProcessCount int
	// SDKBundle is the content of nuvola.min.js.
	SDKBundle, NetworkFile []byte
	Network                *kernelnet.Network
	// Entries are the only HTTPS servers that the browsers trust.
	Entries []*kernelnet.HTTPSServer
}

// Group is a set of browser processes. Each has its own network namespace, and shows one page at a time.
type Group struct {
	config    GroupConfig
	processes []*process
	idlePages chan *RealPage
}

// StartGroup returns once every process has loaded its first page.
func StartGroup(config GroupConfig) (*Group, error) {
	g := &Group{config: config, idlePages: make(chan *RealPage, config.ProcessCount)}
	var starts errgroup.Group
	for range config.ProcessCount {
		added := &process{group: g, loaded: make(chan struct{}), exited: make(chan struct{})}
		g.processes = append(g.processes, added)
		starts.Go(added.start)
	}
	if err := starts.Wait(); err != nil {
		return nil, errors.Join(fmt.Errorf("start %s: %w", config.Program, err), g.Close())
	}
	return g, nil
}

// OpenPage waits for a page that has sent no request yet, and moves it to attachment.
func (g *Group) OpenPage(attachment kernelnet.Attachment) (*RealPage, error) {
	select {
	case page := <-g.idlePages:
		page.process.host.SetAttachment(attachment)
		return page, nil
	case <-time.After(loadTimeout):
		return nil, fmt.Errorf("none of %d %s processes became idle within %s", g.config.ProcessCount, g.config.Program, loadTimeout)
	}
}

// Close ends the processes and deletes their profiles.
func (g *Group) Close() error {
	var stops errgroup.Group
	for _, started := range g.processes {
		stops.Go(started.stop)
	}
	return stops.Wait()
}

// process is one browser, and the server of its pages.
type process struct {
	group            *Group
	host             *kernelnet.Host
	server           http.Server
	profileDirectory string
	command          *exec.Cmd
	// loaded is closed at the first poll of the first page, and exited after the process has ended.
	loaded, exited chan struct{}
	markLoaded     sync.Once
	pageCount      atomic.Uint32
	// pages maps the host of a URL to a *RealPage.
	pages sync.Map
}

// allocatePageURL returns a new site. Browsers share no connection or cache between sites.
func (p *process) allocatePageURL() string {
	count := p.pageCount.Add(1)
	return fmt.Sprintf("http://127.0.%d.%d/", byte(count>>8), byte(count))
}

func (p *process) start() (err error) {
	config := p.group.config
	if p.host, err = config.Network.AddIsolatedClient(kernelnet.Attachment{Link: link.New(netsim.Config{}, 0)}); err != nil {
		return err
	}
	if p.profileDirectory, err = os.MkdirTemp("", "nuvola-"+config.Program+"-"); err != nil {
		return err
	}
	command, err := prepareCommand(config, p.profileDirectory, p.allocatePageURL())
	if err != nil {
		return err
	}
	p.server.Handler = p.newHandler()
	if err := p.host.RunInNamespace(func() error { return p.startServerAndCommand(command) }); err != nil {
		return err
	}
	select {
	case <-p.loaded:
		return nil
	case <-p.exited:
		return fmt.Errorf("%s: %.2000s", command.ProcessState, command.Stderr)
	case <-time.After(loadTimeout):
		return fmt.Errorf("no page has loaded the SDK within %s", loadTimeout)
	}
}

func (p *process) startServerAndCommand(command *exec.Cmd) error {
	listener, err := net.Listen("tcp4", ":80")
	if err != nil {
		return err
	}
	go func() { _ = p.server.Serve(listener) }()
	// The children of the browser inherit the pipe, so Wait returns after they have exited too.
	command.Stderr, command.WaitDelay = new(bytes.Buffer), exitTimeout
	if err := command.Start(); err != nil {
		return err
	}
	p.command = command
	go func() {
		_ = command.Wait()
		close(p.exited)
	}()
	return nil
}

func (p *process) newHandler() http.Handler {
	mux := http.NewServeMux()
	addFile := func(pattern, contentType string, data []byte) {
		mux.HandleFunc("GET "+pattern, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", contentType)
			_, _ = writer.Write(data)
		})
	}
	addFile("/{$}", "text/html", pageSource)
	addFile("/sdk.js", "text/javascript", p.group.config.SDKBundle)
	addFile("/network.json", "application/json", p.group.config.NetworkFile)
	mux.HandleFunc("POST /command", func(writer http.ResponseWriter, request *http.Request) {
		p.getPage(request.Host).serveCommand(writer, request)
	})
	mux.HandleFunc("POST /result", func(writer http.ResponseWriter, request *http.Request) {
		p.getPage(request.Host).receiveResult(writer, request)
	})
	return mux
}

// getPage makes a page idle at its first request.
func (p *process) getPage(host string) *RealPage {
	page, exists := p.pages.LoadOrStore(host, &RealPage{process: p, commands: make(chan command), closed: make(chan struct{})})
	if !exists {
		p.group.idlePages <- page.(*RealPage)
		p.markLoaded.Do(func() { close(p.loaded) })
	}
	return page.(*RealPage)
}

func (p *process) stop() error {
	if p.command != nil {
		_ = p.command.Process.Kill() // It fails if the process has exited.
		<-p.exited
	}
	if p.host != nil {
		p.host.Close()
	}
	return errors.Join(p.server.Close(), os.RemoveAll(p.profileDirectory))
}
