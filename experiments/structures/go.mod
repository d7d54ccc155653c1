module github.com/dosmark/tidemark/experiments/structures

go 1.26.0

require (
	github.com/dosmark/tidemark v0.0.0
	github.com/gammazero/deque v1.2.6
	github.com/puzpuzpuz/xsync/v4 v4.6.0
)

require (
	golang.org/x/sync v0.25.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
)

replace github.com/dosmark/tidemark => ../..
