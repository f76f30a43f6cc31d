package gatewayclient

import "time"

// BanPeer bans the peer at url, as an error of Query.Accept that matches content.ErrForged does.
// Query.Accept may call it.
func (p *Pool) BanPeer(url string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bannedUntil[url] = time.Now().Add(banTime)
}
