// Ranks two drivers for a pickup. Its arguments are the URLs of nodes or balancers.
package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	kestrelv1 "dispatch/kestrel/v1"
	"google.golang.org/protobuf/proto"
)

// Client may be shared between goroutines. No answer has an older snapshot than one that came before its call.
type Client struct {
	URLs  []string
	Token string
	floor atomic.Uint64
	turn  atomic.Uint64
}

// Refusal is a reply other than an answer. Its Body is a Connect error, unless a balancer made it.
type Refusal struct {
	Status     int
	Body       string
	RetryAfter time.Duration
}

func (r *Refusal) Error() string { return fmt.Sprintf("%d: %s", r.Status, r.Body) }

// Matrix tries the URLs in turn until the time is up. Each gets a third of it, so a frozen node fails no call.
func (c *Client) Matrix(request *kestrelv1.MatrixRequest, timeout time.Duration) (*kestrelv1.MatrixResponse, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	whole, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	// A node's time to retry holds for that node alone.
	due := make([]time.Time, len(c.URLs))
	for node := int((c.turn.Add(1) - 1) % uint64(len(due))); ; {
		attempt, cancel := context.WithTimeout(whole, timeout/3)
		reply := &kestrelv1.MatrixResponse{}
		err := c.post(attempt, c.URLs[node]+"/kestrel.v1.Kestrel/Matrix", body, reply)
		cancel()
		if err == nil {
			c.raiseFloor(reply.GetSnapshot().GetId())
			return reply, nil
		}
		pause := 10 * time.Millisecond
		if refusal, ok := err.(*Refusal); ok {
			if refusal.Status != http.StatusTooManyRequests && refusal.Status < http.StatusBadGateway {
				return nil, err
			}
			pause += refusal.RetryAfter
		}
		due[node] = time.Now().Add(pause)
		node = soonest(due, node)
		select {
		case <-time.After(time.Until(due[node])):
		case <-whole.Done():
			return nil, err
		}
	}
}

// soonest gives the node that is due first, and of equals the next after last.
func soonest(due []time.Time, last int) int {
	best := (last + 1) % len(due)
	for step := 2; step <= len(due); step++ {
		if node := (last + step) % len(due); due[node].Before(due[best]) {
			best = node
		}
	}
	return best
}

func (c *Client) post(ctx context.Context, url string, body []byte, reply proto.Message) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/proto")
	request.Header.Set("Kestrel-Snapshot", strconv.FormatUint(c.floor.Load(), 10))
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		ms, _ := strconv.Atoi(response.Header.Get("Kestrel-Retry-After-Ms"))
		return &Refusal{response.StatusCode, string(data), time.Duration(ms) * time.Millisecond}
	}
	return proto.Unmarshal(data, reply)
}

func (c *Client) raiseFloor(id uint64) {
	for old := c.floor.Load(); old < id && !c.floor.CompareAndSwap(old, id); {
		old = c.floor.Load()
	}
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("name at least one URL")
	}
	// The default of 2 would have busy callers connect anew for most calls.
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 64
	client := &Client{URLs: os.Args[1:], Token: os.Getenv("KESTREL_TOKEN")}
	request := &kestrelv1.MatrixRequest{
		Sources: []*kestrelv1.Point{{Lon: -41.992, Lat: 22.007}, {Lon: -42.001, Lat: 22.002}},
		Targets: []*kestrelv1.Point{{Lon: -41.996, Lat: 22.004}},
	}
	for call := 0; call < 2; call++ {
		times, err := client.Matrix(request, 5*time.Second)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(times.Snapshot.Id, times.DurationsMs)
	}
}
