package node

func (n *Node) persistOwnRevocation() {}
