//go:build !unix

package datadir

// restoreOwner does nothing, because new files inherit the access rights of their directory.
func (d *Directory) restoreOwner() error { return nil }
