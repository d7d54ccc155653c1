package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dosmark/tidemark/client"
)

// Rule is one key that allows access. No key is used twice.
type Rule struct {
	key, value string
	// query is the path of the rule in OPA's data, or its route in Traefik.
	query []string
}

// Consumer is an OPA or a Traefik. askRule waits through a pause, so that its answer is the first after the resumption.
type Consumer struct {
	*Program
	askRule func(Rule) (isAllowed bool, _ error)
}

// Host is an agent with its consumers.
type Host struct {
	name      string
	agent     *Program
	consumers []Consumer
	newRule   func(number int) Rule

	mutex sync.Mutex
	// revoked holds the rules whose deletion has been confirmed.
	revoked []Rule
}

var consumerClient = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// drawName returns the next eight of the given characters, so that consecutive numbers use them all.
func drawName(characters []string, number int) string {
	name := fmt.Sprint("n", number)
	for index := range 8 {
		name += characters[(8*number+index)%len(characters)]
	}
	return name
}

// listCharacters returns the bytes from 1 to lastByte and some longer characters, without the slash.
func listCharacters(lastByte int) []string {
	characters := []string{"ü", "日", "😀", "\u00a0", "\u2028", "\ufeff", "%41", "%2F", "~1"}
	for value := 1; value <= lastByte; value++ {
		if value != '/' {
			characters = append(characters, string([]byte{byte(value)}))
		}
	}
	return characters
}

func askOPA(address string, rule Rule) (bool, error) {
	body := mustGet(json.Marshal(map[string]any{"query": "x := data[input[0]][input[1]]", "input": rule.query}))
	response, err := consumerClient.Post("http://"+address+"/v1/query", "application/json", bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	var answer struct{ Result []any }
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || response.StatusCode != http.StatusOK {
		return false, errors.Join(err, errors.New(response.Status))
	}
	return len(answer.Result) > 0, nil
}

func defineOPAHost(name, program string, pollsLong, persists bool, flags ...string) *Host {
	agentAddress, characters := allocateAddress(), listCharacters(127)
	defineAgent(name, []string{name}, append(flags, "--http-listen", agentAddress)...)
	host := &Host{name: name, agent: consumers[len(consumers)-1], newRule: func(number int) Rule {
		root, leaf := name+strings.ReplaceAll(drawName(characters, number), "%", ""), drawName(characters, number+1)
		if packageName := fmt.Sprint("r", number); number%3 == 0 {
			return Rule{root + "/" + leaf + ".rego", "package " + packageName + "\nallow := true", []string{packageName, "allow"}}
		}
		return Rule{root + "/" + leaf, "true", []string{root, leaf}}
	}}
	for index := range 2 {
		opaName, address := fmt.Sprint(name, "-opa", index), allocateAddress()
		arguments := []string{program, "run", "--server", "--addr", address, "--skip-version-check", "--log-level", "error", "--set=status.service=tidemark",
			"--set=services.tidemark.url=http://" + agentAddress + "/opa", "--set=persistence_directory=" + getPath(opaName), "--set=bundles.tidemark.service=tidemark",
			fmt.Sprint("--set=bundles.tidemark.persist=", persists), "--set=bundles.tidemark.polling.min_delay_seconds=1", "--set=bundles.tidemark.polling.max_delay_seconds=1"}
		if pollsLong {
			arguments = append(arguments, "--set=bundles.tidemark.polling.long_polling_timeout_seconds=30")
		}
		host.consumers = append(host.consumers, Consumer{defineProgram(opaName, func() []string { return arguments }), func(rule Rule) (bool, error) { return askOPA(address, rule) }})
	}
	return host
}

func defineTraefikHost(name string) *Host {
	webAddress, pingAddress, characters := allocateAddress(), allocateAddress(), listCharacters(255)
	deployDirectory, configPath, pidPath := mustGet(filepath.Abs(settings.deployDirectory)), getPath(name+".yml"), getPath(name+".pid")
	replacer := strings.NewReplacer("127.0.0.1:8000", webAddress, "127.0.0.1:8080", pingAddress, "/var/lib/tidemark/files", getPath(name+"-files"))
	mustSucceed(os.WriteFile(configPath, []byte(replacer.Replace(string(mustGet(os.ReadFile(deployDirectory+"/traefik/traefik.yml"))))), 0o644))
	defineAgent(name, []string{name}, "--output-dir", getPath(name+"-files"),
		"--reload-command", fmt.Sprintf(`%q http://%s kill -HUP "$(cat %q)"`, deployDirectory+"/traefik/reload-traefik", pingAddress, pidPath))
	program := defineProgram(name+"-traefik", func() []string {
		return []string{"sh", "-c", `echo $$ >"$0"; exec traefik --configfile "$1"`, pidPath, configPath}
	})
	askRule := func(rule Rule) (bool, error) {
		response, err := consumerClient.Get("http://" + webAddress + "/" + rule.query[0])
		if err != nil {
			return false, err
		}
		return response.StatusCode == http.StatusTeapot, response.Body.Close()
	}
	return &Host{name: name, agent: consumers[len(consumers)-1], consumers: []Consumer{{program, askRule}}, newRule: func(number int) Rule {
		route := fmt.Sprint("r", number)
		value := fmt.Sprintf("http: {routers: {%[1]s: {rule: 'Path(`/%[1]s`)', service: noop@internal}}}", route)
		return Rule{name + drawName(characters, number) + "/" + drawName(characters, number+1) + ".yml", value, []string{route}}
	}}
}

// confirmOperation repeats operation until it is confirmed, and returns false if that takes over 2 minutes.
func (h *Host) confirmOperation(connection *client.Client, operation client.Operation) bool {
	var err error
	for deadline := getTime() + 2*time.Minute; getTime() < deadline; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
		_, err = connection.TransactAndWaitFleet(ctx, client.Transaction{Operations: []client.Operation{operation}})
		if cancel(); err == nil {
			return true
		}
		incrementCount(h.name + ": failed confirmations")
	}
	reportFailure("%s: no confirmation in 2 minutes: %v", h.name, err)
	return false
}

func (h *Host) checkRevoked(consumer Consumer, rule Rule) {
	start := getTime()
	if isAllowed, err := consumer.askRule(rule); isAllowed {
		reportFailure("%s allows %q, asked at %v, after its confirmed deletion", consumer.name, rule.key, start)
	} else if err == nil {
		incrementCount(h.name + ": answers without a revoked rule")
	}
}

// revokeRules adds and deletes rules until ctx ends. The answers after each put show that the queries can detect a rule.
func (h *Host) revokeRules(ctx context.Context, firstNumber, step int) {
	connection := connectClient(replicas[0], "client-app")
	defer connection.Close()
	var queries sync.WaitGroup
	defer queries.Wait()
	for number := firstNumber; ctx.Err() == nil; number += step {
		rule := h.newRule(number)
		if !h.confirmOperation(connection, client.NewPut(rule.key, []byte(rule.value))) {
			return
		}
		if isAllowed, _ := h.consumers[number%len(h.consumers)].askRule(rule); isAllowed {
			incrementCount(h.name + ": answers with a granted rule")
		} else {
			logEvent("%s lacks %q, as it may just after its start", h.name, rule.key)
		}
		time.Sleep(time.Duration(rand.IntN(1000)) * time.Millisecond)
		if !h.confirmOperation(connection, client.NewDelete(rule.key)) {
			return
		}
		for _, consumer := range h.consumers {
			queries.Go(func() { h.checkRevoked(consumer, rule) })
		}
		logEvent("confirmed the deletion of %q", rule.key)
		incrementCount(h.name + ": confirmed revocations")
		h.mutex.Lock()
		h.revoked = append(h.revoked, rule)
		h.mutex.Unlock()
	}
}

// observeConsumer keeps asking for the latest revoked rules, which covers a consumer that was down at their confirmation.
func (h *Host) observeConsumer(ctx context.Context, consumer Consumer) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		h.mutex.Lock()
		rules := h.revoked[max(0, len(h.revoked)-4):]
		h.mutex.Unlock()
		if len(rules) > 0 {
			h.checkRevoked(consumer, rules[rand.IntN(len(rules))])
		}
	}
}

// injectFault stops or pauses some programs of the host, the consumers first, and returns them in a random order.
func (h *Host) injectFault(random *rand.Rand) {
	var candidates []*Program
	for _, consumer := range h.consumers {
		candidates = append(candidates, consumer.Program)
	}
	candidates = append(candidates, h.agent)
	targets := drawItem(random, [][]*Program{{h.agent}, {drawItem(random, candidates)}, {drawItem(random, candidates)}, candidates})
	targets = slices.DeleteFunc(slices.Clone(targets), func(program *Program) bool { return !program.lifecycle.TryLock() })
	kind, duration := drawItem(random, []string{"kill", "stop", "pause", "pause and stop"}), drawDuration(random, 100, 4000)
	if random.IntN(8) == 0 {
		duration = drawDuration(random, 10500, 13000) // OPA gives a periodic poll up after 10 s.
	}
	for _, target := range targets {
		logEvent("%s %s for %v", kind, target.name, duration)
		incrementCount("faults: " + kind)
		if signal, isStop := map[string]syscall.Signal{"kill": syscall.SIGKILL, "stop": syscall.SIGTERM}[kind]; isStop {
			target.stopProcess(signal)
		} else {
			target.sendSignal(syscall.SIGSTOP)
		}
	}
	time.Sleep(duration)
	for _, index := range random.Perm(len(targets)) {
		target := targets[index]
		if kind == "pause and stop" {
			time.AfterFunc(10*time.Millisecond, func() { target.sendSignal(syscall.SIGCONT) })
			target.stopProcess(syscall.SIGTERM)
			time.Sleep(drawDuration(random, 100, 3000))
		}
		target.sendSignal(syscall.SIGCONT)
		target.startProcess()
		time.Sleep(drawDuration(random, 100, 1000))
		target.lifecycle.Unlock()
	}
}

// runRevocations needs no checker of the record: it reports each answer with a revoked rule as a failure.
// No query depends on data.tidemark.valid, so the end of a bundle's validity hides nothing.
func runRevocations() {
	hosts := []*Host{
		defineOPAHost("long-volatile", "opa", true, false, "--opa-validity", "4s"),
		defineOPAHost("long-persist", "opa", true, true, "--opa-count", "2"),
		defineOPAHost("periodic-volatile", "opa", false, false, "--opa-count", "2"),
		defineOPAHost("periodic-persist", "opa", false, true, "--opa-validity", "4s"),
		defineOPAHost("opa-1.14-persist", "opa-1.14", true, true, "--opa-validity", "4s"),
		defineTraefikHost("routes"),
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for _, host := range hosts {
		host.agent.startProcess()
		time.Sleep(time.Second)
		for _, consumer := range host.consumers {
			consumer.startProcess()
			observers.Go(func() { host.observeConsumer(ctx, consumer) })
		}
	}
	time.Sleep(5 * time.Second)
	deadline := getTime() + settings.duration
	var faults sync.WaitGroup
	for hostIndex, host := range hosts {
		const writerCount = 3
		for index := range writerCount {
			observers.Go(func() { host.revokeRules(ctx, index, writerCount) })
		}
		for index := range settings.overlap {
			random := rand.New(rand.NewPCG(settings.seed, uint64(hostIndex<<8+index)))
			faults.Go(func() {
				for time.Sleep(drawDuration(random, 2000, 30000)); getTime() < deadline; time.Sleep(min(deadline-getTime(), drawDuration(random, 2000, 30000))) {
					host.injectFault(random)
				}
			})
		}
	}
	if settings.injectsNodeFaults {
		runFaults(deadline)
	}
	time.Sleep(deadline - getTime())
	faults.Wait()
	cancel()
	observers.Wait()
	for _, host := range hosts {
		for _, consumer := range host.consumers {
			for _, rule := range host.revoked {
				host.checkRevoked(consumer, rule)
			}
		}
	}
}
