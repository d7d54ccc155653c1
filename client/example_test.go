package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/dosmark/tidemark/client"
)

func Example() {
	c, err := client.New(client.Options{Endpoints: endpoints, TLS: tlsConfig})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()
	ctx := context.Background()

	cursor, err := c.Put(ctx, "policy/billing", []byte("allow checkout"))
	if err != nil {
		log.Panic(err)
	}
	result, err := c.Get(ctx, "policy/billing")
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(string(result.Value), result.Version == cursor)
	// Output: allow checkout true
}

// A transaction moves a route only if nobody has changed it since it was read.
func ExampleClient_Transact() {
	c, err := client.New(client.Options{Endpoints: endpoints, TLS: tlsConfig})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()
	ctx := context.Background()

	version, err := c.Put(ctx, "route/old", []byte("eu-west"))
	if err != nil {
		log.Panic(err)
	}
	move := client.Transaction{
		Conditions: []client.Condition{{Key: "route/old", Version: version}},
		Operations: []client.Operation{client.NewDelete("route/old"), client.NewPut("route/new", []byte("eu-west"))},
	}
	for range 2 {
		switch _, err := c.Transact(ctx, move); {
		case err == nil:
			fmt.Println("saved")
		case errors.Is(err, client.ErrConditionFailed):
			fmt.Println("refused: the route has changed")
		case errors.Is(err, client.ErrRefused):
			fmt.Println("refused; it is safe to try again:", err)
		default:
			fmt.Println("unknown; it may still be saved:", err)
		}
	}
	// Output:
	// saved
	// refused: the route has changed
}

// A mirror lists a prefix, then follows it from the cursor of the list.
func ExampleClient_Watch() {
	c, err := client.New(client.Options{Endpoints: endpoints, TLS: tlsConfig})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()
	ctx := context.Background()

	mirror := map[string]string{}
	var cursor uint64
	for page, err := range c.List(ctx, "limit/") {
		if err != nil {
			log.Panic(err)
		}
		for _, record := range page.Records {
			mirror[record.Key] = string(record.Value)
		}
		cursor = page.Cursor
	}

	written, err := c.Put(ctx, "limit/search", []byte("100/s"))
	if err != nil {
		log.Panic(err)
	}

	for update, err := range c.Watch(ctx, "limit/", cursor) {
		if err != nil {
			log.Panic(err) // On client.ErrTrimmed, a long-running program lists again.
		}
		for _, event := range update.Events {
			if event.Deleted {
				delete(mirror, event.Key)
			} else {
				mirror[event.Key] = string(event.Value)
			}
		}
		if update.Cursor >= written {
			break
		}
	}
	fmt.Println(mirror)
	// Output: map[limit/search:100/s]
}
