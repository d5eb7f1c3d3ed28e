package coordinator

import (
	"strings"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Client tells an operator who began a transaction. It is immutable.
type Client struct {
	// Name is the one that the client gave itself, and Address the remote address of its connection.
	Name, Address string
}

// NewClient copies name, cut to parakvv1.MaxClientNameBytes. It drops invalid UTF-8, which no protobuf string may contain.
func NewClient(name, address string) *Client {
	name = name[:min(len(name), parakvv1.MaxClientNameBytes)]
	return &Client{Name: strings.Clone(strings.ToValidUTF8(name, "")), Address: address}
}

// ConnectedCaller is a Caller whose request came from a client.
type ConnectedCaller interface {
	// GetOrigin returns nil for what is unknown. A request that another node has forwarded has no Connection.
	GetOrigin() (*Client, *Connection)
}

// GetOrigin is ConnectedCaller.GetOrigin for any caller. The Client is empty instead of nil.
func GetOrigin(caller Caller) (client *Client, connection *Connection) {
	if connected, isConnected := caller.(ConnectedCaller); isConnected {
		client, connection = connected.GetOrigin()
	}
	if client == nil {
		return &unknownClient, connection
	}
	return client, connection
}

var unknownClient Client
