// Command transports sends a stream of messages over one emulated link with each of several transports, and
// prints their delay over the link's, their bytes and their CPU time. See journal/datagram-transport.md.
package main

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

const (
	warmUp       = 2 * time.Second
	drainTimeout = time.Second
	// The default topology has a round trip of 80 ms between these.
	sourceRegion, targetRegion = "us-east", "us-west"
)

var (
	names       = flag.String("transports", "cubic,bbr,bbr-twice,kcp-10+3,kcp-2+2,tidemark", "transports to measure")
	messageRate = flag.Int("rate", 1000, "messages per second")
	messageSize = flag.Int("size", 10_000, "bytes in a message")
	lossPercent = flag.Float64("loss", 1, "percent of packets lost in each direction")
	burstLength = flag.Float64("burst", 0, "mean number of consecutive lost packets")
	duration    = flag.Duration("duration", 12*time.Second, "measured time")
	role        = flag.String("role", "", "send or receive, in a child process")
	address     = flag.String("address", "", "the receiver's address, in a child process")
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func countMessages(interval time.Duration) int {
	return int(interval.Seconds() * float64(*messageRate))
}

func main() {
	switch flag.Parse(); *role {
	case "send":
		sendMessages(must(connectors[*names](*address, true)))
	case "receive":
		receiveMessages(must(connectors[*names](*address, false)))
	default:
		must(0, packetnet.IsolateProcess())
		conditions := netfault.Conditions{LossPercent: *lossPercent, MeanBurstLength: *burstLength}
		options := packetnet.Options{Conditions: conditions, CongestionControl: packetnet.DefaultCongestionControl}
		network := must(packetnet.New(topology.GetDefault(), options, uint64(time.Now().UnixNano())))
		for name := range strings.SplitSeq(*names, ",") {
			measureTransport(network, name)
		}
	}
}

func measureTransport(network *packetnet.Network, name string) {
	source, target := must(network.AddHost(sourceRegion)), must(network.AddHost(targetRegion))
	defer source.Close()
	defer target.Close()
	var delays strings.Builder
	startChild := func(host *packetnet.Host, role string, output io.Writer) *exec.Cmd {
		arguments := []string{"-transports", name, "-role", role, "-address", target.GetAddress().String() + ":7000"}
		child := exec.Command(must(os.Executable()), slices.Concat(os.Args[1:], arguments)...)
		child.Stdout, child.Stderr = output, os.Stderr
		must(0, host.RunInNamespace(child.Start))
		return child
	}
	receiver := startChild(target, "receive", &delays)
	time.Sleep(300 * time.Millisecond) // Until it listens.
	var cpuTime time.Duration
	for _, child := range []*exec.Cmd{startChild(source, "send", nil), receiver} {
		must(0, child.Wait())
		cpuTime += child.ProcessState.UserTime() + child.ProcessState.SystemTime()
	}
	statistics, messageCount := must(network.GetPath(sourceRegion, targetRegion).TakeStatistics()), float64(countMessages(warmUp+*duration))
	fmt.Printf("%-9s %s bytes_ratio %.2f packets_per_message %.2f cores %.2f\n", name, &delays,
		float64(statistics.SentBytes)/messageCount/float64(*messageSize), float64(statistics.SentPackets)/messageCount,
		cpuTime.Seconds()/(warmUp+*duration).Seconds())
}

// sendMessages stamps each message with the time at which it is due, so a blocked write counts as delay.
func sendMessages(connections []net.Conn) {
	startTime := time.Now()
	for _, connection := range connections {
		go func() {
			message := make([]byte, *messageSize)
			for index := range countMessages(warmUp + *duration) {
				dueTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*messageRate))
				for time.Until(dueTime) > 0 {
					_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(dueTime)))), nil) // The runtime's timers are too coarse.
				}
				binary.LittleEndian.PutUint64(message, uint64(dueTime.UnixNano()))
				if _, err := connection.Write(message); err != nil {
					return
				}
			}
		}()
	}
	time.Sleep(warmUp + *duration + drainTimeout)
}

func receiveMessages(connections []net.Conn) {
	firstDelays := make([]atomic.Int64, countMessages(warmUp+*duration))
	for _, connection := range connections {
		go func() {
			reader, message := bufio.NewReaderSize(connection, 64<<10), make([]byte, *messageSize)
			for index := range firstDelays {
				if _, err := io.ReadFull(reader, message); err != nil {
					return
				}
				firstDelays[index].CompareAndSwap(0, time.Now().UnixNano()-int64(binary.LittleEndian.Uint64(message)))
			}
		}()
	}
	time.Sleep(warmUp + *duration + drainTimeout)
	var excesses []float64
	for index := countMessages(warmUp); index < len(firstDelays); index++ {
		excess := math.Inf(1)
		if delay := time.Duration(firstDelays[index].Load()); delay != 0 {
			excess = (delay - topology.GetDefault().GetDelay(sourceRegion, targetRegion)).Seconds() * 1000
		}
		excesses = append(excesses, excess)
	}
	slices.Sort(excesses)
	fmt.Printf("p50_ms %.1f p99_ms %.1f p99.9_ms %.1f", excesses[len(excesses)/2], excesses[len(excesses)*99/100], excesses[len(excesses)*999/1000])
}
