package dial

import "net"

// IsLoopback takes localhost only in lower case, since net/http sends any other spelling to HTTP_PROXY.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
