# Codecs as state machines

## Problem

Each codec read other tiles by its own rules, and decided again which side had closed first, whether a message was cut, and which calls a close aborts.
The tap diagnoses parsed headers a second time, by a switch over the codecs. A new codec would have repeated all of that.

## Options

| Option | Result |
|---|---|
| Memoized states, chained from an origin that moves every 32 s | Not built. Estimated: each move replays 144 s, or 4.5 times the decoding; a cold query parses 576 tiles of each host; and every tile depends on 178 s of coverage. |
| A machine that buffers the ranges pushed into it | Not built. Each codec would keep its own partial headers and their arrival times. |
| A machine that reads ordered streams and states a demand; one driver replays from a synchronization point | Chosen. The driver doubles the history until the machine is synchronized, and adds later tiles until its deadline. |

## What each change gives

- An HTTP history of up to 144 s instead of 40 s pairs a pipeline of 100 s, ignores a tunnel of 60 s, and gives a response after 45 s its call id. That is a wider bound, not a cure:
  the replay still ends after four prompt, irregular exchanges, or after 128.
- Turns in both directions without a start line make a tile `not_understood`. WebSocket frames are exempt.
- Embedded binary messages in small segments still pass for a synchronization point. Only the tile of the outer header names that.

## Wrong guesses

- One more tile is not enough for a partial header that follows unframed bytes: one-byte segments with retransmissions need 1 s.
- A tile without a whole start line still needs history, although its bytes frame. Without a turn, a request within a body was decoded.
- Without a way to state both outcomes, dropping the guesses from a chunked body's content made a hung callee a success. They stay in `http1/feed.go`.

Tuned on the seeded tests of `internal/engine/decode`, seeds 0 to 199.
