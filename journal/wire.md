# Links: raw sockets under uvloop

## The problem

Every role needs the same link: many small control messages, payloads of 0.1 to 2 MB that must land in shared
memory without another copy, and a peer that may freeze or lie at any byte. Shared memory is freed by reference
count, so a link must also say exactly when it lets go of a buffer.

## Options

Measured before the design, one TCP hop with 1 MB frames:

| | GB/s | |
|---|---|---|
| Blocking sockets | 2.7 | 0.55 CPU-s/GB. Need threads, and an I/O thread beside Python fell to 0.15 GB/s. |
| uvloop `BufferedProtocol` | 2.8 | 0.55 CPU-s/GB. Goes on sending from a buffer after `write` returns, and cannot pass a descriptor. |
| pyzmq, asyncio | 2.6, 2.2 | |
| gRPC, TLS | 0.9, 0.8 | |

We kept uvloop for readiness and timers only, and call `sendmsg` and `recv_into` ourselves. The queue of unsent buffers
is then ours, and the loop's links and the trainers' blocking ones share one `Inbox`, `Outbox` and `Handshake`.

Two processes on loopback, on a 32-core virtual machine that was shared with other work (load about 2); the range of
three runs. CPU is both ends together. Payloads come from a 256 MB array and are hashed as they land in an `Arena`;
the sender's hash is not included. The machine's speed varies twofold from day to day, so these show that the choice
costs nothing much, not that it beats the table above.

| | |
|---|---|
| Round trip, TCP, loop to loop (median) | 82-92 µs |
| Round trip, Unix socket, `Connection` to loop (median) | 77-89 µs |
| Small messages, one way | 212,000-223,000 a second; about 4.5 µs of CPU at each end |
| 100 KB payloads | 3.75-3.80 GB/s, 0.50-0.51 CPU-s/GB |
| 1 MB payloads | 3.91-4.21 GB/s, 0.43-0.46 CPU-s/GB |
| 2 MB payloads | 4.07-4.19 GB/s, 0.43-0.44 CPU-s/GB |
| Taking and freeing a piece of an `Arena` (one run) | 1.7 µs |

## Decisions that followed

These were reasoned out and then tested for behaviour; the alternatives were not timed.

- **Read until the socket is empty, or book another turn.** Stopping at a short read would save a system call, but libuv
  reports a failed socket once and then stops watching it, so a reset behind unread data would never be noticed. A turn is
  at most 16 reads or about 1 MB, so `after(0)` follows that much of each link's input, not an endless stream.
- **`after(0)` takes two turns of the loop.** From a timer, one `call_soon` runs before the sockets are polled.
- **A failed write only shuts the socket.** The reader then delivers the peer's last words and reports the end. This is
  also why `send` can never call back.
- **Timeouts count ticks of 250 ms.** A pause of our own is one tick, so waking up accuses nobody.
- **A silent stranger's grace runs from when it connected**, which the kernel knows, and not from when we accepted it.
  Otherwise 300 of them queued for two places would hold a real peer off for 37 s, far beyond its 5 s to dial. Nobody is
  evicted unless somebody is waiting, so a peer that pauses 3 s in the handshake normally survives.
- **The greeting carries an HMAC too**, though it could be a replay. A stranger then gets nothing to guess the secret
  against, and a dialer with the wrong secret can be told so.

## Not protected

Control and file links have since been put under TLS, and the others can be: see [relay-and-tls.md](relay-and-tls.md). On a plain link,
the handshake proves who opened it. Frames are checksummed against accidents, but neither encrypted nor signed: whoever
can read or rewrite packets between the nodes can read or rewrite samples. TLS would have cost about 70% of the throughput.

## What the tests found

In `core`: an empty lot's lottery kept one sample; the ranks `"9-3"` were accepted and matched nobody; and two tiny
weights could multiply to zero and be divided by. One wrong guess in a test: it used up all descriptors and then started
the loop, which itself needs two. It now uses them up while the loop runs.
