package client_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"log"
	mathrand "math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// A mirror answers from memory, and a confirmation covers it.
func ExampleMirror() {
	ctx := context.Background()
	mirror, err := client.OpenMirror(ctx, client.MirrorOptions{Endpoints: endpoints, TLS: tlsConfig, Prefixes: []string{"access/payments/"}})
	if err != nil {
		log.Panic(err)
	}
	defer mirror.Close()

	c, err := client.New(client.Options{Endpoints: endpoints, TLS: tlsConfig})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()
	revocation := client.Transaction{Operations: []client.Operation{client.NewPut("access/payments/checkout", []byte("deny"))}}
	if _, err := c.TransactAndWaitFleet(ctx, revocation); err != nil {
		log.Panic(err)
	}

	result, err := mirror.Get("access/payments/checkout")
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(string(result.Value))
	// Output: deny
}

// mirrorFixture is a client of the real cluster, and a prefix that no other test uses.
type mirrorFixture struct {
	t      testing.TB
	ctx    context.Context
	client *client.Client
	prefix string
}

func newMirrorFixture(t testing.TB) mirrorFixture {
	c, err := client.New(client.Options{Endpoints: endpoints, TLS: tlsConfig})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return mirrorFixture{t, testnode.NewContext(t), c, "mirror/" + rand.Text() + "/"}
}

func (f mirrorFixture) getOptions() client.MirrorOptions {
	return client.MirrorOptions{Endpoints: endpoints, TLS: tlsConfig, Prefixes: []string{f.prefix}}
}

func (f mirrorFixture) openMirror(options client.MirrorOptions) *client.Mirror {
	mirror, err := client.OpenMirror(f.ctx, options)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { mirror.Close() })
	return mirror
}

// confirmWrite returns once every mirror shows the operations.
func (f mirrorFixture) confirmWrite(operations ...client.Operation) uint64 {
	confirmation, err := f.client.TransactAndWaitFleet(f.ctx, client.Transaction{Operations: operations})
	require.NoError(f.t, err)
	return confirmation.Cursor
}

func TestMirrorReadsAtOneCursor(t *testing.T) {
	t.Parallel()
	f := newMirrorFixture(t)
	first := f.confirmWrite(client.NewPut(f.prefix+"b", []byte("1")), client.NewPut(f.prefix+"a", nil))
	mirror := f.openMirror(f.getOptions())
	earlier, err := mirror.GetView()
	require.NoError(t, err)
	second := f.confirmWrite(client.NewDelete(f.prefix+"b"), client.NewPut(f.prefix+"c", []byte("2")))

	page, err := mirror.List(f.prefix)
	require.NoError(t, err)
	require.GreaterOrEqual(t, page.Cursor, second)
	require.Equal(t, []client.Record{{Key: f.prefix + "a", Version: first}, {Key: f.prefix + "c", Value: []byte("2"), Version: second}}, page.Records)
	record, err := earlier.Get(f.prefix + "b")
	require.NoError(t, err)
	require.Equal(t, first, record.Version)

	_, err = mirror.Get("other")
	require.ErrorIs(t, err, client.ErrNotMirrored)
	_, err = mirror.List("mirror/")
	require.ErrorIs(t, err, client.ErrNotMirrored)
	_, err = client.View{}.Get(f.prefix)
	require.Error(t, err)

	otherCursor, err := f.client.Put(f.ctx, "mirror/other", nil)
	require.NoError(t, err)
	view, err := mirror.WaitForCursor(f.ctx, otherCursor)
	require.NoError(t, err)
	require.GreaterOrEqual(t, view.Cursor, otherCursor)

	require.NoError(t, mirror.Close())
	_, err = mirror.Get(f.prefix + "a")
	require.ErrorIs(t, err, client.ErrClosed)
	_, err = mirror.WaitForCursor(f.ctx, 1<<60)
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestMirrorFollowsEditsOfALargeValue(t *testing.T) {
	t.Parallel()
	f := newMirrorFixture(t)
	mirror, value := f.openMirror(f.getOptions()), make([]byte, 15<<10)
	rand.Read(value)
	for index := range 10 {
		value[index*1000]++
		f.confirmWrite(client.NewPut(f.prefix+"policy", value))
		result, err := mirror.Get(f.prefix + "policy")
		require.NoError(t, err)
		require.Equal(t, value, result.Value)
	}
}

func TestMirrorWatchSkipsToTheNewestState(t *testing.T) {
	t.Parallel()
	f := newMirrorFixture(t)
	first := f.confirmWrite(client.NewPut(f.prefix+"a", []byte("1")), client.NewPut(f.prefix+"b", []byte("1")))
	mirror := f.openMirror(f.getOptions())
	next, stop := iter.Pull2(mirror.Watch(f.ctx))
	defer stop()
	receiveEvents := func() client.MirrorUpdate {
		for {
			update, err, _ := next()
			if require.NoError(t, err); len(update.Events) > 0 {
				return update
			}
		}
	}
	require.Equal(t, []client.Event{{Key: f.prefix + "a", Value: []byte("1"), Cursor: first}, {Key: f.prefix + "b", Value: []byte("1"), Cursor: first}}, receiveEvents().Events)

	f.confirmWrite(client.NewPut(f.prefix+"a", []byte("2")), client.NewPut(f.prefix+"c", nil))
	last := f.confirmWrite(client.NewPut(f.prefix+"a", []byte("3")), client.NewDelete(f.prefix+"b"), client.NewDelete(f.prefix+"c"))
	update := receiveEvents()
	require.Equal(t, []client.Event{{Key: f.prefix + "a", Value: []byte("3"), Cursor: last}, {Key: f.prefix + "b", Cursor: update.Cursor, Deleted: true}}, update.Events)

	require.NoError(t, mirror.Close())
	_, err, _ := next()
	require.ErrorIs(t, err, client.ErrClosed)
}

func TestMirrorServesNoKeyAfterItsTTL(t *testing.T) {
	t.Parallel()
	const ttl = 500 * time.Millisecond
	f := newMirrorFixture(t)
	mirror := f.openMirror(f.getOptions())
	f.confirmWrite(client.NewPutWithTTL(f.prefix+"short", nil, ttl), client.NewPutWithTTL(f.prefix+"long", nil, time.Hour))
	time.Sleep(ttl)
	page, err := mirror.List(f.prefix)
	require.NoError(t, err)
	require.Len(t, page.Records, 1)
	require.True(t, page.Records[0].HasLease)
	require.InDelta(t, time.Hour, page.Records[0].TTL, float64(time.Minute))
}

func TestOpenMirrorNamesTheCause(t *testing.T) {
	t.Parallel()
	f := newMirrorFixture(t)
	f.confirmWrite(client.NewPut(f.prefix+"a", make([]byte, 2000)))
	for expected, edit := range map[string]func(*client.MirrorOptions){
		"exceed its memory limit of 1000 bytes": func(o *client.MirrorOptions) { o.MaxMemory = 1000 },
		"cluster identity changed":              func(o *client.MirrorOptions) { o.ClusterID = "other" },
		"MaxMemory is -1":                       func(o *client.MirrorOptions) { o.MaxMemory = -1 },
		"0 prefixes":                            func(o *client.MirrorOptions) { o.Prefixes = nil },
		"5001 prefixes":                         func(o *client.MirrorOptions) { o.Prefixes = make([]string, 5001) },
		"a prefix has 5000 bytes":               func(o *client.MirrorOptions) { o.Prefixes = []string{strings.Repeat("a", 5000)} },
		"is not host:port":                      func(o *client.MirrorOptions) { o.Endpoints = []string{"host"} },
	} {
		options := f.getOptions()
		edit(&options)
		_, err := client.OpenMirror(f.ctx, options)
		require.ErrorContains(t, err, expected)
		require.NoError(t, f.ctx.Err())
	}
	options := f.getOptions()
	options.Endpoints = []string{testnode.ReserveAddress(t)}
	_, err := client.OpenMirror(newContext(t, time.Second), options)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "connection refused")
}

func TestMirrorHoldsTheMostPrefixes(t *testing.T) {
	t.Parallel()
	f := newMirrorFixture(t)
	options := f.getOptions()
	options.Prefixes = nil
	for index := range client.MaxMirrorPrefixCount {
		options.Prefixes = append(options.Prefixes, fmt.Sprint(f.prefix, index, "/"))
	}
	mirror := f.openMirror(options)
	cursor := f.confirmWrite(client.NewPut(f.prefix+"4999/a", nil))
	result, err := mirror.Get(f.prefix + "4999/a")
	require.NoError(t, err)
	require.Equal(t, cursor, result.Version)
}

// It is not parallel, because AllocsPerRun counts the allocations of the whole process.
func TestMirrorReadsAllocateNothing(t *testing.T) {
	f := newMirrorFixture(t)
	present, absent := f.prefix+"a", f.prefix+"absent"
	f.confirmWrite(client.NewPut(present, []byte("1")), client.NewPutWithTTL(f.prefix+"b", nil, time.Hour))
	mirror := f.openMirror(f.getOptions())
	const runCount = 100_000
	recordCount := 0
	require.Zero(t, testing.AllocsPerRun(runCount-1, func() {
		for _, key := range []string{present, absent} {
			if result, _ := mirror.Get(key); result.Version != 0 {
				recordCount++
			}
		}
		view, _ := mirror.GetView()
		_ = view.VisitPrefix(f.prefix, func(client.Record) bool {
			recordCount++
			return true
		})
	}))
	require.Equal(t, 3*runCount, recordCount)
}

// BenchmarkMirrorGet reads a mirror with 1% of 2M records, in 400 prefixes.
func BenchmarkMirrorGet(b *testing.B) {
	const prefixCount, keysPerPrefix = 400, 50
	f := newMirrorFixture(b)
	options := f.getOptions()
	options.Prefixes = nil
	var present, absent []string
	for index := range prefixCount {
		prefix := fmt.Sprint(f.prefix, "service-", index, "/")
		var transaction client.Transaction
		for rule := range keysPerPrefix {
			present, absent = append(present, fmt.Sprint(prefix, "rule-", rule)), append(absent, fmt.Sprint(prefix, "absent-", rule))
			transaction.Operations = append(transaction.Operations, client.NewPut(present[len(present)-1], make([]byte, 1<<10)))
		}
		_, err := f.client.Transact(f.ctx, transaction)
		require.NoError(b, err)
		options.Prefixes = append(options.Prefixes, prefix)
	}
	mirror := f.openMirror(options)
	_, err := mirror.WaitForCursor(f.ctx, f.client.GetCursor())
	require.NoError(b, err)
	random := mathrand.New(mathrand.NewPCG(1, 1))
	zipf := mathrand.NewZipf(random, 1.01, 1, uint64(len(present)-1))
	for name, drawKey := range map[string]func() string{
		"zipf":    func() string { return present[zipf.Uint64()] },
		"uniform": func() string { return present[random.IntN(len(present))] },
		"absent":  func() string { return absent[random.IntN(len(absent))] },
	} {
		// Consecutive copies are prefetched, as the key of a request that a service has just parsed is in the cache.
		keys := make([]string, 1<<18)
		for index := range keys {
			keys[index] = strings.Clone(drawKey())
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				result, err := mirror.Get(keys[index%(1<<18)])
				if err != nil || (result.Version == 0) != (name == "absent") {
					b.Fatal(result, err)
				}
			}
		})
	}
}
